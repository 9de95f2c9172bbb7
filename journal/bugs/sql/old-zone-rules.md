# Some zones were an hour off since the autumn of 2026

**Found.** An independent tester (a model) compared every zone with PostgreSQL, and seven differed.

**Cause.** The rules were those that DuckDB's release had compiled in.

**Fix.** engine/zone_rules.py builds ICU's table from the files of the pinned `pytz`, which has release 2026e.
`zone_rules_version()` names it.

**Test.** tests/e2e/query/test_zone_rules.py compares every zone with Python's `zoneinfo`, on both sides of the changes in
seven years.

**What failed.** conda-forge's ICU has only 2026a, and its `tzdata` 2026c.

**Cost and limits.** ICU's own names that are not in the tz database, such as `SystemV/EST5`, are gone. A client with
older rules still differs: 2026c lacks the change in Winnipeg.
