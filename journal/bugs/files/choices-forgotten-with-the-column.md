# A rename or a chosen type was forgotten with its column

**Found.** An independent tester (a model). One `--replace-all` whose files lacked the column, such as Spark's output for
an empty frame, made `price` come back as `px`, and `zip=10002` as a number. So did a sync that left no old file.

**Cause.** An earlier fix kept those choices only in memory, for one command.

**Fix.** They are properties of the root until a file brings the column. A later edit of either name replaces them. The first fix
forgot a drop, so a dropped column came back under its old name.
Choices that are already forgotten can't be told from ones that were never made, so give them again.

**Test.** tests/e2e/publish/test_column_choices.py.

The same tester found that a sort key was lost in the same way, after which every publish failed as `bad_sql`. It now sorts
as null until its column is back, as it already did where some file stayed.
