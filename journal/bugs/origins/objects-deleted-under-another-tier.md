# Objects were deleted under another tier

**Found** by an independent tester (a model). Each of these lost the only copy of a file.

| Case | Cause | Fix |
|---|---|---|
| A restore borrowed an object whose deletion by a tier with `bucket_taken_over` was on its way | That path wrote no `.released` | It lets go for the tiers that are gone, and then lists. `MayDelete()` no longer knows of take-overs. |
| A missing object was put back, and its writer deleted it under its borrower | All loans were removed while it was missing | Any loan keeps every mark |
| A copy of a lone origin on another machine deleted the original's objects | Both called themselves `0.0.0.0:7700` | For such an address, `bucket/machine` records the machine's name and addresses |

**Cost.** One more listing for each deletion. A lone origin whose machine changes its name or loses an address borrows
its own objects, and deletes them only with `bucket_taken_over`.

**Tests.** tests/e2e/bucket/test_stubs_and_loans.py. objects_model_test.cc drives the real `Objects` of three tiers,
with take-overs, late changes and an object that goes missing.
