# An answer waited for room after its last look at the floor

**Found.** An independent tester (a model). While a stalled client had the spool, an answer with one large batch sent its first
byte from `t@1`, six seconds after an answer from `t@2` had ended.

**Cause.** The session checked the floor when it had 64 KiB, and only then gave the blocks to the outbox. That may wait a minute
for room, and waits for the rest of a batch.

**Fix.** The outbox holds the first blocks itself, and is opened once 64 KiB of whole pieces are in it, or the answer has ended.
The floor is checked just before that, so no wait follows the check. Each run of a query has its own outbox. A worker that is killed
while its first batch waits is now run again too, where its answer used to be cut.

**Test.** `test_an_answer_that_is_overtaken_while_it_waits_for_room_runs_again` in tests/e2e/host/test_host_versions.py.
