# An origin that had just started gave away the room that it keeps for publishes

**Found** by CI, where `test_an_old_head_leaves_crowded_origins_their_room_for_publishes` failed once.

**Cause.** An origin learns what its earlier process stored only as it lists each table, which begins a quarter of a second after
its start and can take minutes on a large disk. Until then it saw its whole `capacity` as free. If a table's first commit after the upgrade
asked it to stand in for an origin that was down, it copied that one's files past its last tenth of room.

**Wrong guess.** We first blamed [background repair after a restart](restart-beside-a-down-origin-fills-disks.md). That needs an origin that has been
down for `repair_after`, and the test is over long before. That bug stays open.

**Fix.** Before it stands in for a commit in this way, it lists the tables that it has not counted. Repair needed no change, since it lists before it fetches.

**What failed.** At first a table that could not be listed failed the commit, and an independent tester (a model) stopped every such commit with one stray file in `blobs/`.
Such a table now stays uncounted, as it does in repair. `test_a_stray_file_among_the_tables_stops_no_stand_in` shows it.

**Cost.** Such a commit waits for that listing, if it comes just after a start.

**Test.** `test_an_origin_that_has_yet_to_count_its_copies_keeps_its_room` holds the listing up. It failed 4 times of 4 without the fix.
