# Going round slow origins

[One scheduler](one-scheduler.md) has since taken over these rules, with trials in place of probes and no `crowded` reads.

## Problem

A host must leave a dead, paused or slow origin in well under a second. But from the host, a slow
origin looks the same as its own slow link, and in a herd each needless request is made 4,000 times.

## Choice

Silence and slowness are treated apart.

- **Silence** starts a second request, and whichever brings bytes first goes on alone. The first is
  not cancelled beforehand, so a lone reply after 4 s is still used. Silence is counted in ticks of
  the read's own loop, so that a stall of the host is not blamed on an origin.
- **Slowness** starts an experiment: the last few chunks are fetched from another copy. If the limit
  is our own link, that can't be three times faster. Duplicating the whole rest of a slow transfer
  is simpler, but halves the speed of exactly those hosts whose link is the limit. We did not build
  it.
- **Commits** are never raced, and uploads only [in a chain's trials](chain.md). Both are rightly silent during a
  sync, so a ping tells paused from busy.

## What failed

These are from `src/net/tier_test.cc`, with mock origins on a busy machine.

| First version | What showed it | Now |
|---|---|---|
| One lost probe meant "our own link" | With two crawling origins the probe went to the other one, and a 20 MB read hit its 30 s deadline | Every copy is compared first. That test's four reads took 1.9 s together. |
| A reply of unknown length was taken to be 16 KB an item | A 20 MB footer from a 200 KB/s origin was never probed, and hit its 40 s deadline | It is taken to be long: 0.7 s |
| A fixed 200 ms of silence | TLS delivers only whole 16 KiB records, so on a 60 KB/s link every origin seems silent, and hedges crowd out the transfer: 24.8 s for a 5 s chunk | Each doubt doubles the patience: 7.3 s |

We expected the last of these to be a livelock, with each origin cutting another short. It was only
waste, and it did not appear at all until the mock origins shared one link.

In a herd, peers fill the link without the `Tier` seeing it, and probes and hedges cost 5 to 10
extra requests a host. A read can therefore be marked `crowded`: it is never probed, and waits six
times as long. Such a read does not leave an origin that is slow but never silent.

That had a cost which only the history checker's records showed. A host with peers never learnt which origins were slow, since its
reads were crowded, or were overtaken by neighbours before a probe. It now compares such a request with the one before it, and asks
an origin last if it was eight times slower. That costs no request.

With 8 hosts, and two of four origins held to 250 KB/s, p90 of small cold queries was 264 ms with peers and 27 without. It is now 29
to 34 ms against 26 to 31, on a busy machine. Probing small crowded reads as well gained nothing more.

## A read that waits behind its sibling

In the standard herd with peers off, the origins are twenty times short. 99 of 128 hosts were refused as `overloaded`, after the origins
had sent 72 copies for 29 answers. We first suspected stalled connections, but no refusal said so. A query makes several reads at
once, and a full origin gives each host one turn. So one read waited behind another of the same host, and gave up after 60 s.

Those 60 s now count from the last item that the origin gave to any of the host's reads. In one run on a busy machine, 18 hosts were then
refused and the median wait was 17.6 floors. The first 11 had got no chunk at all, while earlier hosts held two turns each. The
baseline answered all 128, which is exactly an origin's number of turns. [A later fix](bugs/origins/turns-held-for-long.md) lets such a host take over a turn.

## A connection is suspect, not an origin

After a laptop wakes on another network, every pooled connection is silent and new ones work. Each hedge took another dead
connection from the pool, and a lone origin was never asked twice: two refusals, and 10 s. A read also dropped an origin for good
after one timeout.

Now a hedge takes no connection that has been idle through the silence. When no other origin is left, the silent one is asked again
on a new connection, after two hedge delays. Once a silent connection is overtaken, those that were idle as long are closed. A
timeout counts as any other failure, of which an origin may have two, and is forgotten when another origin delivers.

With the old connections dropped by a firewall, the first answer took 0.4 s with one origin and 0.2 s with three. A fill of 3.2 s that
was cut midway took 3.6 s. The price is one more request to a lone origin that takes over 400 ms to answer.

Questions and reads don't ask the kernel whether the request was acknowledged, which would spare that request: a proxy acknowledges
everything, and the kernel needs over a second to be sure.

Commits, uploads and spare reads can't be raced, and are rightly silent for long. On a dead connection they waited for TCP, about 15
minutes, since their pings passed on other connections; a spare read waited 10 s. So the HTTP client now watches every call that has
no deadline. If two repeats or keep-alive probes go unanswered, it dials again. If that works and the old connection is still silent
half a second later, it closes that one and the idle ones, and the caller goes on as after any closed connection. With all of a
connection's packets dropped, that takes 1.6 s while bytes are unacknowledged, and 3.2 s if the call only awaits its answer.

`TCP_USER_TIMEOUT` would be one line. But it also ends an upload to an origin that is only slow to read, and any call during an outage
that it would have outlasted. A connection that dies behind a proxy that goes on acknowledging is still not found.
