# A map whose key and value share a field's name was refused

**Found.** An independent tester (a model), with a Delta table.

**Cause.** The fields of both structs were in one list, where the first of a name won.

**Fix.** Each field knows which struct it is in.

**Test.** `test_a_maps_key_and_value_may_share_a_fields_name` in tests/e2e/mend/test_writers_values.py.
