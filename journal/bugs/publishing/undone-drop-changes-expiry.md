# A table came back from a drop with another's settings

**Found.** An independent tester (a model). A feed made a dropped table anew. After the undo and its rollback, a table
with `live --off` expired its versions. With the name free again, the undo lost `live` and `--no-spread`.

**Cause.** A rollback kept those settings from the head, even if that was another table's, or there was none.

**Fix.** They come from the last version of the table that returns. Expiry that the head has turned off stays off.

**Test.** `test_a_table_that_comes_back_from_a_drop_keeps_its_versions` and the next, in
tests/e2e/publish/test_basis.py.
