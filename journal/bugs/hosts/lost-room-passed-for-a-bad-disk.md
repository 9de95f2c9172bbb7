# Queries that took each other's room

**Found by** an independent tester (a model), in a soak with small budgets. One query was refused as `chunk_absent` on a sound disk,
just as a hung bucket came back. Another waited 23 s for room.

**Cause.** A fill blames the disk once the same chunk is absent for the fourth time. But a fill that stalls loses its room to
another query, and chunks that arrive meanwhile are dropped, which counted the same. We first suspected that the two tables of
that query had equal files, and found no fault there. The soak's run was not repeated: the test below gives the same kind of
refusal by this cause.

In the other case, a finished answer waited for an older query to run again, and kept the room that this one needed.

**Fix.** The count starts again whenever a fill gets room back. The oldest query always keeps its room, so each still ends. An
answer that is held back counts as waiting, and so its room can be taken at once.

**Cost.** Such an answer may have to fetch again what was evicted.

**Test.** `AFillGoesOnHoweverOftenItsRoomIsTaken` and `AnAnswerThatIsHeldBackGivesUpItsRoom`.
