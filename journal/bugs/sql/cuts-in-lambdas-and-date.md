# date(?) did not cut its text, and a lambda did

**Found.** An independent tester (a model) found that `day = date(?)` matched no row for a time given as text, which 0.2.0
had right. And `list_filter(days, x -> x >= '2027-01-05 12:00')` still kept that day.

**Cause.** We know a cast that the binder has added by its having its operand's place in the text. Neither `date(x)` nor a
parameter had one, so they agreed. The pass that mends such casts did not enter a lambda, whose body is no child of its
call, and did not take `list_contains` for a comparison.

**Fix.** The patch `places-of-casts` gives `date(x)` its place, and keeps those of a lambda's columns. The pass enters
lambdas, and widens the list that a finer text is sought in.

**Test.** tests/e2e/query/test_time_literals.py.
