# A query of a time before a drop read the view that took the table's name

**Found.** An independent tester (a model). A host that had never read the table gave the view's rows. One that had read it refused
every time, even the present.

**Cause.** The host asked only whether the name is a table now.

**Fix.** The origins have two dates for a dropped name: its first version's, and the one in the revision of its retention, which
the drop raised. Between them the name is the table's, and the query is refused as for any dropped table. Outside them it is the
view's. Origins of 0.2.0 give both, so nothing that is stored or sent changes.

**What failed.** A second tester (a model) paused the origin for 2 seconds, and the host gave up the question while it still waited
for the versions. At a time it now waits as long for both. After that it counts as offline, and goes by the tables that it has read.

**Still open.** The end of the grace raises the revision too, as does a restore. A time between the drop and that change is then
refused, though it is the view's. So is a time between two tables of the name, and any later one if the revision is a count from
before 0.2.0. A lasting date of the drop would need a field in the catalog, with which an origin of 0.2.0 could never change that
name again. We did not add it. tests/e2e/host/test_open_hosts.py has the test.

**Cost.** One more call for such a view at a time. A host that never read the table used to answer at the times above.

**Test.** `test_a_time_tells_a_dropped_table_from_the_view_in_its_place` in tests/e2e/host/test_definitions.py.
