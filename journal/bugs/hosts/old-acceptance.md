# An old accept-history covered a later loss

**Found.** An independent tester (a model) got half of a joint commit as the latest, after a loss that nobody had
accepted.

**Cause.** An acceptance was used up only for the tables that a query named, and not for their partners. `lacuna
accept-history` did not use it up at all.

**Fix.** Each bound that a partner sets records the acceptance under which it was learnt, and that one never lowers it.
A bound of 0.2.0 counts as newer than every acceptance that its host has heeded.

**Test.** `test_an_acceptance_covers_no_loss_of_a_later_commit` in tests/e2e/host/test_names_and_pins.py.

**Cost and limits.** A floor with such a bound is in format 3.
