# A retried drop took the table that a job had made since

**Found.** An independent tester (a model) killed `drop t --grace 0` after the origin had taken it, let the hourly job make `t`
anew, and ran the command again, as the manual says to. It dropped the new table for good, with exit 0. So did 0.2.0.

**Cause.** A request names the version that it means, but each run of the command looked that up afresh.

**Fix.** The command records the version and the count of undone drops until it has printed its token, and a retry sends those.
If the name has a new table, or the drop was undone, it fails as `retry_undone`. Exit 0 would be a guess: the run may be a new
command, and a script that then publishes would append to rows that it takes for gone. Another `--grace` makes it a new one. `drop`
and `tag` also ignored the publisher's `state_dir`, which the manual says that they use.

**What failed.** A second independent tester (a model) found three faults. At first `--undo` erased the record, and so did a
refused drop with other options, so a retry then took the table after all. And the record lasted 30 days, so one killed drop failed every later run of a nightly job. It
now counts for 20 hours. That is a choice and not a fact: nothing tells a retry from the next run. An hourly job is refused that long,
so the tester's script, whose nights follow at once, still fails.

**Left.** A retry on another machine, or after those hours, is a new command. The request has no id by which an origin could know it.

**Test.** tests/e2e/publish/test_drop_retries.py, and the tester's script.

**Cost.** One durable write and one removal for each drop, not measured.

**Since.** [Receipts](../../retries.md) at the tier have taken the place of the record on the publisher's disk.
