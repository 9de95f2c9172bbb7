# Repair when an origin is up, but can't do its share

[A later entry](repair-pipeline.md) has how the copies are fetched today, and how fast.

## The problem

[Repair is a pull](placement.md): each origin works out what it should hold, and fetches it. The rule knew two kinds of
origin, up and lost, and two kinds of blob, needed by a version or not. Four things fell between those.

| Case | At c472ea5 |
|---|---|
| Three of six origins retire, one at a time, while 80 files are staged | Each says "retired" while it holds staged files, and the commit fails |
| One of six origins is full, and another is lost | A quarter of the files stay at two copies, since the full origin is their owner or stand-in |
| An origin that has lost its disk is started again | It stops being lost, so the 19 stand-ins stop, and it fetches 6 TB alone at 100 MB/s: 17 hours, not one |
| The scrub, at 20 MB/s, over 6 TB | 83 hours for a daily pass |

The hours are arithmetic, for 40 TB in three copies on 20 origins.

## Who covers for whom

| Option | Verdict |
|---|---|
| Treat a full or empty origin as lost | A full origin still has most of its copies. The others would copy all of them again, and fill up in turn. |
| Take it out of the ranking, in the roster | Every change of state needs a majority and moves a twentieth of the table. |
| Let the empty origin fetch faster | Its one link bounds it at 80 minutes, with nothing left for hosts. |
| Skip any origin that lacks the blob and has a backlog | After a loss every origin has a backlog. Each would skip all above it, and fetch everything. |
| **Skip a full origin for what it lacks, and help only owners** | Chosen |

Only the last was built. A ping now tells whether an origin is *full* (no room, or its last fetch could not be stored).
One that has been down or short of copies for `repair_after` is *behind*. An origin first assumes that all such lack
everything. For the blobs that might then fall to it, and for those that it lacks, it asks the others what they hold. A
healthy tier asks nothing.

- It *stands in* for a lost origin, or for a full one that lacks the blob.
- It *helps* an owner that is behind, but only while the tier has fewer than three copies. Without that condition, adding
  or retiring an origin would copy everything twice.
- It fetches the blobs with the fewest copies first. Those with none come last: a file that is damaged everywhere costs
  three whole downloads at each try.
- It drops a copy once three origins that rank above it hold one. The rule used to be "all three owners", which a full
  or dead owner blocked for good, and with it any retirement.

| Measured on one busy machine, one run each | Now |
|---|---|
| 200 files on six origins, one full and one lost | All have three copies, from 113 with two |
| 12 origins, one's disk lost, `repair_after` 2 s, 200 KB/s: time at two copies if it stays down | 5.5 s |
| The same if it is started empty | 5.0 s |

## Staged files

A lease was known only to the origin that took the upload.

| Option | Verdict |
|---|---|
| A retiring origin waits for its stages to end | Up to seven days, and nothing is repaired after a loss |
| Holders push, with the commit's own call | That call renews the receiver's lease. Origins would keep an abandoned stage alive for each other for ever. It is not throttled either. |
| Stages in the catalog | A write to etcd for each upload |
| **Each survey asks the others for their open stages** | Chosen |

An origin adopts the leases that it hears of, with the time that is left counted from before it asked, so a copy of a
lease never outlives its source. Staged blobs then go through the same duties as any other. An origin reports only blobs
that it holds, or a claim for an upload that never came would count as missing. The cost is one request between each pair
of origins for each survey, and now and then a second transfer of a file whose upload is still on its way.

Origins have since come to ask [only when duties change](upkeep-by-differences.md#staged-blobs).

A long import keeps the roster that it began with, and would go on uploading to an origin that has said "retired". So an
origin that is not active refuses uploads. It checks after the file is stored, so that whatever it has acknowledged was
there for its survey to see.

An origin of c472ea5 neither reports nor fetches staged files. A newer one that retires beside it stays "retiring" until
the commit, which is safe.

## The scrub

A higher fixed rate would be wrong at the next size. Before each file, the rate is now what it takes to end at four fifths
of the interval, and at least 20 MB/s. That is 87 MB/s for 6 TB. `scrub_rate` still sets a fixed rate, and the origin warns if
that can't finish in time.
