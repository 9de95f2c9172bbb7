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

**Numbers and intervals.** A column's `'2.254'` equalled the decimal `2.25`, and JSON's `1.5` the integer 2. Such a cast now fails at a
value that it would round, also inside a list. Comparing in a wider decimal only moves the fault to longer text. Giving inexact text
an extra digit that matches nothing would answer rightly, but fails between two columns of text and at 38 digits, so it would have
needed the error too. Intervals had escaped the first fix, because the binder wraps their sides in a function.
