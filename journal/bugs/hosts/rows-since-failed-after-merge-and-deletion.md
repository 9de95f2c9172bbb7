# `rows_since` failed after a merge and a deletion

**Found by** us, and the manual admitted it.

**Showed as** `rows_mixed` for a poller whose new rows were merged with old ones and then lost a neighbour.

**Cause.** It could only take a file from the last version that had it on its own, which has the deleted rows too.

**Fix.** It gives the merged file with all other rows marked. The offsets of the merges tell which those are, and after
an erasing deletion the file's list of parts does. A re-sort, a live merge that a deletion erased from, and a rollback
past both still fail: only decoding a column could tell, which the host leaves to its workers.

**Test.** tests/e2e/publish/test_closing_a_live_day.py.
