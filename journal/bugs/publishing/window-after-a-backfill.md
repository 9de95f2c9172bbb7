# A window without times kept its old day

**Found.** An independent tester (a model). Two removals exited with 0 and kept the day, as the folder still had it:
`store=1/day=30/` after one commit had brought it with `day=1/`, and `store=2/day=1/` if the stores published in commits of their own.

**Cause.** [Too much](window-with-wrapping-numbers.md) counted as proof that a folder is not the oldest: any lower number in
the same outer folders, and any lower outer number from an earlier commit.

**Fix.** Each proof is narrower, so the change only adds refusals.

- Across a gap, a lower number does not count if a new file falls into the gap. With no new file in those outer folders, it
  does not count within the table's first commit.
- A lower outer number counts only if the next number then began again, as from `month=1/day=31/` to `month=2/day=1/`, or if no
  other outer folder has that number, as with `day=5/run=17/`.

**What failed.** A second tester showed that two wider rules refused sound jobs that 0.2.0 takes, and we undid them. One suspected the
first folder of a table without times, to catch `mon/`, and stopped a job's `current/`. The other took a late file for a sign of a
wrap. The windows that they were meant for [stay open](open-in-folder-jobs.md), with several others.

**Cost.** An overwrite of an unchanged folder that follows a gap in the first commit must name its files, if no new file lies in its
outer folders. 0.2.0 takes that job.

**Test.** From `test_the_second_stores_window_keeps_no_old_day` to the end of tests/e2e/publish/test_folder_jobs.py.
