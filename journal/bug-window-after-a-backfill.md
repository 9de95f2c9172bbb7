# A window without times kept its old day

**Found.** An independent tester (a model). Each of these removals exited with 0 and kept the day, as the folder still had it:
`store=1/day=30/` after one commit had brought it with `day=1/`, `store=2/day=1/` if the stores published in commits of their
own, and `mon/` once it had been corrected beside a new day, or on a night with no new file.

**Cause.** [Too much](bug-window-with-wrapping-numbers.md) counted as proof that a folder is not the oldest: any lower number in
the same outer folders, any lower outer number from an earlier commit, and a job's one replacement of it.

**Fix.** Each proof is narrower, so the change only adds refusals.

- Across a gap, a lower number does not count if a new file falls into the gap. With no new number in those outer folders, it
  does not count within the table's first commit.
- A lower outer number counts only if the next number then began again, as from `month=1/day=31/` to `month=2/day=1/`, or if no
  other outer folder has that number. Without the second, a tester's nightly overwrite of `day=5/run=17/` was refused at every run.
- The first folder of a table without times is treated as one with the earliest time is.

**What failed.** We ruled out a return to the earlier rule, which took the first varying folder for the clock: it refuses
every overwrite in the first store. A store that is loaded after another's later days, and a weekday that is not first in the
table, [stay open](bug-open-in-folder-jobs.md).

**Cost.** These overwrites of an unchanged folder must name its files once: the first folder without a number, and one after
a gap in the first commit, if no new number lies in its outer folders. A plain publish of the folder makes the table ask again.

**Test.** From `test_a_weekday_without_times_that_was_corrected_beside_a_new_day_leaves` to the end of
tests/e2e/test_folder_jobs.py.
