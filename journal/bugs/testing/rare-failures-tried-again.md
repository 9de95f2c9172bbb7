# Rare failures that we tried to repeat

| Failure | Trial | Where it stands |
|---|---|---|
| One of twelve large answers is cut as `out_of_memory` | 1 answer of 36 was cut with 370 MB, and none of 36 with 350 MB or with the test's 400 MB | Open. By reading, `MemoryPlan::Allowance` lets an answer count on small queries' memory, but `Victim` takes that answer first. |
| `OurOwnSlowLinkCausesNoDuplicateTransfer` passes its bound | 1 run of 7 with stops of up to 700 ms, and none of 7 without | Open. We did not trace which rule asks twice. |
| A paused member of etcd got SIGHUP | When the shell of a `nohup` run ended, the kernel woke its paused nodes, as it does with SIGHUP for an orphaned job. None ended. | The death is not repeated. Start long runs with `setsid`. |
| The tests' `voters` raised an error | 1 run of 20 at six times as much work as cores. etcd's log shows a read that `etcdctl` gave up after 5 s. | It waits 60 s, though etcd has limits of its own |
