# Publishing a lost file again mended nothing if 0.2.0 had read it otherwise

**Found.** An independent tester (a model). The command exited with 0, and the table stayed unreadable.

**Cause.** A file that is known by an earlier release's reading skipped the step that asks the origins for its copy.

**Fix.** It takes that step, and is refused with the advice of `--remove`, which stores it as this release reads it.

**Test.** `test_a_lost_file_that_was_misread_is_not_taken_for_mended`, in tests/e2e/publish/test_check_remedies.py.
