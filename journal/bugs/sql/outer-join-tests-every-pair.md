# A left join with a further test compares every pair

**Found.** An independent tester (a model). `LEFT JOIN orders o ON t.oid = o.id AND t.side = 'B'` was not done in 30 s with 400,000 rows a side. As
`ON if(t.side = 'B', t.oid, NULL) = o.id` it takes 0.1 s.

**Cause.** We think that the engine gives up its hash join for any condition of an outer join that is no comparison of the two sides. 0.4.0 does the same.

**Open.** The answer is right, so this is a matter of speed. It has no test.
