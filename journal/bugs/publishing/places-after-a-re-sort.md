# Files lost their places after a re-sort, or in a rewrite of several days

**Found.** An independent tester (a model). After `compact --sort-by`, a new day with a late row went first, and two
corrections both took the first one's place. A `--based-on` rewrite of days 1 and 3 gave 1, 3, 2.

**Cause.** Each part of a re-sorted file had the bounds of the whole. And a rewrite's nth output, by name, took the
place of its nth input, whatever their days.

**Fix.** A part's own bounds come from the version of the merged file's newest input. If that has expired, a file that
passes the table's latest time goes last, and corrections take the parts in order of time. A rewrite's outputs keep
their order among the inputs of their own partition and time.

**Test.** `test_places_in_a_table_that_was_sorted_together` and `test_each_day_of_a_rewrite_stays_in_place`, in
tests/e2e/publish/test_corrections.py.

**Cost and limits.** Once that version has expired, a command that removes two parts of one re-sorted file and corrects
only the later under a new name puts it in the earlier's place. Only decoding the rows could tell.
