# An upsert read its keys with other types than its commit

**Found.** An independent tester (a model). An upsert from `strike=97.5/` deleted the row of strike 98. A first upsert
took `h=9/` and `h=09/` for two keys, and a `DOUBLE` 100.1 missed the `FLOAT` 100.1.

**Cause.** The keys' columns came from a partial copy of the code that admits files, without its step for folders'
types.

**Fix.** Both call `AdmitFiles`. A key for a `FLOAT` column must be exactly a `FLOAT`, even if its file widens the
column, and a `FLOAT` for a `DOUBLE` column must print the same in both types.

**Cost.** An upsert that changes a type lists the table's files once more.

**Test.** The first two tests and `test_a_float_key_of_another_width_is_refused`, in
tests/e2e/publish/test_exact_keys.py.
