# A full etcd refuses a query of a recent time

**Found.** Independent testers (models) noted it. It neither loses data nor answers wrongly.

**What is fixed.** Settling a time is a write. But a table's times always rise, so a time before its latest version needs none,
and is now answered once that version is confirmed. The test is in tests/e2e/origin/test_tier_etcd.py.

**Why the rest is refused.** A commit that is on its way to etcd, or one under a slow clock, may land once there is room and change
the answer for a later time. Only a write to etcd can fail such a commit. A full etcd still takes deletions, so commits could
depend on a key that a reader deletes, with the time kept in the ledgers. We worked that through, and did not build it:

- The only key that the commits of every release depend on is the settled time. With that deleted the catalog lacks something, so
  origins of 0.2.0 would refuse all latest queries, and once there is room the tier would wait for every origin. A query could
  then stop the tier.
- Putting the key back must come after hearing the ledgers, yet must also stop readers from settling more in them. In between, a
  commit that was delayed could land with a time that has been answered. That needs a second key, which 0.2.0 does not heed.
- A promise from each origin to date nothing earlier does not cover a commit that a dead process has left in etcd's queue.

Each trades a refusal for a rare wrong answer or a stop. `SHOW TABLES` at a time that is not yet settled is refused for the same
reason, since such a commit may create a table.

The origin called that an unavailable catalog, so the host tried the others for 5 s and then blamed the origins. It is now
refused at once as `time_not_settled`, with the cause and the steps that clear the alarm.

**Test.** `test_a_full_etcd_holds_up_no_query_of_a_time_before_the_latest_version` in tests/e2e/origin/test_tier_etcd.py.
