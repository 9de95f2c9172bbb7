# Subscriptions missed rows, repeated them or ended

**Found.** An independent tester (a model), before subscriptions were released.

| What showed | Cause | Fix |
|---|---|---|
| A host died during a large update. Python raised, and then went on after it: 1 of 6,000,001 rows arrived. | The token moved once the first 32 MB had come | New rows are read whole before it moves |
| After a view gained a table, every update repeated all of that table, and its commits gave none | The tables were fixed at the start, but each update bound the SQL again | Such an update fails, and says to subscribe again |
| A join with the user's own Arrow stream was always empty | Opening the subscription used the stream up | It is read once and kept |
| `--at tick@1` for `ticks` gave the latest, in a subscription or beside `:start` | Names were checked only if a latest version was released | They are checked in both cases |
| An outage between a correction's two answers ended `lacuna subscribe` in the middle of a line | It tried again only if nothing of the update was printed | It tries each answer that has not begun |
| With 64 others waiting, a running `lacuna subscribe` ended as `host_busy` | It lost its place between two calls | It waits for one |

**Cost.** In Python, an update of new rows at first had to fit in memory, so a subscriber that had been away too long could never go on. One of over 1 GiB
now goes through a temporary file, which is mapped (`test_a_large_update_of_new_rows_lies_in_a_file`).

**Tests.** tests/e2e/host/test_subscriptions_miss_nothing.py has all but the last, which takes a race for the places.

**Limits.** For these, only the manual changed.

- Answers that are held back kept their workers. With 80 of them, a query of a named version queued for 2.3 s. [That was mended later](../hosts/held-answers-kept-their-workers.md).
- `rows_since` and `changes_since` read the same rows again in every update of new rows.
- An ASOF join is proven unchanged only if its right side has a filter of its own.
- A sum of floats that is proven across a merge keeps the earlier row groups' rounding.

**What held.** Of about 3,800 checked answers beside commits, 367 of them by proof, none was wrong and no version went back.
