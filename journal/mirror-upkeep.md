# A full mirror's upkeep costs what changed

## Problem

A full mirror listed every file of its table after each publish: 9.7 processor seconds at 512,000 files. A small query that had to evict took
6.5 s at 15 million chunks, and `status` 0.8.

`bench_mirror_growth --table-files 200000` gave these, in processor ms on a shared machine. Its pages are in memory, which flatters 0.3.0, whose hosts had to fetch them.

| Files in the table; chunks held | A publish and its query, mean | One that evicts | Tables' totals, for `status` |
|---|---|---|---|
| 0.3.0: 200,000; 120,000 | 1.8 | 101 | 1.4 |
| 0.3.0: 2 million; 1.2 million | 5.8 | 622 | 25 |
| Now: 200,000; 130,000 | 1.0 | 8.6 | 0.001 |
| Now: 2 million; 1.2 million | 1.4 | 8.5 | 0.002 |

So 100 commits a second, each read at once, take a seventh of a core in the mirror. On a real host, eight times the files cost a publish 1.1 and 1.4 times, in two runs, the processor time and the same
metadata. The changes below were not timed apart.

A real host with a full budget of 40 MB, on tmpfs, followed 100 commits a second for two minutes and answered seven queries a second. Its whole daemon took 3.9 ms a commit while it had room, and then 6.2 to 7.4, with no trend
from 4,000 files to 11,600.

## Which files are dead

The tree has no index by id, and the mirror knows its files only by id.

| Option | Verdict |
|---|---|
| Keep the list of all ids, and update it by differences | The first list still reads every page, at each start |
| Store each file's key in the tree with its row | A new format. A file can also have several keys, and a rewrite changes them. |
| Presume a file alive until a difference removes it | It misses files that were read from old versions, and all that left while the host was down |
| **Remember the files of the leaves that were opened, and follow the differences** | Chosen |

`TreeView` compares two versions level by level, and opens only pages that they don't share. It counts copies, since a file can have two
names. For a held file that it has not seen, it searches the leaves that overlap the file in time, the newest first: at first only among held pages, where the query
that brought the file has left its path. Only a file that is really gone needs fetches to prove it. Each leaf is opened once.

A retired file's chunks may live on in *heirs*. 0.3.0 judged every retired file again after any removal. Now a file is judged when it, or an heir, comes or
goes. The thousands of files of one compaction share one reading of their successors' footers.

The whole view is dropped, and every held file judged again, if the old version's pages are gone, or if the versions differ in more files than the mirror holds, and in over 4,000 or so. `lacuna evict`
always judges every held file, which is the safety net. A table with no time column, or whose time column was renamed, has all its leaves opened once when a held file leaves.

A heap profile of a host that followed a table of nothing but appends showed the survey fetching footers, to look for the heirs of files that had never left. Two kinds of file can be
*ahead* of the root in hand, and a test showed both: those of a spread, and those of a commit that came since. Neither is judged now.

A run looks at the tables that got a root or a footer, and at 16 others in turn.

## Everything else that walked

| What | Cost followed | Now |
|---|---|---|
| Choosing victims | All rows, read and sorted | An index by heat, read 64 rows at a time |
| The slack that an eviction frees | A 64th of the budget, so 234,000 chunks of 15 million | At most 1,024 average chunks or 32 average files. Small mirrors are as before. |
| Evicting named files | The table's rows | A lookup for each |
| `status`, and each survey | All rows, grouped by table | Totals by table |
| Saving heat and freeing leftovers | All files in memory, four times an eviction | Those handed out since they were last found idle |
| Saving pages' use | All cached pages | Those used |
| Trimming roots and pages | All of them sorted, and half deleted in one query's time | Steps of 4,096 |
| Forgetting what 64 versions have not used | At 100 commits a second, a query every five seconds would have loaded all its files again | At most once a minute |

The index and the totals are SQLite's temporary tables, kept by temporary triggers. They commit and roll back with the rows. Stored ones would have needed a new format, a migration that
can fail on a full disk, and more bytes in every commit's log. The price is one pass over the rows after a start, beside the one that already compares them with the folder.
