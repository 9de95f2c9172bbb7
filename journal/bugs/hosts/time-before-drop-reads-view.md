# A query of a time before a drop read the view that took the table's name

**Found.** An independent tester (a model). A host that had never read the table gave the view's rows. One that had read it refused
every time, even the present.

**Cause.** The host asked only whether the name is a table now.

**Fix.** The origins have two dates for a dropped name: its first version's, and the one in the revision of its retention, which
the drop raised. Between them the name is the table's, and the query is refused as for any dropped table. Outside them it is the
view's. Origins of 0.2.0 give both, so nothing that is stored or sent changes.

**What failed.** A second tester (a model) paused the origin for 2 seconds, and the host gave up the question while it still waited
for the versions. At a time it now waits as long for both. After that it counts as offline, and goes by the tables that it has read.

**The date of the drop.** The end of the grace raises the revision too, as does a restore, so a time between the drop and that change was
refused though it is the view's. Once every origin can read it, the catalog now records when a name was last dropped. A drop from before that
is still dated by its revision. A time between two tables of one name is refused too, since only the last drop has a date.

**Cost.** One more call for such a view at a time. A host that never read the table used to answer at the times above.

**Test.** `test_a_time_tells_a_dropped_table_from_the_view_in_its_place` in tests/e2e/host/test_definitions.py.
