# A table that has lost its records stops the backup of all

**Found** by an independent tester (a model). No origin has one table's older records, so that table can't be read. A backup of
the whole tier then copies nothing, and fails. 0.4.0 does so too.

**Cause.** The backup asks for all heads in one request, which that table fails.

**Open.**

**Test.** An expected failure in tests/e2e/backup/test_open_restores.py.
