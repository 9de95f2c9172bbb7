# The recipe for a dead machine spoilt that for a lost catalog

**Found.** An independent tester (a model), by following the manual.

**Cause.** The recipe left `--initial-cluster-state=existing` in the new member's flags, so it could never again start as
part of an empty catalog. Its `sed` also took 10.0.0.30 for 10.0.0.3.

**Fix.** A last step takes the flag out, and the pattern ends at the address's end. Whoever followed the earlier recipe
must take that step now.

**Test.** tests/e2e/cli/test_operators_recipes.py empties the catalog after the replacement.
