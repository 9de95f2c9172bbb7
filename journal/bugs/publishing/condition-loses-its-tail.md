# `--delete-where` ignored the end of its condition

**Found.** An independent tester (a model). `day < current_date - 7y` deleted all that was older than 7 days, and
`LIMIT` was dropped.

**Cause.** The text was parsed as a select list, so a last word became an alias and other clauses were thrown away.

**Fix.** It is parsed after WHERE, and the rest of that statement must be empty. `--where` shares this.

**Test.** `test_no_part_of_a_condition_is_ignored` in tests/e2e/publish/test_conditions.py.

**Cost and limits.** `lacuna log` shows each deletion's condition as it was typed, and `rollback` undoes one.
