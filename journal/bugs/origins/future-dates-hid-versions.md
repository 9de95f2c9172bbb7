# Dates in the future made a time name an old version

**Found** as what [an earlier fix](settling-went-by-the-clocks.md) left. `t@3` is committed while all clocks are 30 days
ahead, and `t@4` after they are right again. For 30 days, `--at` the present answered from `t@2`.

**Cause.** A table's times always rise, so both are dated next month, and a time went by the dates alone.

**Fix.** A version whose date has yet to come shows that some clock was wrong, or is. It may have been made at any time
since the version before it, so those times are refused. That covers dates that are already stored, and those that a
settled time has pushed ahead.

**Not chosen.** Giving later commits their true time would let clocks that are wrongly behind expire versions at once.

**Cost.** One more record is read for each table of a query of a past time.

**Left.** Once the wrong date has passed, nothing marked it, until [a later fix](wrong-date-was-forgotten.md). The misdated
versions also expire only by their dates.

**Test.** `test_a_time_that_a_misdated_version_may_precede_names_no_older_one`.
