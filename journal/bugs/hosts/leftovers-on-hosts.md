# A failed publish's chunks, and a dropped table's results, stayed on hosts

**Found.** Our own notes admitted both, and an independent tester (a model) saw them.

**Cause.** The list of files that were fetched ahead of their commit was only in memory. And a host asked whether a table
was dropped only while it had some file of it, though results outlast their chunks.

**Fix.** The list [is saved](../origins/spread-list-after-its-files.md) in `spread`. After a restart the host erases those of its
files that the head lacks. It asks about every table of which it has a root.

**Tests.** The last two in tests/e2e/follow/test_spreading.py, and `test_a_drop_erases_the_results_of_a_table_whose_chunks_had_gone`
in tests/e2e/reuse/test_reuse_kept.py. The first had been expected to fail, but went on to commit the very bytes that it
wanted erased. It now abandons other rows.

**Cost and limits.** A following host writes a small file as a spread begins, grows and ends. What an earlier release left
stays until it is evicted, and so do the results of a table whose roots have been evicted too.
