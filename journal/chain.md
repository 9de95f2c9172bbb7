# Sending each byte once

## Problem

A publisher sent every file to three origins itself. An hour of 11.5 GB took 81 to 97 s on separate machines, nearly all
of it on the publisher's link. One origin of six at 40 Mbit/s made a publish 14 times as long, with no word of why, since
it still answered pings. And 50 publishers at once took 13 to 27 s, because each commit made all the others draft and
upload their pages again.

## The chain

These were reasoned through, and the last was built.

| Option | Trouble |
|---|---|
| Upload one copy, and let the commit fetch the others, as it can already | Nothing overlaps: the copies start when the last file has arrived, one file after another |
| Push along a pipeline, as HDFS does | The slowest origin holds up all before it, and the publisher can't see which it is. One origin vouches for the others' disks, and for the publisher's grant. An origin of c472ea5 would drop the rest of the chain without a word. |
| Two origins both copy from the first | With one large file, the first one's link carries it twice |
| **The publisher asks each origin to pull from the one before** | One more request for each copy |

The publisher sends the file to the first owner with the same `PUT` as before, and at once asks the second to copy from
the first, and the third from the second. A source serves the bytes from its own unfinished upload, through the page
cache. So nothing is buffered, and a slow origin holds up only those after it.

The promise did not have to change. Each origin checks every byte and syncs it as it always has, under the publisher's
own stage and grant, and answers the publisher itself. The commit still counts the copies on its own. Bytes that are
passed on are neither checked nor durable, and nobody relies on their being so.

A copy that fails through its source is tried again from an origin that has finished, and then sent by the publisher.
That one rule covers damage on the way, two origins that can't reach each other, and a source of c472ea5, which serves
only finished files. An origin of c472ea5 that is asked to copy knows no such call, and is sent the file. Files under 16
KiB, and pages, go straight to all three.

## Slow origins

From the publisher, a slow origin looks like its own slow link, as it does [for reads](slow-origins.md). So a low rate
only starts a trial: the next in rank takes the same bytes from the same source for 0.2 to 0.6 s. It gets the seat if it
is three times as fast and would end sooner. The loser is passed over for 20 s, and longer each time, by all of the
command's files. An origin that holds its own is left alone for 5 s, and longer each time.

Progress is what the origin says it has written. Bytes sent would not do, since the sockets' buffers take a second's
worth at 40 Mbit/s, and the origin after a slow one would get the blame. Our first rule called an origin late if it
lacked anything that its source had had a quarter of a second before. But an origin keeps up to 1 MiB unwritten until
more comes, so a pause of the publisher would have got a healthy one replaced. The rule now allows for that.

Healthy origins still lost trials. With eight files on one full link, BBR gave the streams from 1.2 to 63 MB/s each, and
a new stream, which starts fast, beat a starved one by ten to one. Every one of 13 publishes named one to three of six
origins as slow, and sent their files again. We had also taken the link's speed to be one stream's rate times their
number, which a lucky stream made four times too high. The link's rate is now counted from the bytes sent, and the
publisher tries no stand-in while its link is at least half full, since a slow stream costs nothing until then. Copies
between origins are judged as before, and they soon find an origin that is really slow.

| `bench.uploading`'s files, on stores in memory, at a load of 60 | Copies sent | Plain copies of time | Origins named |
|---|---|---|---|
| Before, eight runs | 1.08 to 1.26 | 1.14 to 1.87 | 1 to 3 |
| After, six runs | 1.05 | 1.08 to 1.15 | None |
| After, with one origin at 40 Mbit/s, four runs | 1.05 | 1.08 to 1.16 | That one |

The last 0.05 is packets' headers.

A silent origin cost each publish a timeout of 2 s, and another whenever its suspicion ran out. The other origins know
of it, so the membership now says so, and it is tried last. A publish of 1.5 to 1.9 s took 2.9 to 3.6 s with one of five
origins paused, and then 1.6 to 2.5 s. At first one missed ping was enough, but an origin that had just restarted then
lost its copies to stand-ins. So it takes 30 s of silence.

Not noticed: an origin that takes bytes fast and syncs slowly, one that is slow only in sending, and any origin while
the files are under 512 KiB. A dead or paused one is still found by pings.

## Sending while decoding

With a thread for each file, all the files of an hour were ready together and late. A file now gets a thread for each 8
MiB, up to half of `--jobs`, and waits for them in order. It gives them back before it is sent.

## Publishers at once

| Option | Trouble |
|---|---|
| A longer back-off | The head idles, and the slowest still loses many times |
| A lock in etcd for every commit | Two more catalog writes for the commits that meet nobody, which is nearly all |
| The origin rebases an append itself, many at a time | The only one that beats one commit after another. But drafting needs the publisher's rules for names, duplicates and schemas, and each version needs its own root. Not built. |
| **Those who have lost a race queue at one origin** | Chosen. Commits still go one at a time. |

The queue is in memory, and only advice: the compare-and-set decides as before. The next turn starts when that origin
sees the head move, so it overlaps the last commit's confirmation. A publisher that dies in its turn costs 2 s. Where the
origin is of c472ea5, publishers back off as they did.

## Measurements

`bench/uploading.py`, with six origins and every link at 1 Gbit/s, on 0.61 GB in eight files and 8 jobs. The machine was
very busy, with a load of 60 to 110 on 32 cores, and each figure is one run.

| | c472ea5 | The chain | With files prepared in order |
|---|---|---|---|
| Copies sent, with packets' headers | 3.14 | 1.06 | 1.07 |
| Time, in plain copies over that link | 3.10 | 1.30 | 1.14 |
| Time with one origin at 40 Mbit/s, over the usual | 3.07 (49 s) | 0.94 (6.5 s) | 1.07 (6.3 s) |
| The slowest of 50 publishers | 14.6 s | 15.4 s | 12.3 s |

With every link at 100 Mbit/s, where each upload looks slow at first, the publisher sent 1.07 copies in 1.16 times a
plain one. So futile trials cost little.

On uncapped loopback, with only what is sent to one origin's port held to 40 Mbit/s, 0.37 GB took 0.99 and 1.07 times
the usual. It took 2.0 times in a run beside other benchmarks. Claims and pages still go to a slow origin.

Two things are still at or over their targets.

- **An hour in one file** took 1.57 plain copies (0.46 GB), and later 1.24 and 3.2 in two runs at a load of 60. Its owners
  follow from its digest, which is known only once it is decoded and sealed, so nothing overlaps that, or the origins'
  check at the end. Sealing has since become [a little cheaper](re-encoding.md#the-publishers-time). An upload that starts
  before the digest is known was not built.
- **The slowest of 50** should take 3 s. It took 2.7 to 3.8 s on a quiet machine, and 2.6, 2.6 and 4.3 s on a busy one.
  Each loses one race, and then commits follow each other about 40 ms apart, after 0.4 s for the programs to start. With
  the stores in memory it was the same, so the cause is not the syncs but a turn's round trips, each of which waits for
  a core. To do much better, the origin must rebase.

## On separate machines

Four files of 0.91 GB from `bench/fleet/market_files.py`, an 8-core publisher and six origins, before the
[cuts in its processor time](re-encoding.md#the-publishers-time). Each is one run.

| | Seconds to the commit | |
|---|---|---|
| c472ea5, on origins of 2 cores | 30.1 | Twelve streams |
| The chain, on origins of 2 cores | 25.9 | |
| On origins of 8 cores | 20.3 | The publisher had sent all by 12 s, and then waited for the copies |
| The same with `--keep-encoding` | 20.8 | A flat 50 MB/s a file |

That is 0.67 of the release's time, against a target of 0.4. We first blamed the processors, but they were busy for 6 s of
the 20. We then suspected stop-and-wait, but on one machine, with the same 3 ms and packets of 60,000 bytes, a file passed
all three links at 370 MB/s. The cause is the tunnel between those machines. On three pairs of them, one plain TCP stream
gave 54 to 68 MB/s, and a file's chain 55 to 59, with its windows open and the origins 75% idle. So a chain goes as fast
as one plain stream, and four files give only four of those.

Four streams between one pair gave 94 to 133 MB/s. So several streams for each link would about halve the time there, and
are the next thing to build. Until then, an hour in more files has more streams.

## Tests

`test_uploads_are_passed_on.py` puts a gate before each origin, and kills, pauses, slows, fills or damages each of the three links in
mid-file. The power-cut simulator passes a file through three stores, which finish in any order while their source is
not durable, gives up or is damaged. The history checker slows a publisher's link, follows its file from origin to origin
by their sockets' counts, and strikes the first, second or third. In two minutes with `LACUNA_SCALE=8` it made 2, 3
and 6 such faults, and broke no rule. By hand, both releases' publishers were run against four origins as those were
upgraded one by one.
