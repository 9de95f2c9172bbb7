# Groups and columns were bound to the wrong items

**Found.** An independent tester (a model), from DuckDB's later tests. `GROUP BY ALL HAVING lot = 0` split its groups, and
`GROUP BY ALL` ignored a collation. After `GROUP BY 1, x` a use of `x` read 42, and an alias such as `"0"` read another key.
`DISTINCT unnest(struct)` dropped rows, and `ORDER BY #2` behind it took another column.

**Cause.** `HAVING` was bound before the keys were known, and made a key of each column that it met. A repeated key became a
constant, and keys went by their position as text. Columns were counted before the struct was expanded.

**Fix.** `HAVING` waits for the keys, a repeated key is the same group, and columns are counted afterwards.

**What failed.** At first a column in such a `HAVING` that no key covers still became a key, as in DuckDB. A second independent
tester (a model) showed that this too splits groups, so it is refused, as it is when the keys are listed.

**Test.** The cases of the patch `wrong-groups` in tests/e2e/query/test_engine_patches.py.
