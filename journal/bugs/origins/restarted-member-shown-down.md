# A member of etcd that had restarted was shown as down

**Found.** CI: `test_a_cluster_from_the_archive_through_each_recipe` failed once. `cluster status` showed three members up, and
at once afterwards called the one that had just restarted down. Its logs were gone, so the cause is from reading the code.

**Cause.** Each origin asks each member once a second, on a link that it keeps. After a quick restart, the next round met the dead
link and reported the running member as down for a second.

**Fix.** If a kept link fails before its deadline, the same round tries a new one.

**Cost.** One more refused connection when a member has really gone. Not timed.

**Test.** `test_a_member_that_has_restarted_is_not_shown_as_down`, in tests/e2e/origin/test_sick_machines.py. The test that found it is unchanged.
