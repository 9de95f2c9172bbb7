# A day in the life of 4,000 hosts, on 1,000 machines

## The problem

The [earlier fleets](fleet.md) had at most 147 machines, chunks of 4 KB, empty mirrors, one table and one shape of
query. They could not show what full mirrors, following, rewrites and faults do to each other at the real number of hosts.

## The driver

| Question | Options | Choice |
|---|---|---|
| How are scenes started? | One command for each scene wastes no margin, but stops the steady load between them, and a command took half a minute to reach 1,000 machines. | One script, [day.toml](../bench/fleet/day.toml), which each machine plays by the clock. |
| How are top-N queries and joins checked? | No machine can hold the table. | Plain DuckDB records each file's top rows and its totals for seven symbols. The checker merges those of the versions that an answer names. The join is of rows with totals for each symbol, so it does not test a join of rows with rows. |
| How do mirrors become full? | Copying one mirror would be quick, but would give every host the same heat. | Every host fetches the most wanted hours until it evicts. |
| Who may refuse? | | Only a host on a machine for which the operator has recorded a fault. The loss of an origin excuses nobody. |

## Rehearsals

A day on one machine and another on 13 found two faults, which were fixed before the large run.

- A full mirror that was 20 MB short of spare room for a publish of 228 MB followed none of it. It now fetches as many
  eighths as fit (`ec411f3`).
- On an overloaded machine with five hosts, two queries were refused as `disk_full`, although the budgets fitted the disk.
  A file that was evicted whole kept its blocks while a worker had it open. On one machine that came to 15 MB beside a
  budget of 100 MB, and to nothing after `92b3b40`. We did not prove that this was the cause of the two refusals.

## The run

It ran once, at `cc48a0a`, for 26 minutes.

| Part | Size |
|---|---|
| Hosts | 3,992, four or five to a one-core virtual machine with 4 GiB, and 8 with such a machine each. Each had a budget of 1.6 GB. |
| Other machines | 43 two-core origins with 25 GB of disk each, 3 catalog members and 2 publishers |
| Tables | 262 GB of ticks in 1,430 files, with chunks of up to 500 KB, and 15 GB of quotes sorted by symbol |
| A herd | 2,000 chunks of 227 KB on average, 458 MB with their footers. A host follows at most a third of its budget. |
| Steady load | 50 queries a second, except while hosts restarted: half totals, 20% single symbols, 15% top-N and 15% joins |
| Floor | Plain TCP onto the disk, from all 952 host machines at once: p50 22.9 s, p99 33.0 s, maximum 36.4 s |

Links were tunnels that use the machines' own cores, and those differ in speed by up to a factor of two. Processors were the
limit everywhere. In a cold herd the median machine was busy for about 74 s, of which its hosts used about 27 s and the
hypervisor took 16 s. So these waits say how the system scales, and not how long a real host waits.

Filling was slower than planned, and the median mirror was at 89% of its budget when the measurements began. From the
first large herd on, hosts evicted about as much as they fetched.

| Queries | Count | p50, s | p99, s | Maximum, s |
|---|---|---|---|---|
| Cold herd of 400 hosts | 400 | 73.6 | 98.1 | 99.1 |
| Cold herd, three times | 3,996 each | 67.6, 65.7, 69.0 | 93.5, 91.9, 92.1 | 110, 118, 130 |
| Followed, with queries over two minutes | 3,996 | 9.2 | 61.6 | 121 |
| Spread, committed 90 s after its 34 s upload began | 3,996 | 28.7 | 42.9 | 49.7 |
| Herd under all the faults, on machines without one | 3,390 | 77.7 | 128 | One was refused |
| Steady, peers off, early and late in the day | 2,442; 1,778 | 0.168; 0.150 | 0.94; 0.91 | 1.55; 1.32 |
| Steady, peers on, likewise | 2,470; 1,714 | 0.185; 0.173 | 1.22; 1.32 | 1.92; 2.45 |
| Steady, in the scenes of the cold herds | 20,405 | 0.9 to 1.2 | 33 to 36 | 78 |
| Warm, on a lone host, in a quiet scene | 799 | 0.065 | 0.150 | 0.194 |
| The same, while others are in a cold herd | 1,588 | 0.07 | 0.277 | 0.636 |
| The same, while its own herd query runs | 530 | 0.23 to 0.73 | 1.39 | 1.63 |

| In the scene of a cold herd | Processor time, median | Its maximum | Peak memory |
|---|---|---|---|
| A host | 6.2 to 6.4 s | 26 s | 292 MB; 383 MB under the faults |
| An origin | 12 to 15 s | 53 s | 280 MB; 345 MB under the faults |
| A catalog member | 35 to 39 s | 53 s | 103 MB |

In each such scene hosts received 1.87 TB. The origins sent 117 to 124 GB in 680,000 to 790,000 requests, of which the steady
load alone accounts for about 33 GB and 220,000. That leaves about 120 requests a host. A herd's head checks had a p99 of
0.25 to 0.47 s, as seen from its busy machines.

### The faults

All fell in one herd. Times count from its queries.

| At | Event | Herd queries that it met |
|---|---|---|
| 19 s | A compaction of three of the herd's ten files | 3,994 |
| 19 to 45 s | The table's common origin was destroyed | 3,994 at the start |
| 28 s | A re-sort of three other files | 3,992 |
| 45 s | 204 hosts were paused for 77 s | 204 |
| 52 s | 300 hosts lost power | 300 |
| 56 to 87 s | 102 hosts were cut off, for about a minute and a half | 69 |

The herd's answers named three versions, and 1,646 queries ran a second time. Each of the 83 queries that surely came
behind the partition was refused as stale within 5.03 s. Afterwards the hosts read every hour of both tables between them,
and read back 19 million held chunks (5.1 TB), none of them damaged. At the end, two origins with full disks lacked three
copies between them.

### The targets

| Measure | Target | Found |
|---|---|---|
| Wrong answers, lost commits, crashes | None | None, in 124,149 answers and 106 commits |
| Healthy hosts refused | None | **Missed:** one query |
| Cold p99 at 4,000 hosts over that at 400 | 1.15 | 0.94. On the same 400 hosts it is 1.07. |
| Spread p99 over cold | 0.4 | **Missed:** 0.47 |
| Steady p99 over peers off | 1 | **Missed:** 1.30, and 1.46 late in the day |
| Warm p99 in a herd over quiet | 3 | 1.85 on a host that stays out. **Missed** on one that takes part: 9.3. |
| The simulator's error | 15% | **Missed:** it is 65% to 74% too low |

- **The refusal** was `overloaded`, 86 s into the herd with the faults, and a paused host had another. Both named the same
  origin. `6f4bcf0` has since made a read go on waiting for an origin that serves the host's other reads. That may be the
  cure, but it has not run on this fleet.
- **The small herd** ran once within the day. An earlier one on the same machines, while origins were moving copies and
  mirrors were half full, had a p99 of 82.2 s. Against that the ratio is 1.12.
- **The spread** was spoilt by our script. Its files were ten times as large as the earlier publishes, and hosts take
  anything over eight times for a backfill. So they stopped after seven of ten files, and queries fetched the other 30%.
  The rehearsal's report showed that share too, and we overlooked it. The script now spreads smaller files, and on one machine its
  queries then fetch nothing. There was no budget for another large run.
- **Steady queries** differ by 10% to 15% at the median and by about 19% at p95. Among the slowest twentieth, two thirds took bytes from
  peers although the origins had room. The extra time was mostly in the engine and in metadata, which suggests that finding
  company costs a shared core more than it saves. `101cbc1` races fewer reads, and has not run here either.
- **A warm query** in its host's own herd waits only for the core, which it shares with the daemon's threads, the other worker and
  the tunnel. With a link that is faster than the processor, nothing slows the fill down. It is not cured.
- **The simulator** was given the floor's median rate as each host's link. It predicts a p99 of 24 s, and 33 s with `--scan 16`,
  against 92 s. It does not model hosts that share a core with each other and with their link.

  ```sh
  build/bin/herd_sim --hosts 3996 --origins 43 --link 159 --origin-link 2000 --framing 1 \
      --chunk-bytes 227000 --footer-bytes 380000 --delay 2
  ```

### Other findings

- At least three times a host shunned an honest peer for ten minutes, saying that it had sent too many bytes for a piece.
  From the code, a piece that is dropped half way and then sent again was added to its own stub. `6253cf1` fixes that,
  and has not run on this fleet.
- Followers fetched about half of a publish ahead. We did not separate what found no spare room from what came too late.
  In the third cold herd, 5% of the bytes were already fetched ahead.
- We underestimated the files' size, and 10 of the first 36 origins filled up. Publishes went on, and seven more origins
  took their share before the day began.
- 95 publishers committed their parts of both tables within a minute and a half of each other. All landed, but the slowest
  commit took 66 s. One commit alone took 1.4 to 2.2 s on this tier.
