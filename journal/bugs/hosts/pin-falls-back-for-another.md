# Another table's trouble moved a pin to an older version

**Found.** An independent tester (a model). The origins with one table's file were down for 3 seconds, and a join read the
other table at its pin's older version, though the newer was wholly held.

**Cause.** Any fetch that failed moved every pin of the query to its next choice, before the wait for origins that are
down. The run after that wait kept the older choice.

**Fix.** A run notes the tables of which it lacked something, and only their pins move. Origins that are down while
others answer are waited for first.

**Tests.** The first two in tests/e2e/host/test_pin_fallbacks.py.

**Cost.** While the holders of a pin's newest version stay down, the older one comes after 15 seconds. A query that meets
damage while offline is refused, and only the next falls back.
