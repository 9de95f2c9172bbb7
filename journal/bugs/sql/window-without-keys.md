# A window without keys went by its neighbour's order

**Found.** An independent tester (a model) saw a forward fill change when `rank() OVER (ORDER BY px)` was added beside it.

**Cause.** The engine let it share the other window's sort, or ran it after that one.

**Fix.** The patch `window-without-keys` runs such windows first, and apart. The manual now says that a window with keys
changes the order of rows.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py.

**Cost.** `sum(x) OVER ()` beside a sorted window takes a pass of its own.
