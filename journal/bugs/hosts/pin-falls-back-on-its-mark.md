# A pinned rows_since gave no rows in place of a refusal

**Found.** An independent tester (a model) asked offline for a column that the pin lacked, and got 0 rows. An expiry did
the same online, through a check that we had just added.

**Cause.** A pin also has the version from which `rows_since` counts, and a query that lacks something falls back on the
pin's older versions. The new check refused versions in between that had expired, even if all was held.

**Fix.** A query never falls back on a version that its own SQL names. The check is gone, since
[a failed fetch finds that cause](rows-since-not-here.md).

Our first try missed a run that fails before it has resolved those names, so the next run checks too.

**Test.** `test_a_pinned_rows_since_outlasts_its_versions_and_never_compares_one_with_itself` in
tests/e2e/host/test_names_and_pins.py.

**Cost and limits.** None known. It holds for pins that are already stored.
