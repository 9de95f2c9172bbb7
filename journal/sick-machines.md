# Machines that are sick and not dead

## The problem

etcd's leader was let run for 0.1 s in every 0.9 s. That is too short a pause for an election, and for our own hedge,
which waits a second. With c472ea5 the median query went from 8 ms to 731 ms and stayed there, and the status said `ok`.
Nor did it show a dead etcd member, an origin that publishers had to go round, or a scrub that could never finish.

## Telling a stall from distance

Origins already asked each etcd member for its status, and pinged each other, about once a second. Both are now timed and
judged by one class, `Punctuality`.

| Rule | Fault |
|---|---|
| Slower than a fixed time | Blames a far member, and everyone when the asker stalls |
| Slower than the others | Origins in two places would each pull the leader their way |
| **Later than its own quickest answer, by 100 ms and four times the others' median lateness** | Chosen. The first two were not built. |

Four late answers of the last eight make a server slow, until at most one is. The first version wanted five, at a steady
pace, and its test once took 46 s in place of 19. We think that the questions had fallen into step with the stalls: a late
answer comes at the moment of waking, so a second later the member is awake again, and only every other answer is late.
Surveys and pings are now jittered.

## Moving away

Every linearizable read goes through the leader, so leaving its connection is not enough. An origin asks a slow leader to
hand over to a prompt member, at most every 15 s, and also leaves a slow follower. Several origins ask at once, which
does no harm. A shorter election timeout would have done it inside etcd, at the price of elections on every busy machine.

A new leader ends every session, and a new session must be [checked against the ledgers](recovery.md). With most origins
down, that would turn a slow tier into a stopped one, so origins then stay where they are.

The handover came about 8 s after the stalls began. From 30 s on, the median query took 6 ms in both of two runs on a busy
machine, as it had before the fault.

## Slow origins and late scrubs

An origin is slow if most others find it late, and it learns that from their replies to its pings. A poor link does not
delay a ping, but a publisher [measures it anyway](chain.md), and names the origins that it went round in its commit. That
marks them for ten minutes, or until they restart. Probing links with bulk data would clear the mark sooner, but would
load exactly the link that is poor.

A scrub is late once its pass has overrun the interval by a tenth. With a fixed `scrub_rate` that is known at the start.

## A dead machine

The recipe uses `etcdctl` and no command of our own, because its steps happen on several machines in any case. It revokes
the dead machine's certificates first, so that it can't come back with an old disk. A test runs the manual's text against
the installed archive, and then kills a second machine to show that the new one counts.

systemd's default `OOMPolicy` stops a whole unit when the kernel kills any of its processes, and workers are by design the
kernel's first choice. The host's unit now says `continue`. The tests check the unit's text and the workers' scores, and
do not run systemd itself.

## Not caught

- A leader whose disk is slow and whose process is not. Its status is prompt.
- An origin whose link is poor only outwards, or that no large publish has met.
- An origin that restarts more often than its scrub takes. Each start begins a new pass, in a new order.
