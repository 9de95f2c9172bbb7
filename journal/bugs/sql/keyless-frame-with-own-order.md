# A frame without keys took groups in any order if its call had an `ORDER BY`

**Found.** An independent tester (a model). `first(x ORDER BY x) OVER (ROWS 2 PRECEDING)` was wrong for 98 of 100 groups.

**Cause.** We put a window's input in order only if the call had no order of its own. But that order only sorts a frame, and
does not say which rows are in it.

**Fix.** The input is put in order unless the frame is the whole partition.

**Test.** `test_a_frame_without_keys_follows_the_groups_though_its_call_sorts` in tests/e2e/query/test_ties_in_frames.py.
