# A full etcd left a query of a recent time waiting, and then blamed the origins

**Found.** It was a known issue of 0.3.0.

**Cause.** A time names one version for good, so before answering, an origin records in etcd that no commit will get that
time. A full etcd takes no such write. The origin called that an unavailable catalog, and the host tried others for 5 s.

**What does not work.** The alarm itself settles nothing: a commit that was dated before it can land after it is disarmed.
A full etcd does take deletions, and deleting the settled time fails every commit in flight. But later commits must
still learn the time from somewhere, and the catalog would look as if it had lost something, which stops all queries. Keeping
the time in the ledgers alone would add a round of them to every commit, for a state that an operator must end anyway.

**Fix.** The query is refused at once as `time_not_settled`, with the cause and the steps that clear the alarm. Times before
the table's last commit, and all other queries, are answered.

**Test.** `test_a_full_etcd_holds_up_no_query_of_a_time_before_the_latest_version` in tests/e2e/origin/test_tier_etcd.py.
