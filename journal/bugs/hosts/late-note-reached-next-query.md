# A query's last note reached the next query, which failed with "a worker sent nonsense"

**Found.** Two hosts on two shared cores ran window queries with large answers in a loop. 7 of 2,962 queries failed. Release 0.5.0 fails too.
A debugger showed that the daemon had been told to drop, or finish, a fill that it did not know.

**Wrong guess.** The large answers pointed to the chutes, which play no part.

**Cause.** DuckDB counts a task as ended before the task lets go of its pipeline, so one of its threads can be a fill's last owner.
`QueryState::Close` empties the fills that still have an owner, but it does not wait for one whose destructor has begun. That destructor sends
`kDropFill`. The worker dropped notes *between* jobs, by a flag, but a thread that stood still until the next job had begun found the flag set
again. Each job numbers its fills from 1, so the note named either no fill or the next query's own.

**Could it give wrong rows?** No. A query that lost its fill could lose chunks to eviction, but a worker checks each chunk against its hash as it
reads it. A chunk that fails is asked of the daemon by the fill's number, which fails the query, as does finishing the fill. No destructor sends
rows, kept results or claims.

**Fix.** A `Daemon` belongs to one job, and a fill keeps a copy of it. Every note and call passes one check, that its own job is still
running, under the lock that also sends `kDone`. Numbering fills across jobs, or waiting in `Close`, would have covered only fills. The same
loop then ran 7,258 queries without a failure.

**Test.** src/host/worker/daemon_test.cc destroys a fill, stops it, and sends each kind of message during the next job. All three tests fail if
the check only asks whether some job is running.
