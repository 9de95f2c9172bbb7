# Bars of hours in a zone ignored summer time

**Found.** An independent tester (a model). Four-hour bars in New York began at 01:00 and 05:00 in July, where Polars
has 00:00 and 04:00.

**Cause.** The engine counted elapsed time from the zone's midnight on a day in January 2000.

**Fix.** The patch `zoned-buckets` starts a bar at the last instant at which the clock showed a multiple of the width,
or jumped over one. Cutting the local time and converting it back would have merged the hour that comes twice, and would
not rise with the time, which pruning needs.

**Cost.** Two lookups of the offset for each row. Bars whose width does not divide the change of the clocks move in
summer.

**Test.** tests/e2e/query/test_zoned_bars.py, whose oracle watches the clock minute by minute. Plain DuckDB has the
fault, so the generated queries now give it a macro that searches for the start.
