# Settling a time went by the clocks alone

**Found** by an independent tester (a model). One query, while all clocks were 30 days ahead, had every later commit
dated 30 days ahead. And with two of four origins down, a time before a table's last commit was refused.

**Cause.** A query settled all the time up to the tier's present. A later version stood in for that write only while
etcd was full.

**Fix.** It settles up to the present less any step forward that the origins noted in the last week, or a second past
the time that it names if that is later. We first capped it at that second always, but then a quiet table's past needed
the other origins for each new time, and an existing test failed. Later versions stand in whenever the write can't be
made.

**Cost.** For a week after a step forward, more queries of a time take a write.

**Left.** A commit that is made while most clocks are wrong, or a query that itself names the wrong present, still moves
later dates. Times must rise, and nothing tells such a step from a correction.

**Tests.** `test_a_query_while_all_clocks_are_ahead_misdates_no_later_commit` and
`test_a_time_before_the_last_commit_is_answered_with_half_of_the_origins_down`.
