# A large ledger took a second restart to mend

**Found** in [our own notes](../../catalog-growth.md#expired-records). A ledger of over 16 MB that was damaged while its
origin was stopped stayed damaged after the start.

**Cause.** It is checked while the origin serves, since a gigabyte would take about 20 seconds. But only a start replaces it.

**Fix.** If that check fails, the origin closes and opens again within its process. The mark that the check leaves makes
that opening check the whole file, so it can't go round in circles.

**Not chosen.** Damage that appears later still waits for an operator. A running process knows more than its disk does, and
several origins must not give that up at once by themselves.

**Cost.** Its connections are cut once, as at any restart.

**Test.** tests/e2e/origin/test_large_ledgers.py.
