# `lag` cut the nanoseconds of its default

**Found.** A lead of an independent tester (a model), which we repeated. The manual says that such a default fails.

**Cause.** The check of defaults and of recursive steps knew only one narrowing of times, that to a date.

**Fix.** It covers every cast to a coarser time, and an interval too.

**Test.** `test_a_default_or_a_step_is_not_cut_to_a_coarser_time` in tests/e2e/query/test_time_literals.py.
