# `--delete-where` cut a time of nine digits

**Found.** An independent tester (a model). On a column of microseconds it deleted a row that the same condition does
not match in a query.

**Cause.** Hosts mend the casts of times in each plan. A publisher's clause is bound apart, and was not.

**Fix.** It goes through the same pass.

**Test.** `test_a_time_keeps_all_its_digits` in tests/e2e/publish/test_conditions.py.
