# An answer that had begun was cut, though it could have spilled

**Found.** An independent tester (a model). A window over a million partitions, and bars in a `UNION ALL`, failed as
`out_of_memory` after their first rows.

**Cause.** The quick operators can't spill. A query was planned again without them only if it had sent nothing.

**Fix.** Such a plan now keeps a count and a sum of hashes of the rows that it has sent. The next plan leaves out as
many, and goes on only if their sum is the same. Trusting the promised order in place of hashes would have gone wrong
for chance, or for a `LIMIT` of a join.

**Cost.** Results with a window, a sort, bars or an ASOF join are hashed. The last stage of a resumed query has one
thread.

**Still open.** Where the next plan gives other first rows, as when a frame's floats round otherwise, the answer is
still cut.

**Test.** tests/e2e/host/test_resumed_answers.py.
