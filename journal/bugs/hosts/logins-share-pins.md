# Logins that differed only in case shared pins

**Found.** An independent tester (a model).

**Cause.** A user's pin is named after the login, and `--at` ignores case. So `Bob/week` and `bob/week` were read as one pin,
with the newest version of either.

**Fix.** The second of two such pins is refused as `name_conflict` when it is made. If an earlier release stored both, reading
the name is refused until one is removed. We did not put the user's number in the name, which would rename the pins of every
login that has a capital.

**Test.** `test_logins_that_differ_only_in_case_share_no_pin` in tests/e2e/host/test_names_and_pins.py.
