# A pin's name came to mean a version that a fetch only compared with

**Found.** An independent tester (a model). After a fetch of `t AT (VERSION => 2) EXCEPT ALL FROM t` at and into a pin of `t@1`, the
name read `t@2`. A pin of `rows_since('t', 1)` fell back on `t@1` offline.

**Cause.** Every version that a fetch read was recorded as the pin's. Only a pin that was named like a tag left any out.

**Fix.** A record now flags a version as aside if the fetch has another for the name to mean. It is kept and mended as before, and
never chosen. That replaces the rule for tags. A table that is read only with `AT` still gives the pin its version.

**What failed.** The earlier guard, which holds only for a query that names that version again. It stays for stored pins, whose
records don't tell the two kinds apart. A second tester (a model) showed that our first fix missed a fetch that names the pin's own
version by number, and that `fetch` and `status` still listed the other as the pin's.

**Cost.** A flag in a byte that 0.2.0 reads as "partners follow".

**Test.** `test_a_pin_does_not_move_to_a_version_that_a_fetch_compares_with` and the next in tests/e2e/host/test_pin_fallbacks.py.
