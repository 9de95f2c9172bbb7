# A staged deletion took other rows once a column's name had passed on

**Found.** An independent tester (a model). A list had `--delete-where "client = 1"` or `--drop-column client`. Before its
commit, another column was renamed to `client`, and the list was applied to that one.

**Cause.** Only the names in a list's files were compared with the version that it was staged on.

**Fix.** So are those in its condition, and in its options that drop, rename or give a type. That also covers a command
that another commit overtakes.

**Test.** `test_a_lists_options_do_not_meet_another_column`, in tests/e2e/publish/test_publish_places.py.
