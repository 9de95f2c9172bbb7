# A restore gave up a tagged version unasked

**Found by** an independent tester (a model). One file had not yet been copied into the folder, and its tagged version came back
as expired. A second restore could not undo that, and the next prune deleted the file.

**Cause.** [An earlier fix](damage-stopped-every-table.md) let a restore go on without any damaged version but the latest.

**Fix.** A tagged or kept version is treated as the latest is: its table is left out unless it is named alone.

**Test.** `test_a_restore_gives_up_a_marked_version_only_if_asked`.
