# A backup by a certificate for one table could restore half of a commit

**Found.** An independent tester (a model). A team's job backed up its own table into a folder that also had the table's
partner, and a whole restore then showed one side of their last commit, with exit 0.

**Cause.** An origin hides the partners that a caller may not read, and the backup stored that state over the full one. The
guard of a restore trusts it.

**Fix.** The state now has the time of the last commit with a hidden partner. If that is new to the folder, and the folder has
an unreadable table only from before it, the backup is refused. Otherwise the hidden partners are kept from the earlier state.
We did not refuse every folder with an unreadable table, since teams that share no commit may share a folder.

**Tests.** `test_a_certificate_for_one_table_leaves_no_partner_behind` and the next in tests/e2e/backup/test_restore_obstacles.py.

**Cost.** Such a caller learns when its table last shared a commit with some other. The unreadable table in the folder may not
be that one, and the backup is refused all the same.
