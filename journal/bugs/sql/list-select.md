# list_select crashed on empty lists

**Found.** An independent tester (a model) gave it a batch in which every list was empty. The same tester found that
`extract(hour FROM DURATION '36:00:00')` was 36, where any other duration gives 12.

**Cause.** For a place past a list's end it read the batch's first item, and then marked only the outer value as null.
The duration's text was read again as an interval.

**Fix.** The patch `list-select` copies only if there are items, and makes nested values null throughout. The duration
is cast as a duration.

**Test.** The cases of `list-select` in tests/e2e/query/test_engine_patches.py, and the last test of
tests/e2e/query/test_time_literals.py.
