# A query was refused behind its own host's long reads

**Found.** An independent tester (a model), on a slow origin with three turns. A short query was refused as `overloaded`
after 60 seconds, while two long queries of the same host had that host's turns.

**Cause.** A host inferred that it was waiting for itself from the chunks that it had lately received. A large chunk on a slow
link takes longer than the patience, and the reads of another host with the same certificate can't be seen at all.

**Fix.** The origin knows, and says so with `Lacuna-Own-Reads` on its refusal. Such a refusal uses up no patience.

**Tests.** `test_a_query_waits_for_as_long_as_reads_of_its_own_certificate_have_the_turns` in
tests/e2e/origin/test_origin_server.py, and `TierTest.OverloadIsWaitedOutWhileTheOriginSaysThatItServesOurCertificate`.

**Cost and limits.** Such a query waits until a turn is free or its `timeout` ends. A reader that stalls loses its turn after 10
seconds, so only reads that move can hold it up. Origins up to 0.2.0 send no such header, and hosts treat them as before.
