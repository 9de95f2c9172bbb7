# A change undid commits that it had not seen

**Found.** An independent tester (a model). A slow or staged `--replace-all` lost a confirmed append. A staged upsert
overwrote a later one, a deletion landed on the next table of its name, and a second list or an expiry hid a deletion
from a replacement.

**Cause.** Four checks each guarded named files, by lists of operations that differed. Nothing guarded other scopes.

**Fix.** `publish/change/basis.cc` compares every scope, and `format/operations.cc` says what each operation may do. A
list records the root that it read. Rows never change in place, so the rows that match are the same if none lies in a
file that came since, and their number is equal. `FindChanges` would not do, since it leaves a row and its correction to
be told apart by their values. A deletion or an upsert that is not staged still means the rows at its commit, or racing
upserts could not all land.

**Cost.** Nothing unless the head has moved. Then it reads the log since, and a staged deletion reads its key columns up
to three more times. `--replace-all` fails beside a busy writer. A list is 32 bytes longer.

**Test.** tests/e2e/publish/test_basis.py stages four kinds of change across twelve others.
