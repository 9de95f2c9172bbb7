# Lists in two levels were misread or refused

**Found.** An independent tester (a model), with Spark's legacy format. A list of maps became a list of structs, and a
Delta table with a list of plain values was refused.

**Cause.** The rules for older lists made an exception for an inner list but not for an inner map, and knew a list only
if its repeated child was a group.

**Fix.** Both cases are added.

**Test.** `test_a_legacy_list_of_maps_stays_one` and `test_a_source_may_have_a_list_in_two_levels` in
tests/e2e/mend/test_writers_values.py.

**Cost and limits.** A column that 0.2.0 converted shows `STRUCT(key_value ...)` in its type, and new files no longer
suit it. Its files must be published again.
