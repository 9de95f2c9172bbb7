# A working file without an extension failed its folder's publish

**Found.** An independent tester (a model). Beside a writer that renamed `tmpN` to `N.parquet`, 16 of 60 publishes failed.

**Cause.** Such a file may be one of Hive's, so its going was an error, whether in the listing or while it was read.

**Fix.** The folder is listed again, or the command starts again, up to five times. Passing over the file would have missed its
new name, which `--replace-all` can't afford. None of 60 publishes fails now.

**What failed.** At first each attempt looked its removals up anew, and could have taken a correction that came meanwhile. All
attempts of a removal now start from one head.

**Cost.** Notes may be printed twice. A half-written file that is still there is refused, like any of Hive's that was cut.

**Test.** tests/e2e/publish/test_working_copies.py.
