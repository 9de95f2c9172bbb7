# A cast was lifted out of `try` and `CASE`

**Found.** An independent tester (a model). `SELECT try(code::INT), try(code::INT + 1)` failed on 'N/A', and so did a
guarded cast before a long `IN` list.

**Cause.** The optimizer computed the shared cast once for all rows, and made a join of the list.

**Fix.** The patch `wrong-guards` keeps both inside their guard.

**Cost.** Under `CASE` or `try`, a long list after anything but a bare column is searched item by item.

**Test.** The cases of that patch in tests/e2e/query/test_engine_patches.py.
