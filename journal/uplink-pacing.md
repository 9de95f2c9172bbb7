# Small queries beside a far herd

## The problem

A small cold query beside a far herd took 2.2 to 6.7 times its quiet wait. The herd's dozens of connections filled the uplink's
queue, and the origins sent 14 to 22% of their segments twice. On its own host, a small query whose chunks were in a running fill
waited its turn there, for up to 7 s.

## Options for the uplink

| Option | Verdict |
|---|---|
| Origins pace to a configured rate | A prototype at 90% of the uplink ended the losses and cost the herd 3%. But somebody must know the rate, and twenty origins must share it. |
| A host hands out permits for bytes under way | Not built. A connection in its slow start holds a permit without using the link, and requests shrink to one chunk. |
| A host sums everyone's rates and hands out windows | Not built. It needs messages and a leader to learn what each flow can see for itself. |
| **Each host narrows its large flows' receive windows by the delay that it sees** | Chosen. All flows see the same queue, so it needs no messages, and works with peers off and with older origins. |

A download sends nothing, so the kernel's usual round trip never sees the queue. The receiver's own estimate, from echoed
timestamps, does. The queue that is allowed is 15% of the round trip, and at least 8 ms. Replies of under 2 MB have no window.

A rule that goes by delay loses to traffic that goes by loss. At first, a queue that stayed long for 2 s was subtracted as somebody
else's. That passed against a steady queue, but an independent tester ran two plain downloads beside it: their queue is a sawtooth,
the estimate followed its bottom, and a fill of 4 s took 23 to 33. One upload did the same. Now a host stops pacing for a minute once
the queue has been long for 1.5 s in all, or its windows are at their least. That fill took 10.4, 5.2 and 4.4 s, against 4.4, 4.0 and
5.3 unpaced. Beside the upload it took 9.0, 5.4 and 6.0, against about 4.1.

The trial then came again each minute, and cost up to 6 s each time. Now only a download that begins with a short queue starts pacing
again, since at no other moment can a host see the queue without its own part. The first trial still costs as much. Only the unit test's model
shows this: three real runs beside two downloads lost nothing even before the change.

## What it gained

`bench.site --scenes herd`: 400 MB, 80 ms and one origin. These are single runs on a busy machine, so only large differences count.

| Uplink and hosts | Program | Small query over quiet | Herd's p99, floors |
|---|---|---|---|
| 300 Mbit/s, 8 | 0.3.0 | 7.0 | 1.20 |
| | With the site's index | 5.6 | 1.20 |
| 400 Mbit/s, 5 | With the site's index | 2.1 | 1.55 |
| | And the first pacing | 1.44 | 1.30 |
| | Pacing that gives up, at a load of 100 | 2.2, 1.9, 2.0 | 1.43, 1.38, 1.28 |

So the goal of 1.5 is not shown for what ships. We did not find whether the load or giving up made the difference.

The simulator has no receive windows, so it does not run this rule. A unit test runs it against a model of one queue.

## On the host

A query takes over pieces of a fill that is fetched ahead by stopping that order and making two new ones. For a large query's fill
that would drop every connection, and each takes several round trips to regain its speed. So the large order stays, and the small fill
orders its own copy. Whichever arrives first serves both, and the large download strikes off what it has not yet asked for. It applies
when the other fill has 32 MB and is 16 times larger, so each such query costs at most a sixteenth more. The site's index has the same
rule for claims. This part has tests, but was not timed.
