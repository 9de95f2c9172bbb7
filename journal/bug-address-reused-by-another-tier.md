# A retired origin's address, reused by another tier, took publishes and queries

**Found.** An independent tester (a model). The machine became a lone origin under the same authority, while the first
tier's clients still listed it. A quarter of their publishes went there.

**Cause.** Clients believe any of their configured origins that has an origin's certificate.

**Fix.** They send their list with each request that any origin may answer. An origin that finds itself there, among
addresses that were mostly never in its tier, refuses, and the client asks another. A tier's id would be a firmer fact,
but publishers keep no state and no config has one. Asking several origins first would cost each command a round trip,
and a timeout for each dead address.

**Test.** `test_an_address_that_has_gone_to_another_tier_takes_no_publish_or_query` in tests/e2e/test_tier_repair.py.

**Cost and limits.** A header of some 20 bytes for each origin. It can't tell with fewer than three origins in the list,
or where the list spells them otherwise than the tier does. Clients that already list the tier into which a lone origin
is to grow are refused by it until it has.

**What the fix broke.** Hosts first sent the origins that they remembered as well. A second independent tester (a model)
showed that a host which lists origins by name was then refused by all of them after a retirement, and one whose tier was
restored onto fewer machines even after its config was corrected. Only the configured list is sent now:
`test_origins_that_a_host_only_remembers_do_not_say_which_tier_it_means`.
