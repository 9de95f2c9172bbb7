# The checks of release 0.5.0

These ran on d6730f88 unless they name another commit. Except for [the costs](#what-the-fixes-cost), they shared a machine of 32 cores
that other work kept at a load of 60 to 240. No answer was wrong, no commit was lost, and no sanitizer reported a fault in our code.

They found [one race](../bugs/origins/racing-receipts-lost-entries.md), which is fixed. Two of the five seeds with a bucket failed, for
waits, and their causes were not fixed.

## The models, the upgrade and the herd

| Command | Result |
|---|---|
| The tests of `make model`, in three shards | All 69 passed |
| `make upgrade-check ARGS=846baee9` | Passed, with 13,721 answers |
| The same at 92fa13fb and e2cd444f | Passed, with 13,951 and 13,933 answers |
| The same at 971064b5, after the last change of format | Passed, with 12,409 answers |
| tests/e2e/compatibility/test_upserts_during_an_upgrade.py, with `LACUNA_0_4_0` | Passed on all four commits |
| `python -m bench.herd --size real --systems lacuna --repeats 1 --folder /dev/shm` | Both workloads had 12 right answers and no refusal. At that load, p99 was 2.59 link floors together and 1.44 spread. |

## The history checker

Seeds, limits and options are [those of 0.4.0's check](promise-check-0.4.0.md#runs-of-the-history-checker).

| Seed | Options | Answers | Faults | Outcome |
|---|---|---|---|---|
| 84101 | `--bucket --domains 3,2,2` | 6,702 | 154 | Passed |
| 84105 | `--bucket` | 8,032 | 180 | **Failed.** Two repairs took over 120 s. Seven refusals as stale were late, and six queries were refused or slow without an excuse. |
| 84105 again, to profile it | | 8,042 | 185 | **Failed.** One repair took over 120 s, and one refusal took 10.0 s. |
| 84107 | `--bucket` | 14,910 | 239 | **Failed.** One refusal took 7.2 s. |
| 84111 | `--bucket` | 4,015 | 104 | Passed |
| 84112 | `--bucket` | 3,887 | 104 | Passed |
| 84108 | `--domains 3,2,2` | 14,392 | 246 | Passed |

### Repair in 84105 is slow, and not stuck

The [earlier guess](origin-checks-0.5.0.md#the-five-seeds-with-a-bucket), that the bucket's faults leave origins no quiet moment, does not
explain it. The record of a late repair now has what each unsettled origin said. They lacked up to 685 copies. After the last fault, the
slowest went from 503 to 244 in two minutes.

- **The cluster starved.** In ten seconds of the second run, its processes had 4.8 cores, and its origins' threads waited 16 times as long
  for a processor as they ran. The checker's gauge saw next to none of that.
- **One thread repairs, a round trip at a time.** We sampled it on two origins for 60 s with `perf record -e sched:sched_switch`. It ran for
  0.6 and 0.8 s, waited 8.0 and 7.4 s for a processor, and spent most of the rest waiting for other origins. A stub takes two calls, and
  files are copied one by one.
- **Dropping comes before fetching.** A round drops all new surplus copies first, with a call and often a request to the bucket for each file.
  That took about 18 of the 60 s on one origin. In the first run, an origin with 179 surplus copies stayed at 334 missing for 42 s.

0.4.0 has the same order and the same loop. We did not run this seed on an idle machine, so we have not shown that it passes there.
Copying stubs in batches, and fetching before dropping, are what we would try.

Of the first run's six queries, we read five. Three were refused while a third origin was killed, before the two emptied ones had their copies
back. Two were answered after 32 s. Its late refusals as stale, of which we read five, took 6.6 to 6.9 s and were not traced.

### A late refusal of a named version

In 84107 and the second 84105, a query of a named version reached a host less than a second after that was cut off. It waited until the link
was back, and was then refused as `fetch_limit`. The manual allows 5 seconds.

`Inquiries::StaySilent` stops watching for good if a peer has delivered anything in the 5 seconds before. That fits both cases, but we
found it by reading. It has since been [repeated and fixed](../bugs/hosts/silent-peer-held-up-a-refusal.md). These seeds have not been run again.

## Sanitizers

`make test-matrix` did not run whole. CI runs the unit tests under both sanitizers, and the end-to-end tests that scripts/test-sanitized lists.
Of the other end-to-end tests, these ran with that script's settings, and like it without those marked `release_only`.

| Sanitizer | Folders of tests/e2e | Ran, of those that CI leaves out | Failed |
|---|---|---|---|
| ASan and UBSan | publish | All 1,293, of which 1 skipped | 1 |
| | query | All 904 | 0 |
| | python, reuse, backup, project | All 448, of which 24 skipped | 0 |
| | feed, bucket, follow, fill, mirror, net | 319 of 385, of which 5 skipped | 4 |
| | origin, host, system | None of 768 | |
| TSan | publish | 839 of 1,554, of which 1 skipped | 0 |
| | All others | None of 3,002 | |

So 2,964 of 3,798 ran under ASan, and 839 of 4,556 under TSan. `scripts.races` placed all 995 of TSan's reports in the libraries.

The failure in publish was the race. The other four ran at a low priority, and passed in one more run at the usual one. They were not traced further.

| Test | Failure |
|---|---|
| `test_every_command_sends_a_file_once` | A compaction sent 1.8 copies |
| `test_an_origin_that_stops_midway_is_replaced_and_named[kill-0]` | The publisher went round a slow origin, so the awaited chain never formed |
| The same, `[pause-2]` | The publisher's notes did not name the origin |
| `test_the_site_goes_on_when_its_keeper_and_only_holder_fails[pause]` | For 60 s, each fill took something from the origin |

## What the fixes cost

0.4.0 (846baee9) and d6730f88 ran in turn, three times each, on 32 virtual AMD EPYC cores that ran nothing else. Each cell has its runs in order.
Processors waited for real ones for 1, 139 and 8 s under 0.4.0, and for 2, 59 and 9 s under ours, so the second pair is the least fair.

```sh
python -m bench.herd --folder /dev/shm --size real --encode --workloads together --systems lacuna
python -m bench.commits --origins 20 --seconds 5
python -m bench.suites desk --rounds 2 --keep-going
```

| | 0.4.0 | Ours |
|---|---|---|
| The cold herd's p99, in link floors | 0.999, 1.002, 1.005 | 0.998, 1.005, 1.005 |
| A host's processor s a GB | 4.98, 5.42, 5.45 | **6.45, 7.17, 6.60** |
| Its MB | 162, 164, 164 | 163, 158, 165 |
| Copies from the origins | 2.85, 2.86, 2.83 | 2.88, 2.84, 2.85 |
| 100 connected publishers paced at 200, appends a second | 197, 195, 192 | **195, 188, 184** |
| p99 in s | 0.16, 0.32, 0.35 | **0.47, 0.54, 0.65** |
| Flat out, appends a second | 247, 212, 215 | **239, 155, 185** |
| p99 in s | 0.43, 0.50, 0.50 | **0.47, 0.68, 0.54** |
| The origins' processor ms for each | 27.1, 31.0, 29.2 | **27.5, 37.3, 34.4** |
| 50 commands, appends a second | 94, 96, 89 | 100, 86, 90 |
| p99 in s | 0.61, 0.58, 0.60 | 0.58, 0.66, 0.63 |
| The desk's 38 jobs, over the best of DuckDB 1.5.1 and Polars 1.44.2 | 0.47, none, 0.46 | 0.47, 0.45, 0.46 |
| Their worst, a replay by symbol | 1.85, none, 2.83 | 3.01, 2.35, 2.83 |
| Jobs that are slower than the best rival | 1, none, 1 | 2, 2, 1 |
| Quotes around a day's trades, in ms | 179, 249, 189 | **253, 266, 258** |

The second desk of 0.4.0 was cut off at our limit of 170 s, in its last job, so it has no summary.

Bold figures are worse in all three pairs. None was traced. The herd's query sums floats and the window join averages them, so
[exact sums](../exact-sums.md#cost) may be the cause of those two.

## Not run

`make power-cuts` on this code, the history checker with its default length, and the other benchmarks.
