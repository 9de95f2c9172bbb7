# One cut link started a fight for votes

**Found** by an independent tester (a model), in [the fix for dead voters](dead-origin-kept-its-vote.md). The first two of seven
origins could not reach each other, and the roster changed ten times a second.

**Cause.** Each took itself for the first origin that is up. It took the other's vote, and gave itself its own back.

**Fix.** Only a voter moves votes. The first to take the other's vote so takes the job too. It costs nothing.

**Test.** tests/e2e/origin/test_votes_across_a_cut_link.py.
