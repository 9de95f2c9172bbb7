# Lacuna believed its own entries in another writer's file

**Found.** An independent tester (a model). pyarrow copied `lacuna.parts` and `lacuna.order` from an export into a file
with other rows. `_file` was wrong, a copy by exports left the file out, and a re-sort passed over it.

**Cause.** Only the list of an export's ancestors was checked against the file's chunks.

**Fix.** A publish empties all three entries in a file that is no export. The file keeps the id that it is known by.

**Still open.** Files that are stored already keep their entries until they are published again.

**Test.** `test_a_copied_list_of_parts_is_not_believed` and the next, in tests/e2e/publish/test_whole_rows.py.
