# The retry of an interrupted `drop --undo` undid an earlier drop too

**Found.** An independent tester (a model) saw it once, and we reproduced it by killing the command during the reply.

**Cause.** The command takes the last drop that is in its grace, and nothing told a retry from a new request.

**Fix.** Before it asks, it stores which version it means, under the count of undone drops that it will make. A run that finds
that record for the present count repeats that request, which changes nothing. The record goes once the token is printed.

**Test.** `test_the_retry_of_an_undo_brings_no_earlier_table_back` in tests/e2e/origin/test_late_requests.py.

**Limit.** As with `tag`, another machine does not know the first run. It says which versions it has brought back.

**Since.** [Receipts](../../retries.md) at the tier have taken the place of the record on the publisher's disk.
