# An export forgot where its rows came from

**Found.** Independent testers (models). A folder's job doubled a table that was made from the export of a compacted copy
or of a table rewritten with `--based-on`, or that was synced from an export. And a later export of a sorted table was
refused by the copy of an earlier one, which 0.2.0 had taken.

**Cause.** An export told only what a file's footer knew, which is one step back. To tell it of a sorted file it wrote
the file again, with bytes that depended on its place in the export.

**Fix.** The table's own notes already say where each published file's rows went. The export reads them backwards, and
lists all of a file's ancestors in its footer. A copied file keeps its chunks and its identity, and a rewritten one no
longer depends on its path. A publish or a sync enters the list into its own notes, so it passes on through any number
of exports. An exported file whose rows the table has under other bytes is left out if the counts of rows and the bounds
agree, and refused otherwise. The files of one rewrite share ancestors, so they carry a mark by which they may be
published one at a time.

**Tests.** `tests/e2e/publish/test_exports_published.py`.

**What we ruled out.** A list in a file of its own would be lost when files are copied singly. Giving a rewritten file
its source's identity would make a `--replace-all` after a rename look like no change.

**Cost and limits.** An export reads the whole name index. Each output of a rewrite lists every input that it may have
rows of, at about 90 bytes each. A tester measured 182 MB for 1,500 into 1,500, so past 16 of both the inputs are shared
out among the outputs. A table that takes only some outputs may then not know an input. A sorted or renamed file's footer differs from the stored one.

**What 0.2.0 left.** It did not note the parts of a merged export, so the first publish to each table looks for such
files and notes them. That reads the name index once. A file that its export wrote again says nothing of its source. Its
name stops the job, also where a `column=value` folder became `column-value`. If it was merged as well, a file that lies
within its bounds is refused. In a table without times those bounds would refuse most new files, so there the job still
doubles the rows: `test_a_merged_file_that_lost_its_parts_is_not_doubled` is expected to fail.

Files of two tables that share a name and a time look like a correction, so a merged export of the other table is
refused where 0.2.0 took it. Nothing in a copied file says which table it is from.

**Later finds.** A tester showed that a rewritten file with durations lost its list, since the publish converts it again
under another writer's name. The list is now read from the file as it came. Another doubled a table with two of its
exports in one command, which is now refused.

**What the fix broke.** Another tester showed that a file which had lost other rows than the table's, but as many, was left
out. A deletion now leaves a note, and a file that has lost rows is the same only as its own bytes. A deletion by 0.2.0
shows only while the file is neither sorted nor merged. That tester also found merged exports in two folders refused, since
their parts were noted without the folder.
