# `--leave-moved-rows` and one output of a rewrite vouched for too much

**Found.** An independent tester (a model). A window's flag doubled a corrected key of its growing file, and of a day
that was later loaded again. A rewrite that put part of `mon/` into a new folder was overlooked by `--replace mon/`.

**Cause.** The flag covered every scope of its command, and ended the upserts' notes even for a removal. And any output
inside a folder was taken to show that the rewrite had kept folders apart.

**Fix.** Beside `--replace`, the flag covers only `--remove`, whose notes stay. An output counts as another folder's
only if that folder had an input.

**Cost.** The names of those other folders are read.

**Test.** The last three of tests/e2e/publish/test_replacements.py.
