# A table forgot the files that it had left out

**Found.** The manual admitted it. After 2,000 more names, `--replace` of a renamed file went in beside its old rows.

**Cause.** The names were in one receipt, which dropped its oldest.

**Fix.** They are in a binary tree of receipts, by the bits of their hashes. The origin keeps what a receipt has and
turns away what does not fit, and the publisher takes that one level down. So racing publishers lose nothing. A name
from one path has one entry, so a `latest.parquet` that is copied every minute adds none.

| Other option | Why not |
|---|---|
| Refuse once the receipt is full | It would stop each first `--replace day=N/` for good |
| Move the names into a version | An idle run would wake followers, and a rollback would lose them |
| A chain of receipts | Each lookup would read them all |

**Cost.** About 30 bytes of the catalog for each name, for good. A lookup reads a receipt for each doubling past 2,000,
and one that is absent. An origin of 0.4.0 writes such a receipt only once, so the tree is deeper until its upgrade.

**Test.** `test_a_renamed_file_is_known_however_many_others_were_left_out` in tests/e2e/publish/test_equal_bytes.py.
