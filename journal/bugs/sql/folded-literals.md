# Times in a macro's default or a PIVOT list lost their zone and digits

**Found.** An independent tester (a model) found both. Another found that `PIVOT ... IN (100)` missed the double 100.0,
and that two keys with `_` in them were mixed up.

**Cause.** The parser made constants of them, with no query to give a zone. `PIVOT` then compared texts, which it joined
with `_`.

**Fix.** With the patch `literal-times`, such a literal stays an expression. A `PIVOT` numbers its list and matches each
row by SQL's own comparison. `pivot-keys` joins keys in hexadecimal.

**Test.** tests/e2e/query/test_time_literals.py.

**Cost and limits.** Text in the list that the column's type can't read is now an error, and not an empty column. A time
names its column in the query's zone.

**What the fix broke.** A second independent tester (a model) saw that `'2.4'` in a `PIVOT` list then matched the integer
2, since text is rounded to the key's type. Text that reads as a number must now equal the key as a number too:
`test_a_pivot_does_not_round_text_in_its_list`.
