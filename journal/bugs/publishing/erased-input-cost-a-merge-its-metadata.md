# A compaction that erased from one input dropped pandas' index and zone

**Found by** an independent tester (a model).

**Showed as** an export with no index and in UTC.

**Cause.** The erased input's categories lose their order. Its entries then differed from the others', and a merge keeps
only what all record.

**Fix.** A merge overlooks that order, and its output claims none. This holds for live merges too.

**Test.** tests/e2e/publish/test_closing_a_live_day.py.
