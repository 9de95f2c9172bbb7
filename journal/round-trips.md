# Round trips

**Problem.** A small cold query after an append asked for a head, a root, each level of pages, footers and chunks, one
after another: 6 to 8 round trips. A warm query waited for its head check before it scanned. When the catalog paused,
hosts did nothing until it was back. All figures here are from a machine that was very busy.

## Previews

A host says which version it has, and the head reply brings the root, the newest pages and the newest footers.

- **The blobs have no names.** The host keeps them in memory by the hash of their bytes, and takes one only when the chain
  from the token asks for that hash. So there is no second path of trust, and a footer that no query needs is never stored.
- **The origin does not compare trees.** Each page says when its newest file was written, so one preview for each head,
  filtered by that number, serves hosts at any version. A commit that only removes files is previewed less well.
- **The bound falls with the crowd**: 256 KiB over one plus the number of hosts that came in the last second, and at least
  16 KiB. An origin's 200 far hosts get under 4 MB in all, where a fixed bound would give 52 MB. We did not build a token
  bucket, whose whole burst could go through one far site's uplink.
- **A preview can't make a check late.** It follows the JSON, and the host stops waiting for it after a second. The origin
  waits at most 0.1 s for the first gathering. We considered a second request beside the check, but every warm query
  would pay for it.

A footer of the recommended layout is over the bound, so only [the query's columns](footers-by-column.md#previews) come.
Origins of the last release ignore the request, and the host fetches as before.

In the simulator (`herd_sim --hosts 200 --far-hosts 50 --labelled 1`, 80 ms away, in floors of 8.9 s):

| | Far metadata, p50 | Far wait, p99 | Head checks' p99, far hosts included |
|---|---|---|---|
| Neither | 0.170 | 1.397 | 246 ms |
| Previews | 0.106 | 1.339 | 328 ms |
| Previews, and connected ahead | 0.069 | 1.286 | 164 ms |

These runs still gave near hosts previews in a crowd. With 4,000 near hosts and a short fill (`--row-groups 20`), that took
head checks' p99 from 34 to 12 ms, so the bound holds. But the herd's p99 rose from 1.84 to 1.95 floors of 0.74 s, and three
seeds at 600 hosts agreed (1.87 to 1.95). We had expected a small gain. Our guess is that the steps for the root and the pages
open the links between hosts early; we did not prove it. So a near host now gets no preview once three others have come,
which gave 1.86 at 600 hosts. The run with 4,000 was not repeated.

## Connecting ahead

A host that is 10 ms or more from the origins opens a connection to each, and sends nothing on it. That removes the
handshakes. It does not remove slow start, which only padding could. Nearer hosts don't do it, since 4,000 of them would
hold 4,000 connections to every origin to save under a millisecond.

## Working while the check is out

The check runs beside the query, which starts on the newest version that the host knows. There are three standings:

| Standing | Comes from | The query may |
|---|---|---|
| Assumed | What the host last heard | Scan what is held |
| Announced | An origin's ledger, asked once the check is 0.1 s late | Fetch |
| Vouched | The check | Answer |

We do not fetch on a heartbeat's notice alone, because the reply to a head check is what tells a host that it is in a crowd.
Without that, a herd would go straight to the origins. A guessed root is not stored, since a stored root says what its
number means offline.

A scan asks the daemon every 5 ms whether its guess still stands, so a wrong guess keeps its warm worker. Work that reads no
chunk is killed after a second. Our first version waited for the vouched versions in one step, and so slept through an
announcement that would have let it fetch; the test with a paused catalog found that.

`python -m bench.round_trips`, 80 ms away, one run of each program:

| | Last release | Now | Target |
|---|---|---|---|
| Small and cold after an append, in round trips | 5.4 | 2.3 | 2 |
| The same for a join | 8.6 | 3.5 | 3 |
| Warm, over the longer of the scan and the round trip | 1.83 | 1.10 | 1.10 |
| One host's cold query, longer when the catalog pauses for 1 s | 1886 ms | 99 ms | 200 ms |

The first two are times over the round trip, so they include planning, syncs and the machine's load. The tests show that
nothing but heads and chunks is asked for. A fetch that is shorter than the pause still waits for the catalog.

To take the load out, we ran the same 600 ms away. That gave 2.1, 3.1 for the join, and 2.1 for files of 120 columns and 64
row groups. So the join's extra half at 80 ms is work and not a request. One join in three took 5.1, the first after the
tables became known. Our guess is the handshakes of a second connection, and we did not prove it.

## One loop

Wrong guesses, lost workers, overtaking, pins and origins that are down each had a loop of their own. `reruns.cc` is now
one table. Its limits count for each query, where those for workers used to start afresh with each set of versions.

## The picture in `status`

It parsed the whole footer of each file to learn which chunks are which column's. It now uses the stored excerpt, and widens
that once if other columns are held. For 230,000 chunks, with 4 of 120 columns read, `status` fell from 73 to 23 ms, and from
0.15 to 0.02 processor seconds. At 2.4 million chunks it took 0.32 s, because listing the maps read each
file's row with its excerpt, which is 500 KB once all columns are held. Reading only the maps gave 0.05 s. The first `status`
after a restart still takes 1.4 to 3.1 s, since it loads every file with a slot for each chunk, and so would each one on a host
whose cache can't hold them. We made no attempt at that.

## Details as of 0.2.0

A preview shrinks from 256 KiB as the crowd grows. Then only far hosts get one, of as little as 16 KiB. A host sends an
`unvouched` check when its real one is late, so that it can fetch meanwhile.
