# A pin turned a hole into no rows

**Found by** an independent tester (a model). A job fetched into one pin on two days. Offline, a query of day 2 that used
another column gave a count of 0. With 24 versions in the pin, a refusal took minutes.

**Cause.** A query that lacked a chunk ran again on each older version of the pin. One without day 2 needed no chunk, and
so always passed. Each other run waited for the network again.

**Fix.** The fallback is deleted. A name stands for the pin's newest versions that go together, and the refusal gives
the older token. Barring only versions that need no chunk would not do: one with half of day 2 gives half of the count.

**Cost.** Columns that only an earlier fetch read need that version's token when offline.

**Test.** `tests/e2e/host/test_pin_fallbacks.py`.
