# Upkeep that costs what changed

## The problem

An origin had one way to learn what to fetch, drop or free: a *survey*. For every table it read all unexpired records, walked all their
trees, and listed the folder. It also asked every other origin for everything staged. Any commit started one.

| At 0e5dcde | Cost |
|---|---|
| Freeing one file of 250,000, on 20 origins | 523 processor seconds, since each sweeper made every other origin survey too |
| A commit beside 100,000 staged files, on 20 origins | 532 MB |
| Repair of 8 MB among 100,000 files, on 10 origins | 557 MB, and unfinished after 220 s |

## Knowing what is needed

These were weighed on paper, and only the last was built.

| Option | Trouble |
|---|---|
| Survey only the table that changed | A commit still costs its table's size |
| Free what an expired version has and the next lacks | Wrong. A rollback brings blobs back, a file can be in a version twice, and kept versions leave gaps. |
| Record each blob's first and last version, as ZFS does | The same cases need several spans for a blob, and exact differences that only a count can give |
| Durable reference counts | [One lost update is permanent](collection.md), and it is a new format |
| **Reference counts in memory** | Each start walks every table once, as it did before |

`Needs` counts the versions and pages that refer to each blob directly. A new version opens only the pages whose count was zero, and an
expired one descends only where a count falls to zero. The blobs that cross zero are all that repair and the sweep look at. Nothing is
stored, so a restart ends any miscount, and so does a slow recount, which also lists the folder. An origin recounts at once if a history
has done anything but gain commits and expiries, as after a verdict. The epoch, and the rule that garbage needs an explanation, are
unchanged.

Two seeded tests compare the counts with a fresh walk. One has random graphs and failing reads. The other runs a real origin through
publishes, rollbacks to expired versions, open stages, expiries with gaps, drops and restarts, and demands that the disk has exactly what
versions and stages need.

Three more things had to stop listing:

- **Roots beyond the head**, which every sweep asks every origin for. The store now notes each root as it is put.
- **Leases** are indexed in memory by blob. Writes that come together share a sync, and ended stages go in one transaction.
- **The status's counts** of blobs and bytes are kept by the store.

## Following 200 commits a second

Every origin must still learn every version's links, and a page is on only three of them. Reading them from their owners would take a
request to most origins for each level of the tree. So an origin asks the one that commits for the table, once for all new versions, and
gets only the links. Whatever that leaves out, it reads from the owners. While commits never pause, it waits up to 4 s between rounds.

We first waited the whole 4 s as soon as two ticks saw commits. A test then killed an origin between a commit and the end of its leases.
On its return it offered those as a publish in progress, and the file stayed where it should have gone. That window had always been there,
at a quarter of a second. Now the wait grows with the length of the burst, and a starting origin first looks for its leases in the last
records.

The safety net can hide a missed event. That same test went on passing, but one run in three took a minute, which is the recount's
interval. A sweep had kept blobs for a root beyond the head, and nothing told it when that root's lease had gone. Such a sweep now
counts as unfinished, and is tried again.

## Repair's traffic

By our reading of the code, three things multiplied. We did not measure them apart.

| Cause | Now |
|---|---|
| A census asked every origin about every blob | It asks the four that rank first. Others are asked about blobs that seem short, until they have had none of 256. A blob that nobody has is still asked of all. |
| Each survey took the census again | A finding stands until its blob or the tier changes. Only failures are looked at again. |
| After a loss all origins lacked copies, so all were *behind*, and each checked whether to help the others | Only an origin that lacks copies which it owns is behind |

## Staged blobs

| Option | Verdict |
|---|---|
| Send what is new since a cursor | Every origin would still store every lease of an import, though no fault called for it |
| **Ask when duties change, and only for what may be the asker's** | Chosen. It needs no state, and 0.3.0 simply answers with everything. |

An origin also asks one whose ping says that it has staged copies to hand over. Before it frees a lapsed stage, it asks all whether that
stage lives on with them.

## Figures

`python -m bench.upkeep` ran once for each, on a shared machine of 32 cores at a load of 50 to 100, with its folders in memory. There
were six origins. The figures are processor milliseconds of all of them, less their idle cost, and the small ones vary by half.

| With | A commit, at 0e5dcde | Now | Freeing a file, at 0e5dcde | Now |
|---|---|---|---|---|
| 4,000 files | 149 | 35 | 1,293 | 85 |
| 40,000 files | 1,227 | 35 | 11,951 | 77 |
| 400,000 files | | 60 | | 121 |
| 4,000 staged files | 1,442 | 26 | 2,086 | 63 |
| 40,000 staged files | 13,296 | 31 | 20,776 | 77 |
| 500 versions | 76 | 41 | 445 | 81 |
| 5,000 versions | 492 | 43 | 3,216 | 86 |
| 100 tables | 66 | 48 | 109 | 76 |
| 1,000 tables | 158 | 47 | 183 | 82 |

The rows of 400,000 files, of versions and of tables are from a later build, which also commits in batches. At 0e5dcde the versions were
empty, and the one that expired was among the last. Freeing still grew with the versions, from 75 to 208, until `expire` itself stopped
reading every record.

A commit beside 40,000 staged files sent 65 MB, and now 0.12. `lacuna tables` made 1,008 requests for 1,000 tables, and now 8. An
origin's peak memory was 218 MB with 400,000 files.

| One origin is lost | Copied, MB | All traffic, MB |
|---|---|---|
| 10,000 files of 18 KB on 6 origins | 98 | 102 |
| 100,000 files of one row on 10 origins | 22 | 45, or 740 bytes more for each copy |

| Idle origins | 5 | 20 | 48 |
|---|---|---|---|
| Each one's requests a minute, at 0e5dcde | 421 | 1,777 | |
| Now | 359 | 381 | 386 |
| An idle host's, at 0e5dcde | 18 | 18 | |
| Now | 3 | 3 | 3 |

## What is left

- Every origin holds every table's counts. Splitting them would make freeing depend on other origins' word.
- A change in the tier ranks every blob again and lists every folder. Any blob's duty can change then, so we kept that.
- Repair copies one file at a time, with two syncs for each. Millions of tiny files would want batches.
