# A new correction was dropped if its path had last had the same bytes

**Found** by an independent tester (a model). `mon` halts a symbol, `tue` opens it, and next week's `mon` halts it again. That one was
passed over, and the command exited with 0.

**Cause.** A file was known by its path and its bytes, and its identity was not looked at.

**Fix.** If it is another file than the one that was applied, and the table no longer has all those rows, the command is refused and
offers both meanings. To apply it unasked would undo corrections whenever an old file is touched.

**Still open.** A folder that is downloaded afresh for each run has only such files, and that job must go on. So two or more are taken
for a copy, and are passed over as before. So is a file whose last publisher was 0.4.0, which noted no identity.

**Cost.** A job whose only old file is touched or copied, and whose rows have since changed, needs `--append`. A tester met that
in a folder that is downloaded each night, and in a copied one that keeps only its last files.

**Test.** `test_a_path_that_gets_its_old_bytes_again_is_asked_about` and the next two, in tests/e2e/publish/test_repeated_corrections.py.
An expected failure is in test_open_jobs.py.
