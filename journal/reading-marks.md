# Reading a file that has marks

## The problem

A marked row is still in its file, its footer's counts and its bounds. Every shortcut that answers from those could show it.

## The options

| Option | Why not, or why |
|---|---|
| An anti join with the marks, above the scan | It stands between the scan and every rule that looks for a plain one, so top rows, partials and merged sorts would all be lost |
| Count stored rows, and give each shortcut a test for marks | Each one that is forgotten, now or later, gives a wrong answer |
| Count live rows everywhere above the decoder | Chosen. A row group with marks is simply a smaller one whose bounds are loose. |

Bounds never promised that their ends occur, since text is cut and doubles are rounded. We read each use for a place that
relied on it all the same, and found none. So three places know of marks: the walk that lists row groups, their reader, and
the key of a partial.

| Shortcut | Why it stays right |
|---|---|
| `count(*)` from the root, subtrees or proven filters, and the engine's estimates | Summaries and row groups count live rows |
| Pruning, proven filters and the engine's statistics | What holds for all stored rows holds for the live ones |
| `min`, `max`, `LIMIT` and top rows | Bounds only order the probe, which reads the values. A row group without a live row is never listed. |
| `OFFSET`, ties and merges of sorted runs | Row numbers leave no gaps |
| ASOF and window joins, and a join's keys | They read through the same reader, and keep nothing between queries |
| Partials and stored ranks | Their keys have the row group's marks. A count would not do, since a rollback can swap marks for as many others. |
| Kept answers | Their keys have the root |
| Splits, datasets and PostgreSQL's clients | They send SQL, and PostgreSQL's catalogs have no counts |

`test_marked_rows.py` compares each with a table that never had the rows.

## Marks before or after the filters

The decoder tests a dictionary's entries in place of its rows, but only while no row has been dropped. So marks come after the
filters. A filter that can fail is the exception: `code::INT > 5` must not fail on a row that was deleted for its bad code.

`bench/marked_scan.py` gives these ratios of processor time to the unmarked version, on 12.6 million ticks. They are medians of
11 rounds on a busy machine, where a few percent is noise. At 1% every vector has marks.

| Marked | Sum | Groups | Filter |
|---|---|---|---|
| 60 rows | 0.97 | 0.99 | 0.98 |
| 0.1% | 0.93 | 1.04 | 0.97 |
| 1% | 1.04 | 1.08 | 1.03 |

## Marks from a lake

0.3.0 copied a file again without its deleted rows, under a name with a hash of the deletions. Now the file keeps its name, and
that hash is in the table's note on it. Where the stored rows are no longer in the source's places, the file is copied again.
We considered mapping the source's row numbers through merges and erasures. That needs each earlier deletion vector, which the
source may have vacuumed, and can't work after a sort.

A copy that 0.3.0 made stays for as long as the source's deletions are the same. At the next one it is copied once more, whole,
and takes marks from then on.
