# A macro drew its random argument anew for each use

**Found.** An independent tester (a model) saw `nullif(floor(random() * 2), 0)` give 0. A `CASE` on `uuid()`, or on a
macro that draws, could match none of its values.

**Cause.** A macro's argument and the operand of a `CASE` are pasted wherever they are used.

**Fix.** With the patch `pasted-draws`, the binder wraps each copy of a value that depends on chance in a call with one
number. While it works on a batch, the executor keeps what such a call gave for each row, and computes a row only when a
copy first needs it. A lambda in the macro captures the value from outside, and a join tests a condition with shared
draws in one piece. Our own check that text is not cut to a date copied its operand too, and now uses the same call.

**Test.** tests/e2e/query/test_random_values.py.

**What failed.** A lambda can evaluate an operand once, but can't hold a subquery or an outer column. Picking a `CASE`'s
result from a list evaluated every branch, so that `ELSE error(...)` failed.

**Cost and limits.** A query or a window in a macro is computed apart from the rest. So a random argument that is used
there and a second time is refused.

**What the fix missed, and broke.** A second independent tester (a model) found two draws where one use was left of
`IN (SELECT ...)` or in `unnest`. Those are now refused too, and a long `IN` list shares its draw. The same tester found
an alias of a `CASE` around `ntile(2) OVER (ORDER BY random())` refused as having side effects, and it works again.
[Draws in views, and aliases of aggregates](draws-in-views.md) came later.
