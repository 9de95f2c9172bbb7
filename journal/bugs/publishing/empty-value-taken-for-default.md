# An empty value passed for the default

**Found.** An independent tester (a model). With a shell variable that was not set, `export --at ""` exported the latest
version, and `--config ""` used the default file, which may be another tier's.

**Cause.** Only some options checked for it.

**Fix.** One check refuses an empty value for any option or argument of any command, and replaces the others. Config files
are read as before. `watch --after` still takes one, since a loop has no token on its first turn.

**Tests.** `test_no_command_takes_an_empty_value_for_the_default` and the one after it in tests/e2e/cli/test_command_line.py.

**Cost.** A script that passed an empty value to mean the default must leave the option out.
