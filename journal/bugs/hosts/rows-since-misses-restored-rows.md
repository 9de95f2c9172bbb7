# rows_since missed rows that a rollback restored

An independent tester (a model) found it. Restored rows were told by a gain in a file's count. A merge with rows that
were gone again hid the gain, and so did a rollback to a branch with other deletions.

For each old file that the rollback changed, `rows_since` now walks back to what the two versions have in common, and
looks for deletions on the way. A file that is back as it was before them counts in full. If it was merged, nothing
tells whose rows went, and the query fails as `rows_mixed`. A mark on each thinned file would be cheaper, but existing
tables have none.

A host that held the root of an expired version in between also reported its files as lost. That has
[its own entry](rows-since-not-here.md).

Tests: the three named `…_hides_no_row` in `test_corrections.py`. Cost: after a rollback across a compaction, the
versions back to its target must not have expired.
