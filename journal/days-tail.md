# The day's tail

## Problem

A table that takes 100 small commits a second has 2.3 million files by the close. At a hundredth of that, 23,400 files, a cold query of
the day took 29 processor seconds. `compact` keeps every tiny row group, someone has to schedule it, and every version stays for good.

## How to merge

`python -m bench.live.day --commits 6000 --rows 1000 --channels 32 --merging DESIGN` ran once for each of the first four, on a shared
machine of 32 cores at a load of 60 to 90. Times are medians over those of the same rows in hourly files, and vary by a third.

| Design | Files | Row groups | Cold query's bytes, MB | Cold | Warm scan | With partials, after a commit | A follower's processor ms a commit, by third of the day |
|---|---|---|---|---|---|---|---|
| Hourly files | 7 | 7 | 21.9 | 1 | 1 | 1 | |
| A. No merging (`none`) | 6,009 | 6,009 | 42.5 | 15.4 | 4.5 | 17.5 | 0.23, 0.60, 0.78 |
| B. Copy chunks, as `compact` does, once at the end | 56 | 6,009 | 42.5 | 2.7 | 1.4 | 6.2 | As A |
| C. Encode again, once (`first`) | 293 | 307 | 23.4 | 2.2 | 0.7 | 2.7 | 0.16, 0.07, 0.13 |
| **D. Encode again, at two levels** (`origins`) | 33 | 48 | 22.8 | 1.1 | 0.6 | 1.6 | 0.07, 0.18, 0.20 |

B never makes a host fetch a row twice, but a chunk of 1,000 rows pays for its own dictionary, so the one fetch has twice the bytes.
C's figures overstate its fault: most of its files were the last second's, which its loop had not reached. Its real fault is that it
leaves a file for each second, so 23,400 in a day at real speed. A third level would break the bound of three fetches.

**E. Small batches travel with the commit**, in the version's pages, and are flushed to files later. We did not build it. It would save
the upload, which is 3 of an append's 37 syncs, and one request from each follower. But a page is fetched whole. A batch of 5,000 rows
of our 120 columns has 2.93 MB, of which a follower of the first five needs 65 KB, so it would fetch 45 times too much. Every byte would
also go through the one origin that orders the table, and the flush is D's first level anyway.

The whole day, 23,400 commits of 2,000 rows, at a load of 90: cold 0.89, warm 0.82, after a commit 1.54, in 15 files. That run happened
to end just after a merge of each level. Up to 31 files may wait at each. On three origins, with commits of 1,000 rows and hourly row groups
of 122,880, it ended with 39: cold 1.02, warm 0.67, after a commit 1.86. Its follower fetched 1.67 times the bytes of a cold query.

Those figures after a commit were unfair, and we first blamed the number of row groups. The queries' own statistics showed that the host had
fetched each new file of the hourly table ahead, by habit, and none of the live one. With following off for both, one run of the whole day, at a
load of 130, gave cold 0.94, warm 0.73 and after a commit 1.13, in 20 files.

Level 2 could encode its row groups
again into larger ones. Every follower would then fetch 16 million rows again each half minute, and lose their partials, in the middle of
a budget of one second. So it copies large row groups as they are.

## Rows keep their places

Only neighbours are merged, and nothing is sorted. We first thought of merging each kind of schema by itself, as `compact` does. But a
pandas feed sends integers, then floats when it has a null, and that would reorder its channel. Files that differ are converted to the
table's columns first, by the export's code. A tester then showed that `compact` itself reordered such a channel, so it now moves no file of a
table that is or was live.

Since no row moves, the rows since version N are those after N's count, for as long as the table is only appended to and merged. A remark
in each root says since when that holds, so a host needs no version in between. Marks move by an offset, so they are joined when the merge
is drafted, and one that came meanwhile is carried over.

The output has the layout of a re-sorted file, with a hidden column that says which part each row came from. That takes 0.01 bytes a row.
A list of row ranges would have been a new format, and a new case in `_file`, deletions, corrections, exports and checks. The price is
about 100 bytes for each commit in the footer, and as much in the name index, for good.

## Who merges

| Option | Trouble |
|---|---|
| The writers, by a lease | Feeds that run `publish` have no process that stays. A writer at a far site would download every other channel's rows. |
| The origin, in its own process | A crash or a large allocation in a decoder would take down the table's commits |
| **A child of the origin that ranks first for the table** | Origins' machines now decode publishers' files, with the origin's key at hand. `merge = false` moves that elsewhere. |

Nothing is stored about merging. What is due follows from the head's pages, and a merge names its inputs, so two mergers only waste work.
The origin keeps one number in memory for each level, below which nothing can become due, and so reads only the tree's right edge.

A compaction that loses a race takes a turn, in which appends wait. A live merge is sent as a change that the origin drafts, in a batch
with the appends. In the runs above, at 260 commits a second, a commit's p50, p99 and maximum were 66, 133 and 233 ms with merges, and 64,
124 and 241 without.

Level 1 takes 1.6 processor microseconds a row at 16 columns, and 13 at 120. So 500,000 rows a second need 0.8 cores, or 6.5. A merger
works on several merges at once for that reason.

## Expiry

A lease for each reader would need hosts to write to the tier, a renewal in every client, and a rule for a new origin that has not heard of
the leases. We keep versions for a stated time instead. A subscriber's token moves on with each step, and a reader that outlasts the time is
refused. Versions from before a table became live never expire by themselves, since opening a writer must not cost anyone a year's history.

`expire` reads each due version's record between its read and its write of the catalog, and any commit in between defeats it. The origin
finds the boundary by a binary search first, and only subtracts tags and marks inside the compare-and-set.

## Checks

The history checker passed a run of two minutes under all its faults, with 16 channels, 40 merges by two origins and 629 expired versions.
It checks each channel's rows and order in every answer. The power-cut simulator has merges ride in batches, die before their commit, and
lose their inputs to a sweep. Its merged files copy chunks, since it has no engine.

## Wrong guesses

- **Level 2 never ran, and its tests passed.** Its number moved past small files, whose output then came with their age. The unit test planned
  right after each merge, and the other test ran `lacuna merge`, which starts from the beginning. The benchmark's 118 files showed it.
- **Merged files had 34% more bytes than hourly ones.** Prices got no dictionary, since a third of a sample of 8,192 were distinct. In
  200,000 rows that is still many repeats. With the rule that re-encoding uses, it is 3%.
- **Arrow's dictionary takes all NaNs for one value,** which re-encoding knew and sorting did not. A chunk with unlike NaNs now gets none.
