# Latest queries were refused while etcd stalled and an origin was down

**Found.** We left it open when [the ledgers began to stand in](lossy-leader.md) for etcd, which took every origin.

**What does not work.** Most ledgers alone. The origin that is down may have answered with a commit that no other has read, and
`make model` finds an old head in 12 steps, after two origins are forgotten.

**Fix.** etcd's members tell their revision without a leader, and whatever anyone has read was applied by one of them. So if
every member answers, has run since the origin vouched, and has no later revision than the origin has read, a read would show
nothing new. Most ledgers must then agree, as after an election. The survey that already visits each member supplies this. It
also asks them who the members are, since the settings may name only some.

With one origin stopped and 30% of the leader's packets dropped each way, in 14 rounds of 9 seconds on a busy machine:

| | Rounds with a refusal | Slowest query of a round, median | At most |
|---|---|---|---|
| Before | 2 | 3.3 s | The limit of 5 s |
| After | 0 | 1.4 s | 4.1 s |

The survey has to hear the lossy leader too, so a refusal is rarer, and not ruled out.

**Test.** tests/e2e/origin/test_stalled_catalog.py, and the model.

**Cost and limits.** One more small call to each member in each second that had a write. With a member of etcd silent as
well as an origin, those two may know of a commit that nobody else does, so queries wait.

**Since.** Those two no longer may: an origin shows only what most members know. [Most members and most ledgers](../../stalls.md)
now stand in, whoever else is silent.
