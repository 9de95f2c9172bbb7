# On a full disk, a refused query made a pin unreadable

**Found.** An independent tester (a model). After one query of a column that the host lacked, every query of that wide file was
refused as `disk_full`.

**Cause.** The host added the column to the file's excerpt before it asked for room. Every later query had to store that excerpt
before its answer could leave.

**Fix.** It asks for room first.

**What failed.** We did not let a query pass over an excerpt that can't be stored. Nothing says whether the stored one has its columns,
so the same query could be refused offline after a restart.

**Cost and limits.** None in time. If the disk fills between that request for room and the write, the file is still refused until there
is room or the host restarts.

**Test.** `test_a_refused_query_leaves_a_pin_readable_on_a_full_disk` in tests/e2e/mirror/test_host_disk.py.
