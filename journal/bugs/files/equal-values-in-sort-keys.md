# Some functions confused equal values with same ones

**Found.** We tried more functions after [the fix for months and days](../sql/equal-is-not-same.md). `list_distinct`,
`list_unique`, `histogram` and a nested `list_contains` took `1 day` and `24 hours` for two values, and so did a sort by
a list or struct, which then ignored its next key. `max`, `any_value` or a scalar subquery of a list or struct turned a
-0.0 in it into 0.0.

**Cause.** These functions kept a value only as its sort key, which they compared and later decoded. One string of bytes
can't be the same for equal values and still decode to each of them.

**Fix.** The patch `value-keys` has two kinds of key. A sort key is the same for equal values, and serves whatever only
compares. A value key adds an interval's fields and a zero's sign after the whole sort key. `min`, `max`, `first`,
`arg_min`, `least`, the quantiles, `mode`, `entropy`, `approx_top_k`, the histograms and `list_distinct` keep that one,
and count by the sort key in it.

**Test.** tests/e2e/query/test_equal_values.py tries seven pairs in 30 functions that give a value back, and in 28 forms that
must count the two as one.

**What failed.** The first fix put each interval's fields right behind its length, inside the key. That sorted single
intervals well, but let the fields decide before the next member of a struct.

**What the fix broke.** A value key first ended in four bytes of size. That made the key of an 8-byte value too long to
lie in an aggregate's state, which a host keeps as plain bytes for reuse. So `arg_min` of a nanosecond time read freed
memory, and the differential test failed in some runs. The size now takes one byte:
`test_a_kept_partial_holds_the_value_of_arg_min_itself`.

**Cost.** Those functions copy each key once more, and keep one more byte with it. An interval's sort key is back to
16 bytes.
