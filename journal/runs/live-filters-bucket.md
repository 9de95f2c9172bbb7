# Live tables, filters, corrections and the bucket against their goals

These runs were of 33a6c8fe, with all nodes on one quiet machine of 32 cores. Every answer was checked. No earlier commit has
these benchmarks, so nothing ran in turn with them.

| Case | Goal | Three runs | |
|---|---|---|---|
| Write to answer through a sixfold burst, p99 in s | 1 | 5.64, 1.39, 1.91 | **Missed** |
| The same through a lost site | 10 | 1.27, 2.02, 1.46 | |
| Write to confirmed, p99 in s | | 0.099, 0.105, 0.098 | |
| One id, in MB of 564 | 19 | 7.0, 6.0, 8.0 | |
| A rare filter | 38 | 18.5 each time | |
| 60 marked rows: KB fetched again, and stored beside 358 MB | 0, and 1% | 0 and 132 each time | |
| The slowest of three warm scans then, over none marked | 1.05 | 0.986, 1.049, 1.056 | **Missed once** |
| The table over the origins' disks, with a bucket | 10 | 14.9, 15.3, 15.1 | |
| The newest hour's herd, over no bucket | 1.03 | 1.04, 1.02, 1.17 | **Missed twice** |
| A cold query of 1.14 GB of history, in floors | 1.25 | 1.08 each time | |
| Copies read from the bucket for 50 hosts | 1.1 | 0.99 each time | |
| That cold query, over Polars straight from the bucket | 0.7 | 0.83 each time | **Missed** |

The history checker passed twice at 51 and 43 appends a second, averaged over its faults. Its third run was cut off at 130 s with no verdict.
So it has not been shown at 100 a second.

## On a noisier machine

The same commit ran again where the processors waited 547, 700 and 81 s for their hypervisor.

| Case | Goal | Three runs | |
|---|---|---|---|
| Write to answer, steady, p99 in s | 1 | 0.27, 3.79, 0.35 | **Missed once** |
| The same with 16 feeds that run `publish` | 2 | 0.33, 0.34, 0.33 | |
| A day of 23,400 commits over hourly files, cold | 1.5 | 0.83, 0.83, 0.85 | |
| Warm | 1.5 | 0.81, 0.91, 0.82 | |
| Just after a commit | 1.5 | 1.68, 1.43, 1.79 | **Missed twice** |
| An idle follower's cores, and its requests a second | 0.1 and 5 | 0.031 to 0.037, and 2.4 to 2.7 | |
| A filter that rules nothing out, 80 ms away | 1.03 | 1.042, 1.041, 1.042 | **Missed** |
| 32,000 files of 8 columns, cold, in processor s | 13 | 27.2, 37.4, 28.6 | **Missed** |
| Warm | 1.9 | 3.8, 5.3, 3.8 | **Missed** |
| A host's MB at 2,000, 8,000 and 32,000 files | Level | About 195, 380 and 445 | **Missed** |
