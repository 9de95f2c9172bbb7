# rows_since reported an expiry as a loss

**Found.** An independent tester (a model) got `not_here`, on a host that held the root of an expired version in between.

**Cause.** A failed fetch was checked only against the versions that the query names.

**Fix.** It is checked against those in between too, and is then `version_expired`.

**Test.** `test_rows_since_names_an_expired_version_in_between` in tests/e2e/host/test_names_and_pins.py.

**Cost and limits.** A real loss is reported after one more question for each version in between.
