# A rewrite of one exported file doubled or lost an upserted row

**Found.** An independent tester (a model), after exports began to write corrected rows into the files that they
correct. A tool that dropped as many rows as the file had gained got past the guard, and so did any command without
`--based-on`.

**Cause.** The guard compared numbers of rows.

**Fix.** It compares keys. The upsert's keys are recorded, so a publish reads those of the corrected rows that it parts
from their homes, and looks for them in the new files. A rewrite looks for all corrected rows, since an export that
lacks a row's home writes it into a neighbour. Without `--based-on`, a correction may be replaced by a smaller one, so
only a file with none of its corrected rows is refused.

The same keys now keep a corrected row in its place when the file around it is rewritten alone. It goes beside its
nearest neighbour, if the neighbours' keys come in their old order. After a tool's own sort nothing tells its place, and
it follows the file. An independent tester (a model) then saw Monday's corrected row jump into Wednesday, which shared
one key with Monday. So only files that take a replaced file's place are searched. We also did this for a plain
reload, and undid that: the tester showed a corrected row going ahead of rows that the reload had added.

**Cost.** Such a publish lists the table's files, and reads the key columns of the corrections and of the new files. It
holds up to 4 million keys of other files' corrections, and beyond that only counts rows for those.

**Test.** tests/e2e/publish/test_parted_corrections.py.
