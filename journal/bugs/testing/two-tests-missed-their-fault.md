# Two tests did not always stage their fault

**Found.** A full CI run on a machine with three times as much work as cores. Both waited in vain for `cluster status`.

| Test | Cause | Fix |
|---|---|---|
| `test_a_bad_record_in_one_ledger_fails_no_query_and_no_other_tables_repair` | It damages a record that must have left SQLite's cache of 2 MB. Its other records had 1.6 MB before the pages' slack, so by our reckoning they only just overflowed it. The origin was never shown the damage. | It writes half as many again. |
| `test_an_origin_that_stalls_or_scrubs_too_slowly_is_named` | Its pauses began just after a restart. The logs show that no other origin ever completed a ping, as one now needed a handshake. So the origin was rightly down, and not slow. | The pauses begin once the others have reached it. |

No assertion or limit changed.

Two more failed under the sanitizers, each in a publish that came too early. They now wait first, with the same assertions.

- `test_states_too_large_for_one_reply_are_read_in_pages` took a head as proof that the origins had read 5 MB of states. Since
  [the ledgers stand in for a slow etcd](../origins/lossy-leader.md), it is none.
- `test_a_verdict_discards_no_commit_that_it_did_not_hear_of` published within a second of restarting all three holders of a
  page, before the committing origin's next ping. That refusal was the product's. It is [fixed](../origins/origins-just-back.md), and the wait is gone.
