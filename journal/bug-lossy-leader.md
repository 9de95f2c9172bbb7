# Open: latest queries are refused while etcd's leader has a lossy link

**Found.** The history checker, with `make torture ARGS="--seed 94001 --hosts 10 --far-hosts 5 --seconds 240"`. The seed does
not fix which member leads. Of two later runs one passed, and one had a single refusal, again during such a fault.

**Shown.** With 30% of the leader's packets dropped each way for 9 seconds, on a busy machine, the slowest query took 1.6 to
5 seconds in ten rounds, and one round had two refusals. In that round etcd's own log has reads that waited 3.8 seconds,
across a change of leader. TCP doubles its pause at each loss, and a leader that is heard now and then is not replaced
at once. An origin's check after the election added 0.7 to 1.6 seconds.

**Why it is open.** We weighed three fixes, and built none.

| Fix | Trouble |
|---|---|
| Wait longer while origins answer and most of etcd is up | The manual promises a refusal after 5 seconds. This is the one to take if that may change. |
| Confirm from most ledgers while etcd stalls | [A forgotten majority](bug-forgotten-majority.md) would then offer old versions even without its etcd |
| A shorter election timeout | [Elections on every busy machine](sick-machines.md#moving-away), each of which makes queries wait |

**Test.** tests/e2e/test_open_lossy_leader.py. The losses are random, so it is expected to fail but may pass.
