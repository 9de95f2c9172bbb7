# Iceberg's name mapping was matched without regard to case

**Found.** An independent tester (a model). A dropped `px` showed under a new `PX`.

**Cause.** Stored names were compared as Delta and SQL compare them.

**Fix.** Mapped names are exact. The table's record says so for each field, so the next sync sees that a stored column
now goes elsewhere, and replaces the files that 0.2.0 misread.

**Test.** `test_a_mapped_name_is_matched_in_its_own_case` in tests/e2e/sync/test_sync_iceberg.py.

**Cost and limits.** One more version of a table with a name mapping, at its first sync after the upgrade.
