# Columns whose filters are proven

**Problem.** A day's VWAP filters on time, and the bounds prove that filter for every row group, so no scan decodes the
column. The answer still waited for it, and it is the largest: 105 MB where 39 would do. It was fetched so that a host which
has answered for a day can answer for any hour of it offline.

| Option | Verdict |
|---|---|
| Never fetching it | Narrower queries would be refused offline, which users rely on |
| Last in the same fill | A fill is held whole or not at all, so the answer's own chunks would not be held until it came |
| **A fill of its own, after the answer** | Chosen. It is fetched ahead, so it gives way to queries, and evicts only what is spare. |

The engine offers the daemon the whole list of chunks. If any is lacking, the scan's fill leaves out the proven columns, and
what is still lacking at the answer goes into a *backlog*. That file is synced before the answer leaves, so a kill loses nothing.

- **With nothing lacking, nothing is left out.** Otherwise the column would never count as used, and would be evicted first.
- **The threshold of 1 MB counts held chunks too.** We first thought of counting only what is lacking. But then a query whose
  later fill had been cut short at 0.5 MB would need those chunks, and be refused offline after it had been answered.
- **The follower is told of the whole list**, or it would stop fetching the time column ahead.
- **The fetch limit bounds both fills.** If the second would pass it, the query is answered and that fill is not made. Nor is
  it for a scan that is larger than the budget.
- The later fill waits for origins that are down or overloaded. It gives up on anything else, such as a lack of room.

A cold VWAP over 24 hours of 400,000 rows now waits for 37.2 MB, and the host ends up holding 107.8, all of which it used to
wait for. The target was 39. We counted bytes, and did not time it or run a herd of later fills.
