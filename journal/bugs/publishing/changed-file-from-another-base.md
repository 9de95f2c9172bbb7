# A changed file went in beside its old self from another base

**Found.** An independent tester (a model). After `publish t lake`, a changed `day=1/a.parquet` was added by
`publish t lake/day=1` if the file stored `day` itself. We saw the same for any plain folder, as with `raw/a.parquet`.

**Cause.** Two names were compared by the values that their folders gave, and those folders give none.

**Fix.** The index already notes every `column=value` folder that a file lay in, and those are now compared. It also notes
a hash of the path that each file came from. Either makes the new file fail as `name_in_use`, and puts it in the
old one's place once that is removed.

**Test.** `test_a_changed_file_is_known_from_another_base`, in tests/e2e/publish/test_publish_places.py.

**Cost and limits.** One more note for each published file. 0.2.0 noted the folders and not the path, so a plain folder's
file is known only if this release published it.

**What the notes cost.** With the note of each file's version, this one doubled the name index. As two blocks of their own they
made an append to 4,000 files read 42 KB and not 25, which failed `test_an_append_reads_little_of_a_large_tree`. They now sort
among the notes of the files' ids, and it reads 31 to 37 KB.
