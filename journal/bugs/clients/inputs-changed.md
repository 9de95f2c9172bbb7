# Parameters and users' tables were changed on their way in

Independent testers (models) found that a `Timedelta` and nested `Timestamp`s lost their nanoseconds, a pandas index of
evenly spaced ids vanished, periods became bare numbers, and `--params '[[2200]]'` sent 20. A list that Arrow could not
convert raised Arrow's own error.

Arrow was left to infer all but a top-level `Timestamp`. Now one recursive function builds lists and structs for parameters,
dicts and columns of objects, and refuses what it would have to cut. The host refuses an interval with nanoseconds. CLI11
takes `[[aabb]]` for an escape and has no switch for that, so such arguments are escaped before it sees them.

A later tester found that Arrow ignores the sign and count of a `DateOffset`, and that a frame in `IN ?` was its column
names. The first is now computed here, and the second refused.

The first version took `MonthDayNano` for a list, since it is a tuple. The test caught that.

Tests: `tests/e2e/python/test_python_inputs.py`.

**What the fix broke.** A third independent tester (a model) showed that a column of objects with the year 9999's end
beside an eastern zone was refused, since we turned Arrow's guess back into Python's times to find its nulls. We now ask
Arrow's scalars: `test_the_last_day_arrives_beside_a_zone_in_the_east`.
