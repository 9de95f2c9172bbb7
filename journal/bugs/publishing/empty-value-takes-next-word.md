# `--flag=` took the next word for its value

**Found.** An independent tester (a model). With an empty variable, `--id= --dry-run` committed for real.

**Cause.** CLI11 reads `--flag=` as `--flag`.

**Fix.** The word is split into the flag and an empty value before CLI11 sees it, for every command.

**Test.** `test_an_empty_value_does_not_take_the_next_word` in tests/e2e/cli/test_bad_input.py.
