# Values went to the wrong `?`

**Found.** An independent tester (a model). In `n + ? IN (SELECT ... ?)` the two values were swapped. So were those of a `WINDOW`
clause, `trim`, `substring`, a map and a list comprehension.

**Cause.** A `?` got its number as the syntax tree was transformed, which is not in the order of the text.

**Fix.** The grammar numbers it. As before, it follows the highest `$n` before it.

**What failed.** Nothing.

**Cost.** A program that had swapped its values to make up for this must swap them back.

**Test.** `test_question_marks_are_numbered_as_written` in tests/e2e/query/test_engine_patches.py.
