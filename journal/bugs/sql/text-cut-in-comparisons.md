# Text was cut to the date or time that it was compared with

**Found.** The journal recorded that `day >= '2027-01-05 12:00'` kept that day. An independent tester (a model) found
that a column of nine-digit text matched other times in a join.

**Cause.** The binder casts text to the type of the other side.

**Fix.** Quoted text with a time of day is now compared as a timestamp. A column of text fails at a value that would be
cut, and the error says which cast to write. A written cast still cuts, and PostgreSQL's port keeps PostgreSQL's
meaning.

**Test.** The last two tests of tests/e2e/query/test_time_literals.py.

**What failed.** Comparing a column of text as nanoseconds would make all times after 2262 equal.

**Cost and limits.** A column of text is parsed three times in such a comparison.
