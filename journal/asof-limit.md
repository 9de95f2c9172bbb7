# An ASOF join searches no further than its tolerance

## The problem

An ASOF join's tolerance is taken out of the join before optimization, and tested afterwards. So the search for each key's last
earlier row did not know of it. One new symbol made a join with a tolerance of an hour read the key and time columns of all history.

## Options

| Way | Verdict |
|---|---|
| Find the tolerance again above the optimized join | It may have moved, or become part of a `CASE` |
| Search for the earliest time that passes the tolerance | It would take any form, but needs a proof that the tolerance also falls with the left time |
| **Carry the limit inside the left side's time, and watch its least value** | Chosen. The optimizer keeps its columns alive, and the scan gets one more late condition. |

In the test, a join that fetched 49 chunks fetches at most 6. A limit that can't be computed, as near the year 1677, prunes
nothing and fails nothing. A tolerance that is written with `epoch` or `date_diff`, or as a difference of integers, gives no limit yet.
