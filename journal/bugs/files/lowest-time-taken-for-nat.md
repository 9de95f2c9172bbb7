# Another writer's lowest time passed for pandas' NaT

**Found.** An independent tester (a model). Once Lacuna had sorted, merged, cut or converted such a file, `check` reported it, and
publishing the export made the value null.

**Cause.** A rewritten file names Lacuna as its writer, and [every such file was searched](../exports/check-misses-rewritten-nat.md) for the
`NaT`s that 0.2.0 had left.

**Fix.** A rewrite that may hold the value gets the footer entry `lacuna.lowest_time`, unless it comes from fastparquet or from a
rewrite without that entry. A publish makes the value null only in fastparquet's own files. In a rewrite by 0.2.0 nothing tells
which it is, so the value stays, and both the publish and `check` say what it may be.

**Cost.** The entry, in files whose bounds allow the value. `check` still reports a real lowest time that 0.2.0 rewrote, or whose
converted file had no statistics. Publishing the original again ends the first.

**Test.** `test_the_lowest_time_of_another_writer_is_no_nat` and
`test_an_export_keeps_what_may_be_such_a_nat_and_check_still_finds_it` in tests/e2e/mend/test_writers_values.py.

**The other direction.** A `NaT` that 0.2.0 had stored stayed a time in a copy by exports, once a deletion or a sort had written its file
again. A rewrite of fastparquet's file now gets the entry `lacuna.nat`, which an export carries too, and a publish makes the value null. It
is a key of its own because 0.3.0 takes any value of the first for a time. The test is
`test_an_earlier_releases_nat_is_null_in_a_copy_of_its_rewritten_file`.

**What nothing records.** A file that an earlier release has already written again names no earlier writer. `check` reports its lowest time
as a possible `NaT`, and only the original can tell. The changelog lists that among the things to check.
