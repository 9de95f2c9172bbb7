# A PIVOT searched its list for each row

**Found.** An independent tester (a model) timed 500 listed symbols over 2 million rows at 1.25 s, against 0.04 s in 0.2.0.

**Cause.** [Comparing by value](folded-literals.md) made the key a `CASE` with a branch for each listed value.

**Fix.** One key of text, integers or dates is first looked up by its text. The tester's query
then took 0.27 s on a busy machine, and one with 5 symbols 0.24 s.

**Test.** `test_a_pivot_finds_each_key_in_its_list` in tests/e2e/query/test_time_literals.py checks the answers of both ways.

**What the fix broke.** A second independent tester (a model) saw a key with `COLLATE NOCASE` lose rows. A key that the lookup
misses is now searched for.

**Cost and limits.** So are other types of key, a pair of keys, and a list with a null.
