# A lost commit's files were freed because a rejected version had its number

**Found.** An independent tester (a model) read it in the code, and we reproduced it.

**How it showed.** An operator rejected versions 6 to 8, and the tier made a new 7. Every ledger and the catalog then went back
to before it. The origins freed its files, so the commit was gone when the newer databases were put back.

**Cause.** A root beyond the head stops a sweep unless it was rejected, and that went by number.

**Fix.** It goes by digest. Each origin reports the roots that its ledger has set aside, and the sweep passes over only those
and the two ends that the verdict names.

**Test.** `test_a_lost_commit_with_the_number_of_a_rejected_one_keeps_its_files` in tests/e2e/origin/test_returning_origins.py.

**Cost.** If no member ever held the rejected records, yet one has their roots, nothing of the table is freed until its head
has passed them. That is as if their origin had never returned.
