# Sites behind a narrow uplink

The claims described here were replaced by [an index that the site shares](site-cache.md).

## The problem

Hosts 80 ms from the origins, behind an uplink as wide as one host's link, waited 2.1 to 2.9 floors, and over two copies crossed. They
met hosts of any site, and each read whatever no neighbour had *yet*. With one link's worth of uplink, every second copy is time.

We first gave the simulator a site with a shared, queued uplink and TCP's slow start, and `bench.herd` a wire with a delay. The
simulator then gave the release 1.96 to 2.37 floors and 1.7 to 2.0 copies, so it shows the fault.

## Options

| Option | Verdict |
|---|---|
| Leases from an origin | Not built. A site's hosts come to twenty origins, and each lease would cost 80 ms. |
| Elect a few fetchers, who split the list by hash | Not built. It needs liveness, and works only for hosts with the very same list. |
| **Claims, flooded among the site's hosts, with a bound on batches under way** | Chosen. Nobody leads, and it works for lists that only overlap. |

## What each step gained

These are simulated p99 waits in floors, and copies crossing, for one or two seeds with six origins.

| Step | 8 far hosts | 64 far hosts | What showed the next step |
|---|---|---|---|
| The release | 1.96, 1.66 | 2.37, 2.02 | |
| Sites meet apart, and claim batches that are sized by time, as near ones are | 6.1, 1.00 | 3.4, 1.28 | The uplink idled. A batch spent its quarter second in slow start, so it shrank to one chunk. |
| A batch is a share of what is unclaimed, and a claim lasts while its pieces come | 1.60, 1.06 | 1.50 to 1.58, 1.07 to 1.19 | Hosts that began within 20 ms claimed the same runs. Claims sent before a neighbour's download began were lost. The last batches were too small to fill the link. |
| Claim, wait a part of a round trip, and read only what was won; a least size for a batch | 1.35, 1.01 | 1.37 to 1.42, 1.02 | With 1,000 hosts, 1.57 and 1.18: claims lapsed near the end, and hundreds of hosts read the same pieces |
| A lapsed piece is claimed again in the order of ranks; patience grows with the batches under way | 1.36 to 1.39, 1.00 | 1.39, 1.04 to 1.05 | |

Patience mattered most on an uplink a fifth as wide, where the floor is 5: it took 8.7 to 12.5 down to 6.5 to 7.0. Hosts that give up on
busy neighbours after 3 round trips did so while footers were still being passed on, and 64 took 1.66. Six round trips cured that.
Other sizes of batch, 4 or 5 reads at a time, and a longer wait for crossing claims changed less than the seed does.

## On separate machines

Twelve hosts of four cores were 80 ms from four origins, behind a shared 1 Gbit/s, and four more were beside the origins. Each had a
link of 1 Gbit/s and needed 1.11 GB. Links were tunnels with an MTU of 60,000, which shortens slow start. The two programs ran in turn,
and every answer was checked. These are the slowest hosts' waits in floors.

| Run | Far, now | Far, `c472ea5` | Near, now | Near, `c472ea5` |
|---|---|---|---|---|
| No labels | 1.27 | 1.65 | 1.05 | 1.10 |
| No labels | 1.56 | 1.69 | 1.04 | 1.15 |
| With `site` | 1.49 | 1.79 | 1.20 | 1.11 |

The far hosts together took 1.00 to 1.04 copies from the origins. We did not trace why the first run was so much quicker. In the third,
the tunnels' 3 ms made the labelled near hosts count as far, and one of them was slow.

On one machine, `bench.herd --far-hosts 8` gave the release 3.2 floors and us 1.7 to 2.7, with 1.05 copies. That was at a load of 30 to 60,
and the wire was the limit: its round trip rose to 250 ms with no packet dropped, since sixty slow connections send small packets.

## Missed: 1.25 floors

A *lone* far host takes 1.41 in the simulator, with peers or without, so the herd is already ahead of it. Of the herd's 1.36, framing is
0.06, the head check, root, page and footers are 0.17 to 0.19, and the chunks' handshakes and slow start are about 0.06. A full link can
never catch up, so the rest has to come from fewer round trips.

With 20 origins, the first host at each begins at once, and their claims cross for longer than hosts wait.

| Attempt, with 20 origins | 64 hosts | 1,000 hosts |
|---|---|---|
| As shipped | 1.48 to 1.49, 1.15 to 1.19 | 1.56, 1.21 |
| Wait 0.8 round trips for crossing claims | 1.43 to 1.48, 1.03 to 1.06 | |
| At most 32 batches under way | 1.50 to 1.57, 1.12 to 1.20 | |
| The first, and 0.4 round trips between ranks | 1.45 to 1.50, 1.01 to 1.02 | 1.57, 1.14 |

They save copies but hardly time, and the last cost 8 hosts 0.02, so none was kept.

## Also missed

- On a wide uplink, a herd takes 1.32 to 1.34 where peers off takes 1.42. But if every host's uploads are capped too, it takes 2.1 (the
  release took 27), because hosts first wait to see that their neighbours refuse.
- With a fifth of the hosts paused or killed, it takes 1.53. What they had fetched and not passed on must cross again.
- The two layers that time a read from the origins were still there. [One scheduler](one-scheduler.md) replaced them, and changed
  the sizes of batches. A near herd replays exactly as it did before this change.

## Details as of 0.2.0

Origins introduce a far host only to hosts at about the same distance. Those that are three times nearer to each other
than to the origins are one site. Hosts join in only until two dozen batches are under way, and take over a claim whose
chunks have stopped for about a second. A host that is alone, whose fill is small, or that finds the origins much
quicker than its neighbours, reads everything itself. `net/schedule/tuning_list.h` has the numbers.
