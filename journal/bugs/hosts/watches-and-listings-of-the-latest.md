# A watch refused slow queries, and listings bound nothing

**Found by** an independent tester (a model), and by our own notes. Once a watch's token counted as an answer, one idle
`lacuna watch` got a query of 7 s refused as `overtaken`. `schema`, `files` and `tables` showed a latest version and raised no floor.

**Cause.** A slow query holds newer answers back for only a second, and the watch kept to that.

**Fix.** A watch that has a token waits for each query that is running again, for up to a minute. Three things can't all hold: no
answer is older than a token, tokens are prompt, and a query of any length is answered. We keep the first. Waiting for first runs
too would delay tokens on every busy host, and waiting without limit would let one query stall a pipeline in silence. So a query of
over a minute can still be refused, and is told to use `--at :start`.

Listings raise the floor as subscriptions do, so they overtake no running query. `tables` marks a table that has gone back, and
lists the rest. `log` still binds nothing, since it is how a user learns why the floor refuses.

A second tester (a model) found `tables` refused on a full disk. A listing now goes on there, and raises no floor.

**Cost.** `tables` makes one more head check and one save of the floor for each 256 tables, and stores their roots.

**Test.** `tests/e2e/host/test_ways_to_the_latest.py`.
