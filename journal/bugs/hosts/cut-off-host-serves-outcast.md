# A host with peers and no origin went on serving a revoked host

**Found.** Our own notes admitted it.

**Cause.** Hosts [heard of revocations](../../revocation.md) only from origins.

**Fix.** Linked hosts compare their lists when a link opens and when either learns more. That can't reach a host whose only
link is the outcast's, so one that has heard no origin for 30 s also opens no new stream to a peer. Hosts meet only through
origins, so such a host has few honest callers. An origin that says it is overloaded counts as heard.

A host of 0.2.0 shuns a peer that sends it an unknown type of message, and its greeting has no room for more. So the exchange
begins with a known message for a stream that is never opened, which 0.2.0 ignores.

**Tests.** `test_a_host_with_no_origin_hears_of_a_revocation_from_another` and
`test_a_host_that_hears_no_origin_for_long_serves_no_peer` in tests/e2e/fill/test_peers.py.

**Cost and limits.** In an outage of all origins, hosts stop starting transfers to each other after 30 s. A host serves for
that long after it starts. An idle host's peer thread wakes each second, where it woke every ten.
