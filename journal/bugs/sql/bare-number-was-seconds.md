# `INTERVAL '1 12:00:00'` was 12 hours and a second

**Found.** An independent tester (a model). That is SQL's spelling of a day and a half, which the plain engine refuses. `'2024-03-10'::INTERVAL` was 33 minutes.

**Cause.** Our reader of durations, which also takes the literals that the engine can't, read any number without a unit as seconds.

**Fix.** Only the last number may lack a unit, as in PostgreSQL. Anything else goes to the engine's reader, which refuses it. So does a doubled sign.

**Test.** `test_a_number_without_a_unit_is_not_taken_for_seconds_before_more` in tests/e2e/query/test_time_literals.py.
