# An expiry left a staged file with one copy

**Found** by an independent tester (a model). Files that only old versions had were staged again. After an expiry and
the loss of one origin, the list could not be committed.

**Cause.** A claim went to one origin, so only that had a lease.

**Fix.** That origin has the other holders lease what it found. It costs a round trip, and only if something is found.

**Test.** `test_an_expiry_leaves_every_copy_of_a_file_that_is_staged_again`.
