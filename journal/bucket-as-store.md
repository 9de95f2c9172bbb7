# Origins as a cache of the bucket

This is a study on paper. Nothing in it is built, and its prices and limits are AWS's list figures as remembered, not
measured.

## The cost today

A synced table of 40 TB has three copies on the origins: 120 TB, 6 TB on each of 20, beside the 40 TB in the bucket. The
copies are there for promise 6, durability, which the bucket already gives. What hosts need from origins is speed on new
data and an answer to "what is the latest?".

## What an origin would have to keep

| | Size | Where |
|---|---|---|
| Roots, pages and the catalog | Under 1 GB | Three copies, as now |
| Sealed footers | 72 million chunks x 184 bytes = 13 GB | Three copies. They can be remade only by decoding the data again. |
| The last week, which herds read | 168 x 17 GB = 2.9 TB | Three copies for the first day, for bandwidth, and then one: 3.7 TB |
| Older chunks that are in use | Say 5% of the rest, 1.9 TB | One copy |

That is about 6 TB in all, a twentieth of today's. The last line is a guess, and only a trace of real queries can settle it.

## Why the design allows it

Sealing leaves every byte before the footer where it was. So a chunk's range in the sealed file is its range in the
user's object, and one ranged GET fetches it. Its SHA-256 is in the sealed footer, so the bucket need not be trusted:
an overwritten object gives a refusal, never a wrong answer. Hosts would not change at all.

## Why the user's own objects are not enough

- The source's vacuum deletes objects that a kept version still names, and a plain folder's are overwritten. Only bucket
  versioning with a lifecycle longer than our expiry prevents that, and we can't enforce it.
- Files that are [mended](mending.md), sorted, merged or stripped of deleted rows exist in no bucket.

So there are two designs.

| | Point at the source | Write sealed files to a bucket of our own |
|---|---|---|
| Extra storage | None, but for rewritten files | 40 TB, about $11,000 a year |
| Promise 6 | Depends on the owner's vacuum | Holds |
| New stored facts | An address and version id for each file | None: the key is the file's id |
| Rewritten files | Need the other design anyway | The same as any |

The second is simpler and keeps the promises. The first can be added to it as a saving, for buckets that are versioned.

## What would change

1. **Commit.** A file counts as durable once its PUT has been confirmed, in place of three origins' syncs. The publisher also
   sends it to its three origins, without waiting, so that the herd finds it hot. Heads stay in our catalog: not every
   S3 server honours conditional writes.
2. **The blob store** holds whole files today. It would hold chunks with presence, eviction and a budget, which is what a
   host's mirror is. An origin's cache could be that code with the bucket as its source.
3. **Misses.** Placement already ranks origins for each file. Only the first should fetch, once, while others who ask wait, so
   that 4,000 hosts cost one GET. Adjacent chunks go in one range.
4. **Repair and scrubbing** of data go away, since a bad chunk is dropped and fetched again. They stay for metadata.
5. **Collection** deletes objects, after the same grace. It becomes the only thing that can lose data, so the bucket should
   keep deleted versions for a while.
6. **Admission** counts GETs in flight, and a bucket that is down is one more cause of `missing`. Head checks must never
   wait behind it.

## What it would cost in time

The main job reads the newest hour, which is on the origins, so its wait does not change. A cold query on old data reads
2,000 chunks of 556 KB. At 30 to 100 ms to the first byte and 64 GETs at once, the bucket gives 350 MB/s or more, against
the host's 125 MB/s, so it adds about 0.1 s to a floor of 8.9 s. A small cold query suffers most: tens of milliseconds
become over a hundred. The 2,000 GETs cost $0.0008. If a tenth of 50 queries a second missed like that, it would be 10,000 GETs
a second, 5.6 GB/s and $350 a day, so the cache's size is a question of money too. Outside the bucket's region, egress
would cost more than the disks saved, and the present design is the better one.

After the loss of every origin's disk, the tier could serve again as soon as 13 GB of metadata is restored, where today
it needs 40 TB.
