# Checks of the origins for 0.5.0

All ran on one machine of 32 cores, which other work kept at a load of 60 to 180.

## The models

The tests of `make model` passed at 5cbc7d91: 67 of them, in 44 minutes. The switch to the rules of 0.5.0 came later, and is not modelled.

## The five seeds with a bucket

The options are [those of 0.4.0's check](promise-check-0.4.0.md). No run had a wrong row or a lost commit.

| Seed | At 5cbc7d91 | At b5d670d9, with the checker mended |
|---|---|---|
| 84101 | A subscription reported a correction between two versions with only appends and merges | Not run, since that is no fault of the checker |
| 84105 | `bucket_unreachable` with no such fault, and two repairs that did not end in 120 s | One repair did not end in 120 s |
| 84107 | Refusals as stale after up to 7 s | Passed |
| 84111 | Passed | Not run |
| 84112 | Two answers took 37 and 43 s | Passed |

**The checker stood still.** In 84107 the host's log has the refusals after 5.05 s, and the checker read them seconds later.
Both there and in 84112, its clients of every host paused while it was looking for a file's way between origins. A profile of
another run gave a regular expression of that search more of the interpreter's lock than anything else. It backtracked over
every socket's line, and with a bucket an origin has many sockets. It now gives the same matches in 0.8 ms, where it took 12.

**The gate starved, even in its own process.** In one run we listed a folder 25 times by each way. MinIO answered in 2 to 170 ms.
The gate never did in under 1.7 s, and 20 times not in 4 s. Its threads had run for 20 s and waited 394 s for a processor, and they
take turns. It now has a higher priority. The checker's gauge of starvation saw neither fault, since it is one thread that mostly sleeps.

**84105 is not explained.** The two emptied origins had their copies in time. Two others never said that they lacked none.
Those kept finding objects changed or missing, as the bucket had 13 faults in these two minutes. So they may never have had a
quiet moment, but we have not shown that.

## Taking the status at its word

`--seed 65 --seconds 30 --hosts 3 --think 0.05 --trust-status` passed. The status allowed only the loss of one member of etcd, so this
run destroyed no further origin.

## An hour of commits

`python -m bench.etcd_size` at 5cbc7d91, with all data in memory: 16 appenders and a writer, without a pause, on a live table
with 4,001 earlier versions. Origins and etcd had their default settings. From the fourth minute the table kept versions for 20
minutes, since keeping all would have taken about 50 GB.

| Minute | 0 | 1 | 5 | 10 | 20 | 30 | 45 | 66 |
|---|---|---|---|---|---|---|---|---|
| Versions | 4,001 | 7,606 | 20,132 | 47,040 | 81,894 | 117,722 | 178,364 | 243,193 |
| etcd's file, in MB | 6.6 | 12.7 | 33.5 | 33.6 | 35.3 | 35.3 | 35.4 | 35.4 |

That is 60 commits a second, and 127 in the best minute. It is what those clients got on the busy machine, and not what an idle one
holds. No commit failed, the table had all 240,019 rows, and its entry ended at 234 bytes.
