# A folder's reload doubled a correction of another name

**Found.** An independent tester (a model). `--replace mon/` exited 0 and left a row twice, if the row's correction had
cut a merged file, had come as a folder, or had replaced a rewrite's output. 0.4.0 does the same.

**Cause.** Merges, rewrites, upserts and replacements each left their own kind of link, and each search followed only
some kinds in one order. A replacement under the same name left none. And one flag said both that the old name may not
start again, and that its folder still means the rows, so sparing a growing file spared every folder's correction.

**Fix.** A file that leaves records, by name and id, the files that came in its place. One walk, `FollowStandIns`,
crosses every kind of link in any order. A deletion with files in the place of its rows is recorded as an upsert is,
down to a merged file's parts. If such a file goes last, the deletion's own condition or keys say whether it brings
those rows. A growing file is told apart when its name starts again: its job then gives the closed file too.
`PassOnCorrections` is gone.

The model then found that the refusal's own advice put a day last, if all its files had been replaced by others. Those
now give it their place. Our first version also linked a file that replaced its namesake to every file that the same
deletion cut, which stopped a later removal. It must now share a time with them.

An independent tester (a model) found two holes. `--copies take` left no note, and so broke a chain that led through
the file. It now leaves one that only frees that file's own name. And a correction in the job's folder passed for a
closed file though the old name had not started again.

`--remove day=1/ --leave-moved-rows` was refused beside a correction of two days, by an older check of bounds that knew
no such flag. That check now leaves upserts' files to this one.

**What we did not do.** The version's list of moves looked like the one fact. But it has only upserted rows, and a
replacement stands where it is stored. Listing each as a move would make every host fetch the list, and give each
corrected table the new format. We also thought of giving each file the set of all the names that it stands for. That
grows with inputs times outputs, and 0.4.0's rewrites would lack it.

**Cost.** About 80 bytes of the name index for each replaced file. A deletion reads its condition's columns from a new
file whose bounds may match. A growing file's job without `--copies take` stops once if the closed file has left its
folder before the name starts again.

**Test.** tests/e2e/publish/test_stand_ins.py, and the model in tests/e2e/support/sequences/corrected_days.py.
