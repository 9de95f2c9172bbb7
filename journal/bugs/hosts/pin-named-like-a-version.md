# A pin could have a name that reads as a version

**Found.** An independent tester (a model) pinned under `$(date -Is)`, and `--at` gave that time's version. Another
found that a login with an `@` made pins that no query could name.

**Cause.** `fetch` checked no name, and `--at` tried versions before pins.

**Fix.** A name with an `@`, a short number or a time is refused. Such a pin of 0.2.0 makes `--at` fail as `name_conflict`. A
name with a slash is always a pin's, after `TABLE@` and in SQL too. If a user and the owner each have a pin `week`, the
bare name is refused.

**Test.** `test_a_pin_gets_no_name_that_reads_as_a_version` in tests/e2e/host/test_names_and_pins.py.

**Cost and limits.** Jobs that name pins by a bare number or time need a prefix. Logins that differ only in case still
share pins.
