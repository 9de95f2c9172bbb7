# Against the release 4b03eac

This is what the fixes since 0.2.0 cost together. Nothing was tuned.

## 5665adfa against 4b03eac

The two commits ran in turn, three times each, with their own benchmarks and clients, on 32 virtual AMD EPYC cores that ran
nothing else. Each cell has its runs in order. No answer was wrong or refused. The processors waited for real ones for 0.7,
5.1 and 1.5 s in the release's runs, and for 7.5, 3.9 and 0.7 s in ours. The small figures follow that wait closely.

```sh
python -m bench.herd --folder /dev/shm --size real --systems lacuna --workloads together --seed 7
python -m bench.main_job --seed 7
python -m bench.reuse
python -m bench.uploading
```

| | 4b03eac | 5665adfa |
|---|---|---|
| A cold herd of 12, p50 in link floors | 1.07, 1.06, 1.07 | 1.06, 1.07, 1.06 |
| Its p99 | 1.07, 1.07, 1.07 | 1.07, 1.07, 1.07 |
| A host's processor s a GB | 8.1, 9.4, 8.7 | 8.7, 8.8, 8.1 |
| Copies from the origins | 2.82, 2.75, 2.81 | 2.84, 2.72, 2.70 |
| A cold query, p50 in ms | 150, 158, 149 | 147, 168, 132 |
| A warm one | 23.9, 28.4, 24.4 | 25.2, 26.2, 24.5 |
| 16 cold hosts on one disk | 815, 740, 756 | 826, 787, 727 |
| VWAP over a day after an append, through Python | 10, 12, 14 | 24, 13, 15 |
| The same over five days | 13, 18, 23 | 19, 25, 16 |
| Five days, unchanged | 1.6, 2.1, 1.4 | 3.3, 2.3, 1.7 |
| Seven panels, in the host's processor ms | 10, 12, 12 | 15, 14, 10 |
| Publishing 0.61 GB, in s | 5.35, 5.39, 5.37 | 5.43, 5.40, 5.35 |
| 50 publishers at once, p50 in s | 1.23, 1.37, 1.23 | **1.65, 1.46, 1.36** |
| The slowest of them | 2.21, 2.48, 2.21 | **2.86, 2.55, 2.41** |

Herds, cold and warm queries, and a large publish did not change. Publishers that compete wait about a tenth longer, also
in the two runs that were not disturbed. Repeated queries were slower in our two disturbed runs, and equal in the third.
Neither was traced.

## c9dc6ba3 against 4b03eac

The same commands ran in the same way, on the first commit that calls itself 0.3.0. No answer was wrong or refused. This time the
release was disturbed: its processors waited for 0.3, 11.7 and 15.6 s, and ours for 0.7, 1.4 and 0.8 s.

| | 4b03eac | c9dc6ba3 |
|---|---|---|
| A cold herd of 12, p50 in link floors | 1.07, 1.07, 1.07 | 1.06, 1.06, 1.06 |
| Its p99 | 1.08, 1.08, 1.10 | 1.07, 1.07, 1.07 |
| A host's processor s a GB | 7.9, 9.0, 9.2 | 8.2, 8.6, 8.2 |
| Copies from the origins | 2.75, 2.63, 2.79 | 2.80, 2.89, 2.75 |
| A cold query, p50 in ms | 136, 154, 159 | 144, 146, 132 |
| A warm one | 23.8, 27.8, 24.7 | 24.5, 25.4, 24.1 |
| 16 cold hosts on one disk | 754, 849, 887 | 740, 750, 741 |
| VWAP over a day after an append, through Python | 13, 13, 16 | 14, 12, 12 |
| The same over five days | 16, 21, 22 | 22, 15, 19 |
| Five days, unchanged | 1.7, 1.8, 1.9 | 1.6, 1.8, 1.9 |
| Seven panels, in the host's processor ms | 10, 10, 11 | 10, 10, 11 |
| Publishing 0.61 GB, in s | 5.40, 5.42, 5.36 | 5.40, 5.42, 5.36 |
| 50 publishers at once, p50 in s | 1.20, 1.41, 1.29 | **1.39, 1.41, 1.40** |
| The slowest of them | 2.09, 2.60, 2.39 | **2.45, 2.50, 2.46** |

Against the release's one undisturbed run, publishers that compete wait a sixth longer. The rest is within the spread of the runs.
