# A host vanished just after its start

**Found.** One `make test` on a quiet machine, in `test_a_tag_that_was_pinned_works_offline_after_a_restart`. The restarted host was gone half a second
after it listened, and had logged nothing. 288 more runs passed. [Another host](../../ci-time.md) had once ended in the same way.

**The cause is not proven.** The harness had not kept how the process ended. This is what reading shows.

| Candidate | Verdict |
|---|---|
| A failed assertion or an exception | Each writes to the log |
| A crash, or the kernel's killer | The kernel logs these, and had logged nothing of the earlier host |
| SIGPIPE | The program ignores it |
| A signal from the harness or from `cluster up` | The harness signals through process descriptors, and `cluster up` only children that it has not reaped |
| A signal from a host to its workers | Likewise only to children that it has not reaped |
| **SIGKILL or SIGTERM from another test** | It fits: a host logs nothing for either. |

That machine has 32,768 process ids, which threads use up too, and a signal to the id of any thread ends its whole process. Ids are given out in a
cycle, so the id of a process that has lived for one lap may be reused at once. These places signalled an id that might be free:

- `run_script` killed the group of a shell that it had already reaped. It now kills the group first.
- Tests of workers, and the history checker's `worker_killer`, list a host's children and then kill them. The host may reap one in between.

**Fix.** Each process of tests has its own process ids (`scripts/with-own-pids`), and so have the unit tests of `make test`. A failed test's report says with which
signal or status each node ended, and what the harness had sent it. If a host vanishes again, that line will tell a crash from a signal.

**Test.** tests/e2e/project/test_own_processes.py.
