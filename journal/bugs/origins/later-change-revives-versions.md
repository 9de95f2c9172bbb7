# A table that both sides had dropped came back

**Found.** An independent tester (a model). An append and a drop were lost with two origins, and the tier then dropped, tagged or
expired the table. When those origins returned, the appended version was the live head, if need be without its files.

**Cause.** A merge took the head from the longer side, and all that is dropped or expired from the side that had changed that last.
That side knew nothing of the later versions.

**Fix.** Later versions that had expired stay expired. If they had been dropped, the table stops and an operator chooses, as when one
side goes on with a table that the other has dropped.

**Test.** `test_a_later_change_does_not_undo_the_drop_of_versions_that_it_never_had` and
`test_returning_versions_that_have_expired_stay_expired` in tests/e2e/origin/test_returning_origins.py.

**Cost.** A table that both sides have dropped takes a `cluster resolve` too.

A third tester showed that a `keep` of such a version was still lost. It is now carried over with the expiries
(`test_returning_versions_that_were_kept_stay_kept`).
