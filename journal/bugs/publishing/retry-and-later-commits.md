# A retry misjudged what later commits had done

**Found.** An independent tester (a model). A folder's retry exited with 0 after its file had been removed, and so did a
file's after its rows had been deleted. Meanwhile a retry of `--remove DIR/` was refused after an append to that folder,
and `tag` after any commit.

**Cause.** A file that a new run would leave out counted as present. The folder was expanded again at the retry. Each
run of `tag` had a new id, so the origins could not know it.

**Fix.** A retry fails if a file is taken out now that was not in the commit's own version. With an `--id`, only files
that the folder had before that commit count. `tag` keeps its id in the state folder until it has printed.

**Test.** The last four in tests/e2e/publish/test_publish_ids.py.

**Cost and limits.** Without an `--id`, that retry of `--remove DIR/` is still refused. It is the same command as the
next night's run of a job that lost its token, which must remove the later files. So it is if the version before has
expired. `tag` is known as a retry only on the machine that ran it.
