# A reload doubled a correction that was replaced in two steps

**Found.** An independent tester (a model). `fix.parquet` replaced Monday's file, was removed, and was published again
with other bytes. `--replace mon/` then exited 0 and left its rows twice.

**Cause.** The links from a file to those in its place had begun to go by name and id, so the chain ended at the removed
file.

**Fix.** Where a chain ends in a file that left with nothing in its place, `FollowRepublished` goes on with the next
file of that name, and the reload is refused with the `--remove` to add. It passes over a file that came as a
correction of others, since jobs reuse such names, and a scope that has been loaded again since. After an independent
tester (a model) met a needless refusal, it also passes over any upsert under the name of a file whose rows were deleted.

**Cost.** Unrelated rows that are appended under a removed correction's name stop the scope's next reload, until it is
given `--leave-moved-rows`.

**Test.** `test_nor_is_one_that_was_removed_and_published_anew` and `test_a_removed_corrections_name_may_go_to_other_rows`, in
tests/e2e/publish/test_stand_ins.py.
