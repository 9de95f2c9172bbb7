# A corrected day went last when it was loaded again

**Found.** An independent tester (a model), with a model in which each file has one day. Every command exited 0.

| After | The command | Cause |
|---|---|---|
| Any upsert | A day beside `--delete-where` or `--remove` | It started within the correction's bounds, and so took the place where that was stored |
| An upsert of a whole day | The same, or `--replace` once late rows were upserted too | Only a few forms of reload looked at the moved rows |
| The same | A new day beside the deletion took the old one's place | The deleted span took every new file |
| The same, and a re-sort | `--replace` | The re-sort had given the moved rows a neighbour as their home |
| Such a reload | A replacement, a rewrite or `--before`, even of another day | The day is stored last and moved as a whole, and was taken to stand in the piece that stores it |
| A rewrite, and an upsert into the day's folder | `--replace` | The correction counted as a file in the folder's place |

**Fix.** The bounds of a correction, or of a merged file that is cut, no longer win over an ordinary file that the new
one overlaps. If only moved rows leave from the place that bounds choose, the file stands at the first row whose key it
has. A file that stands away from where it is stored is found once, by `FindOwnHomes`, and hands its place to whatever
replaces it. Rows with no home keep their place between two parts that are both replaced, and no longer follow a moved
row into the piece that stores it. whole_places.cc has the rules for whole files.

We had just made a reload keep corrections beside their neighbours. The tester's model showed that this put a whole day
inside the one before, whose guest a re-sort had made it. A reload now leaves its last guests behind all new rows. For
the same reason it goes where the rows that it takes out stood, before it looks at guests that stay.

A second tester (a model) found that this fix put a twice corrected day last. The first correction lost only marked
rows, and so passed for an ordinary file whose place was right. Such a file now says nothing, and keys decide. Files that
share a deleted span also kept the order of the corrections that they overlapped, and now go by their keys. A namesake
beside a deletion was passed over, and a window's new day went first if the dropped one had no recorded keys.

**What we did not do.** Storing the reloaded day at its place would make most of these rules needless. But the place
may be inside a merged file that the command has no leave to cut, and other moved rows there would each need a side.

**Cost.** A publish that cuts a merged file in a corrected table reads its list of parts up to twice more.

**Still open.** After a re-sort that scatters a wholly corrected day, its reload's new rows go last. Beside a deletion of rows
that lie apart, a file that overlaps none of the deleted ones takes the place of the first.

**Test.** tests/e2e/publish/test_reloading_corrected_spans.py.

**Made by the last repair.** A third tester (a model) reloaded a day in two files, after an upsert of its first row and a merge. The file with only later rows went
before the other: it overlapped only the merged file, and so went to that one's first deleted correction. If a deletion takes one run of rows, such a file now follows
the one whose times come just before its own. That costs a deletion with several new files one more reading of the moves.

In a table without times, such a day's first file can still go last, where a second integer column has new values. Nothing that the table records tells it from
a window's next file, so we left it. Its test in tests/e2e/publish/test_open_places.py is expected to fail. Both orders were wrong in 0.4.0 too.
