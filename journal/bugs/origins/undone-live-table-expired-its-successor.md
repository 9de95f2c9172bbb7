# A live table that came back expired its successor's versions

**Found** by an independent tester (a model). A live table is dropped, a job makes a new table of its name, and the drop is undone
and rolled back to. The new table's versions then expire by themselves, and their files are freed. No release did so.

**Cause.** The rollback brought the setting back with the number from which versions expire, and the other table's lie above that.

**Fix.** After a rollback from another table, versions expire from that rollback on.

**Cost.** The live table's versions from before its drop stay until `lacuna expire` takes them.

**Test.** `test_a_live_table_that_comes_back_expires_no_version_of_its_successor`.
