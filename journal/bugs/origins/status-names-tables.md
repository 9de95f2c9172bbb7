# cluster status named tables to any certificate

**Found.** An independent tester (a model) read another table's name and version numbers with a certificate for one table.

**Cause.** The call needs no grant, and passed on each origin's problem and conflicts as they were.

**Fix.** A certificate that may not read every table gets only its own tables' conflicts, and is told that there is a
problem but not what it is.

**Test.** `test_status_names_no_table_to_a_certificate_without_its_grant` in tests/e2e/net/test_status_grants.py.

**Cost and limits.** Such a certificate no longer sees problems that name no table either.
