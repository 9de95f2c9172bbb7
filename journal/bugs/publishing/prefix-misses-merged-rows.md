# `--prefix` missed merged rows

**Found.** An independent tester (a model). `export --prefix nyse/` left them out, and replacing the folder with that
export lost 18 of 41 rows. `erase --prefix` left marked rows stored.

**Cause.** It went by the names of stored files, and `--replace` by those of their parts.

**Fix.** It goes by the name index too. An export refuses a file that may have rows from outside the prefix.

**Cost.** It reads that range of the name index.

**Test.** `test_a_prefix_finds_merged_rows` in tests/e2e/publish/test_moved_rows.py.
