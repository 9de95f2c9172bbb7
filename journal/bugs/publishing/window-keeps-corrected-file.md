# A window kept a corrected file, and a job stopped after an expiry

**Found.** An independent tester (a model). `publish lake --remove 1.parquet` beside a new day kept that file if it had
ever been corrected. And a job that gives `--remove open.parquet` at every run was refused once `expire` had taken the
version before that file's last change.

**Cause.** The two commands are the same. We told them apart by whether the version before the file had its name, which
is true of any correction, and unknown after an expiry.

**Fix.** The index's note `job` lists the names that a commit has replaced beside a new file. A commit that is given the
file without `--remove` takes its name off. Only a listed file goes back in unchanged, now even out of a merged file,
and never if it has lost rows.

**Test.** In tests/e2e/publish/test_removed_files.py: `test_a_corrected_file_leaves_a_window_though_the_folder_has_it` and the
three after it.

**Cost and limits.** A job whose file is unchanged at its first run with a new file must name that file, once. That
command and its table are those of a window's first step, so no rule can pass one and stop the other. 0.2.0 left no such note.
[The table's oldest file](window-keeps-day-on-quiet-night.md) now needs more than one replacement to be listed.
