# Latest queries were refused while etcd's leader had a lossy link

**Found.** The history checker, with `make torture ARGS="--seed 94001 --hosts 10 --far-hosts 5 --seconds 240"`. The seed does
not fix which member leads.

**Cause.** etcd really has no quorum for over 5 seconds. TCP doubles its pause at each loss, so the leader's heartbeats come
late and in bursts. Each burst renews a follower's lease, and that follower then ignores the other's call for an election. In
one log the lossy leader had stepped down, was still followed, and won the next term. So no choice of member, and no
earlier handover, can keep a read under the limit.

**Fix.** When a question has waited a second, the origin asks every member for its ledger. If each has run since it
vouched for this roster and this etcd, and none has more than the asker, the asker answers (`AllHaveVouched`). Whatever was
confirmed, or given to any host, is in one of those ledgers. A majority would do for confirmed commits. But a host may have
seen an unconfirmed one, and [a forgotten majority](forgotten-majority.md) could then offer old versions without its etcd.
Most of etcd's members must also still be the processes that were vouched for, so that a catalog which is down or lost shows
as before. Our first version waited half a second, and also stood in while the origin was only busy copying a long history.

With 30% of the leader's packets dropped each way, in rounds of 9 seconds on a busy machine:

| | Rounds | With a refusal | Slowest query of a round |
|---|---|---|---|
| Before | 60 | 9 | 1.1 s to the limit of 5 |
| After | 48 | 0 | 1.04 to 1.30 s |

**Test.** tests/e2e/origin/test_stalled_catalog.py. Seed 94001 passed in the one run that we made, which gave one etcd member a lossy link.
 `make model` lets an origin answer so in every state that it reaches, and finds
the fault in a rule that counts restarted origins.

**Cost and limits.** One more thread. During a stall, each origin with waiting questions asks all others and all of etcd up to
four times a second. An origin that is down as well is [another bug](stall-with-an-origin-down.md). An origin that lacks the last commit before
the stall does not fetch it, and leaves the answer to one that has it.

**Since.** [One rule](../../stalls.md) has replaced this fix and that one, and an origin now fetches what it lacks.
