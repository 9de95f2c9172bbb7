# How tests control time

## Problem

CI refused five of nine runs, mostly for one or two tests that raced a ping, a repair or a timeout. A run has about 10,900 end-to-end
executions, so that is one failure in 13,000, and repeating a test does not find it. About a seventh of such failures were real races
in the product, which a retry would have hidden. The source read the clock directly in 361 places.

## Options for the clock

| Option | Result |
|---|---|
| Pass a clock to every class, as TigerBeetle does | Right for new state machines. For the rest it means 361 edits, and any later direct read escapes it. |
| Make `Clock` a type of our own | It compiles every file again, and Asio's timers take the standard clock. The standard library would still time each wait by the real clock, so an advance would wake nobody. |
| Preload libfaketime | Some tests do, for the wall clock. No library can be preloaded before a sanitizer's. |
| A time namespace | Its offset is fixed once a process is in it |
| **Have the linker wrap four functions** | Chosen. They are the two `now()`, `clock_gettime` and `pthread_cond_clockwait`. No header changes, and no caller can forget it. With the clock off, each costs one more call and one read of an atomic. |

We expected to need only an advance. Most racing tests need the opposite: that a timeout does *not* come due while the test is slow. So the
clock also has a rate. At 0 it stands, which is exact, but then no short sleep ends either. Tests whose work needs such sleeps, as a
download's ticks do, use a low rate. That makes a stall look shorter, and does not rule it out.

With the clock on, a timed wait wakes every 10 ms to look at it. That would rescue a thread whose notification was lost, and one of our
[real races](bugs/testing/two-rare-failures.md) was of that kind. So the clock has a flag of its own, and only tests that need it set that.

## Chores and pause points

| Choice | Why |
|---|---|
| A chore keeps its own thread, and a test only ends or prolongs its wait | The threads and locks under test are the real ones |
| A turn that a test asks for keeps the chore's own rests and retry intervals | Otherwise `wait_settled` would hide a repair that never comes due |
| `wait_settled` still looks in a loop | One origin's repair makes work for another's. But each look now follows a ping, a read of the catalog and a repair on every origin, so it sees no stale figure. Releases up to 0.5.0 have no controls, and are only polled. |
| A pause point stops only the first thread | The usual test lets a second query overtake the first, along the same path |
| Each point has its own lock | A common lock would order all chores' turns, and hide their races from TSan |
| The calls have a socket of their own, and no HTTP | The HTTP server's timeouts follow the clock that the calls move. A node without the flag has no route to them at all. |

## What it does not reach

- etcd, so no election is controlled. Tests wait for one leader.
- A host's workers, and the engine, which keep real time.
- An event loop's timer never fires early, but may sleep on for the rest of its wait after an advance.
- The chores of a host and of the bucket have no names yet.

## What failed

- We first held a query *after* its release in the tests of `accept-history`. One case then failed, rightly: the release had raised the floor of
  a table whose history nobody accepted. The tests had always stopped their query before its release, and now say so.
- A fetch that is still resolving a tag is not in `lacuna ps`, so a test can't tell when to let time pass. That test stays on real time.
