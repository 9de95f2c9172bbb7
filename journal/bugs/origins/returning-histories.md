# A returning origin showed half a commit, undid a drop, or lost its commits

**Found.** An independent tester (a model) brought forgotten origins back after `recover --without` and after `resolve`.

**Cause.** Tables were merged one by one, and a head apart from its retention. A verdict overruled every other history,
heard or not. A retiring origin hands over nothing of a stopped table, and so looked retired.

**Fix.** A head that goes on after a later drop is a conflict, and a conflict stops every table of a commit that only
one side has. Where rivals differ only in length, the verdict chooses the length. A verdict records the branches that it
rejects, and any other history is taken or is a new conflict. An origin with a conflict is never retired.

**Test.** tests/e2e/origin/test_returning_origins.py, and `test_a_verdict_discards_no_commit_that_it_did_not_hear_of` in
test_tier_recovery.py.

**Cost and limits.** The first verdict on the tables of one commit binds the others. Verdicts that 0.2.0 gave
still overrule everything. The model of recovery has no conflicts, so it does not cover these rules.
