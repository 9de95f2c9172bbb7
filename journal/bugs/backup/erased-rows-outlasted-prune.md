# Erased rows outlasted a prune

**Found by** an independent tester (a model). A table was dropped and filled again. A row that was then erased, expired and
pruned stayed in the backup, and a restore gave it at version 1.

**Cause.** A prune never took a dropped table's versions. That is meant: a nightly `--prune` once
[destroyed the only copy](../../table-identity.md) of a table that was dropped by mistake. Our first answer was only a note.

**Fix.** A restore gives those versions as the later table's own, so an expiry of the later table's now reaches them too. They
go once the drop's grace is over and a later version has expired, unless they are tagged or kept. A mistaken drop is thus
guarded for at least as long as a mistaken `--replace-all`. A table whose name was not used again still stays, with the note.

**Test.** `test_a_prune_after_an_expiry_takes_the_rows_of_a_dropped_namesake`.
