# A join with a pin waited twice, and a pin did not learn of later tags

**Found.** An independent tester (a model), with silent origins.

**Cause.** The 5 seconds in which a query asks whether its pin's name is a tag did not count towards its head check, so
a join with a latest table was refused after 10. And a pin noted its versions' tags only at the fetch, so a later one was
unknown offline after a restart.

**Fix.** That silence counts. A host with pins lists the tags as it starts and every five minutes.

**Tests.** The last two in tests/e2e/host/test_pin_fallbacks.py.

**What the fix broke.** It first saved all pins once for each pair of pin and tag, and a second tester's idle host wrote
4 GB. Now one pin keeps each tag, and gets all of its tags in one write.
