# A retired origin's address, reused by another tier, took publishes and queries

**Found.** An independent tester (a model). The machine became a lone origin under the same authority, while the first
tier's clients still listed it. A quarter of their publishes went there.

**Cause.** Clients believe any of their configured origins that has an origin's certificate.

**Fix.** They send their list with each request that any origin may answer. An origin that finds itself there, among
addresses that were mostly never in its tier, refuses, and the client asks another. A tier's id would be a firmer fact,
but publishers keep no state and no config has one. Asking several origins first would cost each command a round trip,
and a timeout for each dead address.

**Test.** `test_an_address_that_has_gone_to_another_tier_takes_no_publish_or_query` in tests/e2e/origin/test_tier_repair.py.

**Cost.** A header of some 20 bytes for each origin. Clients that already list the tier into which a lone origin is to
grow are refused by it until it has.

**What the fix broke.** Hosts first sent the origins that they remembered as well. A second independent tester (a model)
showed that a host which lists origins by name was then refused by all of them after a retirement, and one whose tier was
restored onto fewer machines even after its config was corrected. Only the configured list is sent now:
`test_origins_that_a_host_only_remembers_do_not_say_which_tier_it_means`.

**Short lists, and other spellings.** That rule can't tell with two origins in the list, or with names where the tier has
numbers. Now an origin also turns away a client that names any address which it does not know. The client then asks all of
its origins who they are, and takes the tier that knows most of them, in that tier's own spelling. A tier still knows an
address that has left it, so one of its origins outvotes the newcomer. Two tiers that don't know each other are refused,
and a process that has been served does not change tiers lightly. The tests follow the
first in tests/e2e/origin/test_tier_repair.py.

A config in the tier's spelling pays one more header. Another pays two round trips as each process starts, and up to 2
seconds if one of its origins is silent.

A third independent tester (a model) broke this twice. Two addresses that had gone to one other tier made a majority, and
ended the vote before the client's own origin had answered. Now only a tier that knows every address ends it, or can win
over a process that has been served. And a host whose listed origins were all down could not learn the spelling, so it now
asks those that it remembers. A host that lists one origin and remembers others names its tier too, since a remembered
address may have gone. A fourth tester (a model) showed that it did not until its first restart, so a client with one listed
origin now names the members as soon as it has learnt of them:
`test_a_member_that_a_host_with_one_listed_origin_has_learnt_of_may_change_tiers`.

That stopped running hosts after a restore onto a new tier, if their configs still listed a machine that had been replaced
before. The test of the operator's recipes showed it. A tier that has just the members which a process last knew now counts
as its own.

**When none of the others answers.** A new process then believed the newcomer. It sees exactly what it sees of a lone
origin whose config lists one dead address more, which 0.3.0 served. We weighed three ways out:

| Way | Fault |
|---|---|
| A tier's id in each config | No config that exists has one, and a machine that keeps its config would carry it along |
| A majority of the list | It still believes two addresses of three that have gone to one tier |
| **The tier must know every listed origin that is silent** | Chosen. It also refuses the lone origin's client, with a message that names both addresses. |

That alone would stop a client which lists origins by name whenever one is down, so names are compared by what they
resolve to. This also ends the vote at the first answer, and such a client no longer waits 2 seconds for a silent origin.
A silent address behind a proxy is still a stranger, and a new process is refused until it answers.
`test_an_address_that_has_gone_to_another_tier_is_not_believed_while_the_others_are_down` shows both spellings.

A config that lists only the address that has gone can't be told from one that means the new tier. Take two publishers with
the same config and certificate, of which one was set up before the address moved and one after. They keep no state, so they
send the same bytes and get the same replies, and the second must be served. Only a fact in the config could part them. A
second address is such a fact, and so is an authority for each tier. The case is an expected failure in
tests/e2e/origin/test_open_tier.py.
