# With a short timeout, a pin was never answered while the origins were silent

**Found.** An independent tester (a model). Every query with a timeout under 5 seconds was `timed_out`. 0.2.0 answered.

**Cause.** A query of a pin or a number waits 5 seconds for the origins, and only one that had waited them out told the
host that it was offline.

**Fix.** A query that gives up sooner leaves a question running, and 5 seconds of silence to that one count. Adding up
the queries' own waits would have taken an origin that needs 4 seconds for a silent one.

**Test.** `test_queries_that_time_out_sooner_also_learn_that_the_origins_are_silent` in tests/e2e/host/test_names_and_pins.py.

**Cost.** Queries that time out during those first seconds still fail.
