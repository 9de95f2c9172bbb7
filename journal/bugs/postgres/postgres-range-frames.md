# A RANGE of days or months differed from PostgreSQL's

**Found.** An independent tester (a model) saw it where the clocks change. It also held at the end of a month, in any zone.

**Cause.** A time less a day or a month can go backwards as the time goes on. PostgreSQL never moves a frame's end back.

**Fix.** On the port, a window below works out the furthest that each such end has been in its partition.

**Test.** `test_a_range_frame_never_moves_backwards` in tests/e2e/postgres/test_postgres_dialect.py.

**Cost.** One more sort, for months, and for days outside UTC.
