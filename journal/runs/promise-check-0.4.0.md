# An independent check of the promises, for 0.4.0

Someone who wrote none of the product listed its promises, recorded real clients while nodes failed under load, and judged the
record with a checker of their own. They also ran the [history checker](../../docs/history-checker.md) with new seeds.

No answer had wrong rows, and no confirmed commit was lost. Two bugs of the product and three of the history checker were
found and fixed. Six of the history checker's 14 runs failed, among them all five with a bucket. In four of those, queries were
refused or kept waiting, for causes that are not established.

Both checks were repeated after the last fixes, on `ad7e00b6`.

The machine had 32 cores and a load of 17 to 260, so the times below say nothing of speed.

## The promises, and how each was judged

Numbers are those of [the promises](../../docs/promises.md).

| Promise | Rule |
|---|---|
| 1. An answer equals its version | Its count and a checksum of its rows equal a model's, made only from what publishers sent and were told |
| 2. Held chunks survive a crash | `verify` finds no damage after a kill or a power cut |
| 3. A host never goes back | By the order of its answers, and by release numbers |
| 4. No latest answer without an origin | None on a host or a site that is cut off, and a refusal within 7 s |
| 5. No fill is partly applied | Only through 1 and 2. The history checker counts chunks. |
| 6. A confirmed commit survives, and is seen | Each latest answer has all that was confirmed before it. A number has one token. At the end a site is stopped for good, and a new host reads the latest, every tag and 12 other versions of each table. |
| 7. Damage and lying peers cost only a fetch | Left to the history checker |
| 8. What was read stays held | A repeat with a fetch limit of 0 is answered |
| 9. All of a commit or none | Queries and subscriptions over three tables, against every joint commit |
| 10. Peers don't slow a query much | Left to the history checker |
| Three sites go on without one | A refusal on a host outside the fault is a failure. So is a command that takes 150 s. |
| A commit is applied once, or not at all if it failed | A fifth of the runs get a random deadline, and are killed and retried with their `--id`. Some are repeated after success. |
| A channel's batches go in once, whole and in order | Rows and their order, the offset at each open and flush, and a shut-out writer that goes on writing |
| An open writer outlasts the tier's faults | Any error of one is a failure |
| Merges, compaction and erasing change no row, and undo no correction | The model ignores them, so rule 1 sees any change |
| Marks, deletions and upserts leave the right rows | Rule 1, from the very version that each printed |
| A subscription gives each new row once and in order, and each correction's effect | Its updates add up to the model at every token, across hosts |
| A tag or a time names one version | Against the tag's outcome and the final log |
| A version stays for `--keep-versions` | An earlier `version_expired` is a failure |
| Following, reuse and pruning change no answer | Rule 1, on hosts with and without the first two |
| A bucket's failure costs only queries that need it | It excuses only `bucket_unreachable` |
| Origins replace lost copies | After a lost disk, every origin comes to lack nothing |

### Against the design and 0.3.0

Promises 1 to 5, 7, 9 and 10 read as in 0.3.0. Promise 6 now also covers tags, drops, racks and sites. These are weaker than the design:

| Where | Judgement |
|---|---|
| 6: with a bucket, old rows depend on the bucket | Needed, and said plainly |
| 8: a mirror is also full at four million files | Needed. The page said only "full", and now names the limit. |
| A live table's versions expire by themselves, even under a running query | Needed, and said in the limits |
| 3 holds only while a host keeps its data folder | As in 0.3.0, and needed |
| 6 asks for three origins to survive a lost catalog, and not just several | As in 0.3.0, and harmless |

The lines on channels and subscriptions claimed more than their own pages, and were made exact.

## Method

Each node had a network namespace and an ext4 disk of its own. A power cut threw away what that disk had not been told to keep.
There were three sites, each with a member of etcd and a publisher, and a fourth with only hosts. Of seven hosts, three followed every table
and one had a budget of 24 MB. The bucket was a MinIO, and each origin's `data_budget` was 6 MB.

Ten channels wrote to two live tables, and publishers appended to those and to a third. Four jobs marked, erased and upserted
rows. Others made joint commits of all three tables, compacted, re-sorted, expired and tagged. Fourteen readers asked for the
latest, or named tokens, numbers, tags, times and `:start`. Five subscribers moved from host to host.

One fault of the tier and one of a host ran at a time:

| Struck | Faults |
|---|---|
| A whole site | Killed, paused, without power, cut off both ways or one way, half its packets lost, back on empty or old disks |
| Two origins | Killed once or repeatedly, paused, without power, cut off, back on empty or old disks |
| The whole tier | Paused; without power; without power and then without a site's or two origins' disks, at times etcd's too |
| Others | A member of etcd paused, cut off or without power; the catalog lost; two sites cut from each other; an origin retired; the bucket killed or paused |
| A host | Killed, paused, without power, cut off, back on an empty or old disk |

### Planted faults

Each of 22 falsifications of a real record broke the rule that it should:

- A value off by one, a row more, old rows under a new token, and rows out of order.
- An old answer as the latest (for promise 6 and for 3), a forked token, half of a joint commit, and a tag or a time that moved.
- An append, an upsert or a deletion that was applied though said to have failed, and an offset that went back.
- An update that was lost, came twice, or left a correction out.
- A damaged chunk, a held chunk fetched again, a latest answer while cut off, a file lost with a site, and a refusal with no cause.

## Runs of that recorder

| Seed | Commit | Origins | Seconds | Answers | Commands | Flushes | Updates | Faults | Broken |
|---|---|---|---|---|---|---|---|---|---|
| 2 | `c0b0076a` | 2, 2, 2 | 120 | 13,139 | 1,042 | 2,743 | 1,227 | 33 | Order |
| 3 | `c0b0076a` | 2, 2, 2 | 300 | 11,007 | 541 | 1,396 | 923 | 64 | Order, starving |
| 4 | `c0b0076a` | 4, 2, 2 | 300 | 11,158 | 585 | 1,697 | 983 | 69 | Order |
| 5 | `989d1c6c` | 2, 2, 2 | 300 | 10,525 | 602 | 1,564 | 1,081 | 57 | Order, starving |
| 6 | `989d1c6c` | 2, 2, 1 | 300 | 10,438 | 621 | 1,672 | 842 | 80 | Order |
| 7 | `989d1c6c` | 4, 4, 3, no bucket | 420 | 16,012 | 933 | 2,469 | 1,488 | 102 | Order |
| 8 | `253e81f7` | 2, 2, 2 | 120 | 5,320 | 350 | 1,019 | 530 | 29 | Nothing |
| 9 | `ad7e00b6` | 2, 2, 2 | 400 | 16,172 | 1,139 | 3,048 | 1,609 | 91 | Nothing |
| 10 | `ad7e00b6` | 3, 2, 2 | 119 | 5,753 | 333 | 955 | 496 | 31 | Nothing |

Seed 1 ended on a fault of the recorder's own disks. In seed 2 the recorder also waited in vain for `surveyed`, which is seldom true
under feeds. It then went by the survey's age.

On `ad7e00b6`, two tiers also shared a bucket through restores, copied and emptied disks, kills and late deletions, for 400 s with one
origin each and with three (seeds 841 and 842). All 454 cold answers were right.

## Finds

**Order.** An update that had a correction gave new rows out of order, with no fault. Files that had to be compared by value came
before those that their bounds set apart. `253e81f7` fixes it. After that, 120 updates across random merges, deletions, upserts and equal
rows were right and in order. The largest had 990,951 rows.

**Starving.** A turn stopped only appends. Another change's first try took no turn, and won just when someone's turn had stopped the
feeds. A joint commit took 190 s, and ended only with the load. With a slowed committer beside four jobs of upserts, it took over 25 s
before `b9286ed6`, and 7 to 9 s with that change. The tester proposed this fix, so its check is not independent. It covers only live tables.

**The excuse for `overtaken`.** Its numbers matched the manual, but it counted any table's versions, old ones too. Forged records
passed with a named version, with commits only to another table, and with no commit at all. `b4263009` fixes it. No report of the first six
runs had such a refusal, so the rule is tested by forged records.

**Counting copies** held the history checker's publishers up for minutes beside a live table, and **unequal disks** put all the
files that it counted on three of its seven origins. `b4263009` and `5c5de983` address them.

## Runs of the history checker

| Seed | Commit | Seconds | Options | Answers | Faults | Outcome |
|---|---|---|---|---|---|---|
| 84101 | `c0b0076a` | 180 | `--hosts 8 --domains 3,2,2 --bucket --channels 10` | 34,102 | 136 | Failed |
| 84102 | `c0b0076a` | 240 | `--hosts 12` | 30,770 | 356 | Passed |
| 84103 | `c0b0076a` | 150 | `--hosts 8 --appends 50 --channels 30` | 13,816 | 163 | Failed |
| 84104 | `c0b0076a` | 180 | `--hosts 12 --far-hosts 6` | 20,384 | 274 | Passed |
| 84105 | `c0b0076a` | 180 | `--hosts 8 --bucket` | 7,723 | 159 | Failed |
| 84106 | `c0b0076a` | 180 | `--hosts 8 --domains 4,2,2 --label rack --refill` | 5,486 | 149 | Passed |
| 84107 | `989d1c6c` | 180 | `--hosts 8 --bucket --think 0.08` | 3,029 | 112 | Failed |
| 84108 | `989d1c6c` | 240 | `--hosts 8 --domains 3,2,2 --think 0.1` | 10,320 | 224 | Passed |
| 84109 | `989d1c6c` | 180 | `--hosts 8 --appends 30 --channels 20 --think 0.08` | 4,799 | 188 | Passed |
| 84110 | `989d1c6c` | 240 | `--hosts 8 --refill --think 0.05` | 16,592 | 298 | Passed |
| 84111 | `253e81f7` | 90 | `--hosts 8 --bucket --think 0.08` | 5,263 | 97 | Failed |
| 84112 | `ad7e00b6` | 120 | `--hosts 6 --bucket --think 0.08` | 4,967 | 85 | Failed |
| 84113 | `ad7e00b6` | 120 | `--hosts 6 --domains 3,2,2 --think 0.1` | 5,800 | 86 | Passed |
| 84114 | `ad7e00b6` | 120 | `--hosts 6 --appends 20 --channels 10 --think 0.08` | 5,240 | 102 | Passed |

Every answer equalled plain DuckDB's. No run with `--bucket` passed.

| Seed | What failed | Cause |
|---|---|---|
| 84101 | No commit while a site was away | None was tried, since all publishers were counting copies |
| 84103 | Promise 10: a median of 0.58 s with peers and 0.21 s without | A real miss of that goal, for fills of about 150 KB, mostly beside faulty neighbours |
| 84105, 84107 | `bucket_unreachable` with no such fault | **Not explained.** It may be the bucket's gate, which runs in the checker's busy Python process. But each came within a minute of a restart of all origins, as in 84112. The other recorder reaches MinIO directly, and saw none. |
| 84107 | Promise 3: an older answer was recorded 1.7 s after a newer one | The two overlapped, and their release numbers were in order. The run had a low priority and the load rose to 240, so the reply was most likely read late. |
| 84111 | One answer took 43.8 s | **Not explained.** It began 5 s after the whole tier came back with one old disk, as objects were being changed for 8 s. It ended 2 s after the repair did. |
| 84112 | `bucket_unreachable` went on for 30 s after the bucket was back, until its next outage | **Not explained.** All origins had restarted while it was down. |
| 84112 | A member of etcd ended | It got SIGHUP while paused, probably because the shell that started the run ended just then |

## Not checked

- This recorder has no rollback, drop, backup, `sync`, pin, view, column change, `lacuna append` or PostgreSQL client. It makes no full
  disks, clock jumps or silent damage. The history checker has most of those.
- Racks were lost only in the history checker, and tiers of two sites not at all.
- The bucket lost no power. In this recorder, no origin started while the bucket was down.
- Upgrades, older stores, memory limits, access, and any goal of speed or scale.
