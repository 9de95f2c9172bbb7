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
