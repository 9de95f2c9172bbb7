# Undoing merged corrections, or one by a deletion, emptied the table

**Found.** An independent tester (a model). `publish t lake --remove X` left the originals out and removed their corrections.

**Cause.** A part of the leaving merged file counted as holding its original's name. A deleted original was not looked at in
a table without times. And a correction that came before its original was removed passed for a window's old day.

**Fix.** A leaving merged file stands for its parts, and each needs something in its place. Deleted files count like removed
ones. Two recorded facts add to the bounds: the leaving file came in the commit that took the original out, or it came later
than the original and from another folder. The command is then refused, and names the way on.

**What failed.** Exempting deleted files to spare windows without times had caused the second case, and is undone.

**Cost.** A job without times that withdraws a file must leave deleted files out of its folder. A correction that lay in the
folder beside its original, before that was removed, still looks like another feed's file of the oldest day.

**Test.** The first four, in tests/e2e/publish/test_folder_jobs.py.
