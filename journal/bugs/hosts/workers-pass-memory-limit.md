# Workers together passed the memory limit

**Found.** Our own test failed once in 48 runs. An independent tester (a model) then made it certain by pausing the
daemon for 0.3 s: 579 MB of 400.

**Cause.** Each worker was offered all the free memory, and only the daemon's next look kept the sum. A killed worker
also counted as free at once.

**Fix.** The free memory is divided into grants, and killed workers count until they are gone. A worker measures itself
on a timer of its own processor time, and stands still past its grant. Dividing the allowance alone would not do, since
aggregates such as median grow where no allocation can be refused. A thread that watches could starve as the daemon
does.

That was not enough: our old test still failed 2 of 40 runs at a load of 50. It reads one process after another, and
reading one that was being killed took up to 52 ms, in which the others took its memory. So part of what it saw was never
held at one moment, though a reader of a process's maps does keep its memory from being freed. Memory that a worker gives
up now goes to no other for 0.3 s.

A second tester found that the grant, which travels as the limit on file locks, hung every query under a finite
`ulimit -x`. It now counts in MiB, and one that reaches that ceiling leaves the worker to the daemon's looks alone.

**Test.** `test_workers_stand_still_at_the_limit_while_the_daemon_does` in tests/e2e/host/test_memory_limit.py, and two cases
of `MemoryPlan`.

**Cost and limits.** A signal each tick, and such pauses near the limit. A worker can pass its grant by what it takes in one tick, for which a twelfth
of the limit is kept. The daemon's own transfers have no grant.
