# Commands waited for origins that the tier knew to be sick

**Found.** An independent tester (a model). With five of nine origins at a silent site, every command waited 5 s at its start. Beside
a site that lost half its packets, `lacuna lost` was slow.

**Cause.** Both waited for more answers than they needed. A command compared revocations with most of seven origins that it drew at
random, well or not. The census behind `lost` waited for every origin that was up, though one copy of a blob settles it.

**Fix.** A command asks the well origins first, and waits for most of those, but always for two. The census ends once each blob has
been found somewhere.

**Cost and limits.** A revoked origin that calls the others unwell can lower a command's wait to two answers, one of them its own. A
blob that really is lost still makes the census wait for all.

**Test.** tests/e2e/origin/test_going_round_sick_origins.py
