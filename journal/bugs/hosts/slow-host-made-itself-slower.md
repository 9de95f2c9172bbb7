# A host that was short of processor made itself slower

We found it [with a thousand hosts](../../ten-thousand-hosts.md), which stayed up to two minutes behind a live table. For each root, page or small chunk
that took long, or that a crowd wanted, a host announced itself and dialled up to eight others. That delayed it and them, and its announcement kept the crowd's
count high.

A list of up to 64 KiB now ignores a crowd, unless the host is far and must spare its uplink. It counts as slow only after 250 ms of ticks that came on
time, so a host's own delay does not count. We first never let such a list be slow, as in the trial on those machines. A test with an origin of 4 KB/s
showed that neighbours then no longer helped where they should.

Twenty subscribed hosts on one machine took a commit about every 0.35 s. Each phase had 12 s, and one run. In the second, the hosts were stopped 97% of the time.

| | Before | After |
|---|--:|--:|
| Announcements at the start | 42 | 0 |
| While starved | 102 | 2 |
| Processor ms of a daemon for an update, while starved | 14.4 | 12.2 |

Both caught up afterwards, since twenty hosts are too few to keep each other behind. The first form let near hosts recover among a thousand, and this one
has not run there. Why far hosts fell behind, on machines that were always full, is still not traced. A simulated cold herd of 300 has a p99 of 1.171 floors,
against 1.169, and a far site's is unchanged.

Test: `AHostThatIsBehindDialsNobodyForATinyList` in src/fill/peer/trader_test.cc.
