# An export gave a column of no type as integers, and failed on the longest names

**Found.** Leads of an independent tester (a model). A rewritten column of no type became `INTEGER`, and a name of 255
bytes failed once it got its place before it.

**Cause.** The engine can't write Parquet's null type, and nothing checked a name's length.

**Fix.** The null type is put into the footer afterwards. A name that is too long gets a hash in place of its end.

**Tests.** `test_the_longest_names_get_their_place_too` and the one after it in tests/e2e/publish/test_export.py.
