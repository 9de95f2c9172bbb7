# One rendezvous for a herd of any size

Leases and the single rendezvous have since been removed: see [herd.md](herd.md).

## The problem

At 3,672 hosts on separate machines the origins sent 13.4 copies of what the herd wanted, against a target of three and
3.5 at 396 hosts. Chunks were ten of those copies.

## The wrong guess

We blamed relief: on saturated processors a host hears no offer for half a second, takes itself for starved, and is
leased pieces again. Two rules were added against that, and nothing counted leases, so the guess stood.

The records had the answer already. The 20 origins had taken 10,389, 7,676, 2,354, 2,300, 1,491 and then under 1,000
requests each. Five of them had been the rendezvous. A host moved down the ranking after 2 s of silence, a one-core origin
facing 3,672 TLS handshakes is silent for that long, and each rendezvous leases two copies of everything. Five times two
is ten.

## Who chooses the rendezvous

| Option | Verdict |
|---|---|
| Hosts wait longer than 2 s | Not built. Any timeout is too short for some fleet, and a paused origin then stalls every query for that long. |
| The second origin sends the host back to the first | Not built. It keeps the handshakes in one place, and strands a host that can't reach the first. |
| Each origin leases a share of the pieces | Not built. A host would have to ask every origin. |
| A host asks the origin that it is connected to, which forwards to the first origin that answers its pings | Chosen. Twenty unhurried processes decide, the rendezvous has at most 16 connections from each, and a lone query saves a handshake. |

The price is one more request inside the tier for most announcements. Forwarding also makes repeats likely: while a paused
rendezvous is being found out, a host asks through a second origin, and both copies then reach the next rendezvous. The
host reads one reply, so the other lease would be fetched by nobody. The rendezvous therefore answers a repeated
announcement from a short memory.

## Then it was relief after all

With one rendezvous, chunks came to under two copies and footers to about eleven. A footer must arrive whole before it is
passed on, so the far end of a large mesh waits several hops with nothing amiss. A host with links now gets no extra
lease of a twice-leased piece until it has starved for one round for each fourfold size of the swarm. Its first wait is
also as long as its last step took. A host with no links is not waiting for hops, and is relieved as before.

| Code | Hosts | Copies | Pieces leased in relief | Origins that leased |
|---|---|---|---|---|
| Hosts choose (`06efbdf`) | 396; 3,672 | 3.5; 13.4 | not counted | 5, by their requests |
| Origins forward (`3a8a45c`) | 396 | 3.2, 3.7 | 61, 73 | 1 |
| | 4,059 | 3.8, 3.9 | 503, 276 | 1 |
| And relief waits for depth (`7d245af`) | 396 | 2.4, 2.7, 2.7 | 3, 7, 2 | 1 |
| | 4,059 | 2.6, 2.3, 2.5 | 0, 1, 1 | 1 |

The rendezvous used 3.6 s of processor time for all of a herd's 23,000 announcements, where it had used 5.4 s for the
10,389 requests that reached it.

The cost of waiting for depth is in a case that we did not measure: if every lessee of a footer dies in a swarm of 4,000,
the first relief comes after about 15 s and not half a second.
