# Inside a row, a time or a number was compared as text

**Found.** An independent tester (a model). `(sym, ts) IN (('A', '2027-01-05 09:30:00'))` found no row, and
`--delete-where` with `NOT IN` deleted the listed rows too.

**Cause.** Alone, quoted text takes the other side's type. Inside a row, a struct or a list, the binder takes the type
with the highest score, which is text. So the column was spelt out, with `+00` or `.0` at its end.

**Fix.** Where the binder has added such a cast, `BindByParts` takes the sides apart and compares each part by the rules
for single values, with their guards against rounding. A nested column of text can't be taken apart, so it is refused
beside numbers or times. A patch of the score alone would have cut `'2027-01-05 12:00'` to a date in silence.

**Stored.** A deletion by such a condition took too few rows, or too many under `NOT`. The changelog says how to look.

**Test.** tests/e2e/query/test_nested_comparisons.py.
