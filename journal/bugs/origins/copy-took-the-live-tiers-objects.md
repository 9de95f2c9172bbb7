# A copy of a tier took the running original's objects for its own

**Found** by an independent tester (a model). A copy starts at other addresses, with its own etcd, while the original runs. A
later drop on the copy deleted 4 of the original's 4 objects.

**Cause.** The copy's ledger names the original's origins as the members. For a file that it still had whole, it asked them
for their stub, and logged that object with no loan.

**Fix.** An origin that is not among its own members moves no file to the bucket. Repair, the other way to copy a stub,
already waits for the catalog.

**Cost.** A forgotten origin keeps its whole files.

**Test.** `test_a_copy_beside_the_running_tier_takes_none_of_its_objects`.
