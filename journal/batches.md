# Commits in batches

## Problem

On 20 origins, 50 publishers got 8 commits a second into one table, and each cost 614 requests and 776 syncs. Publishers
raced for the head, and the losers drafted again. Every origin witnessed each commit, and then its "seen" mark too.

## Options

Only B was built. The others' figures are arithmetic.

| Design | Cost | Trouble |
|---|---|---|
| A. One commit a write, and a better queue | As before | A commit is a chain of about eight round trips. At 10 ms between sites that is 12 a second to a table. |
| **B. One origin drafts a table's appends, and commits those that wait in one write. At most nine voters witness it.** | One write, and nine reads and syncs, for a batch | The origin needs the publisher's rules. A request is no longer tied to one parent. |
| C. The voters are a Raft group, and etcd goes | One round trip | Our own consensus. It does not survive disks that go back, so the rule of recovery stays, and there is no rolling way there. |
| D. A few ledgers for each table, placed by its name | As B | A commit across tables needs several sets, and any few origins down stop some table |
| E. etcd alone confirms | One write | Breaks promise 6 for a lost catalog |
| F. One version for a whole batch | A tenth of B's syncs, since most are of each version's pages | A token no longer names one publisher's commit, and a rollback takes back strangers' rows |

## What we built

**The rules are written once.** The origin runs `DraftChange()` itself, which the program hands it as a function. It takes a
draft only if that adds files and leaves the columns and properties alone. All else, and every refusal and retry, is *handed
back*, and the publisher does as it always did. So the origin needs no engine, and no message or rule of retries exists twice.
`--if-latest` is never sent, since it is a race by its nature.

**A late copy must not land.** A drafted commit names its parent, so any later commit defeats it. An append could wake in a
paused origin after its user had retried, succeeded and removed the file. So it names the head that its publisher saw, and
lands only if no row has been taken out since. Its file is then still there, and it adds nothing. We first meant to scan the
records in between, but a quiet feed beside busy ones is 360,000 behind after an hour. Each record counts the run instead.

**One line for each table.** It replaced the queue of turns. The first in line runs the batch for all, and the next begins as
soon as this one is written, beside its confirmation. There is no timer. Marks of seen tokens ride in batches, and the listing
of open receipts rides in any commit, so two separate writers of the catalog are gone. Batches and turns alternate. A
publisher that loses even in its turn asks for a longer one.

**Pages travel with the question whether an origin holds them,** so a batch costs each origin one request.

**[Nine voters](voters.md#commits-in-batches).** The others look at etcd every 100 ms while it keeps changing. Only the first
change after a pause is told to all, or hosts that listen to them would hear a second late.

## Figures

`python -m bench.commits`, 20 origins and one disk on a quiet 32-core machine, two runs of 5 s:

| Publishers | Appends a second | p50, s | p99, s | Slowest, s |
|---|---|---|---|---|
| 100 connected, paced at 200 | 196, 196 | 0.11, 0.16 | 0.23, 0.39 | 0.27, 0.44 |
| 100 connected, flat out | 249, 246 | 0.31, 0.32 | 0.53, 0.50 | 0.58, 0.57 |
| 50 commands | 101, 92 | 0.42, 0.46 | 0.63, 0.59 | 0.67, 0.64 |

A third run, at `1fa7128a`, gave 197 a second with a p99 of 0.20 s, 248 flat out, and 96 from commands with the slowest at 0.62 s.

Each append cost the origins this much, flat out, once on a machine with a load of 200. Pings and gossip are counted too.

| Origins | Connected: requests | Syncs | Commands: requests | Syncs |
|---|---|---|---|---|
| 3 | 6.6 | 37 | 20 | 35 |
| 20 | 8.7 | 38 | 31 | 42 |
| 48 | 13.6 | 40 | 41 | 49 |

The goal was 1.5 times the cost on three. Syncs meet it everywhere. Requests meet it only for connected publishers on 20, and are
2.1 times on 48. The goal of 0.25 s at p99 was met in two runs of the three.

Beside 24 feeds at 170 to 360 appends a second, `tag`, `keep`, `--remove`, a commit across tables, `expire` and `drop` each took
0.1 to 0.3 s. A compaction of 6,600 files held no append up for over 0.27 s. `rollback` refuses there, as it does after any commit
that it has not seen, but for those of [channels](channels.md) and compactions.

## Wrong guesses

- **We expected the catalog to be the limit.** It is the pages: about ten for each version, each synced on three origins. Copying
  took two thirds of a batch's time. One file for a batch's pages would end that, but a full leaf lives for good and would pin the rest.
- **Batches alone left 48 requests and 128 syncs an append** on 20 origins, against 8 and 43 on three. The rest was the survey after
  each commit. Without it there were 19 and 37. Of those requests, 4 to 6 were the origin fetching pages that it had just made.
- **A spread is announced to every origin,** which would be most of a small command's requests. One to a busy table now makes none.
- **etcd kept 64 records, and a batch has up to 64.** So the next batch erased records that no ledger might have yet. A power cut
  then could have left a head without its history. We found it by reading. An origin now erases only what it has seen confirmed.
- **`append` first drew a random id,** and knew a retry by the file being in the table. A tester had it die before its token, took
  the file out, and retried, which put the file back. The id is now a hash of the file's name and bytes.
- **We blamed the machine's load for the history checker's 27 to 47 commits a second.** Its own feeds queued for one lock, which was held while a
  record's file was opened, written and closed. In a trial with 150 threads beside two busy ones, that allowed 83 records a second, and 667
  without the lock.
- **A run with 150 feeds seemed to hang.** After a lost disk it waited for every origin to say that it had surveyed the latest commit, which beside
  feeds none ever has. Each wait ran out after 120 s. For the same reason, a retiring origin never showed as retired. Both now go by the survey's age.
- **`--origin-wait` was not the only wait.** Each attempt asked for 15 s by itself after an unknown outcome, and two were always made. Now it is 1 s.
- **A deletion did its work in its turn,** on all the files that had come during its first draft. It now drafts again without a turn for as long as
  that gets quicker. Beside 16 channels whose every file matched, three deletions held a write up for 0.3 to 0.9 s.

## Not done

The history checker passes with 150 feeds, but has run only on a machine with a load of 60 to 170, where they stayed under 100 commits a second.

With three sites 60 ms apart, one commit still takes about a second. [Channels](channels.md#round-trips) counts the round trips.

The catalog has fewer writers, but no fewer mechanisms: following, the check against ledgers, standing in, verdicts and imports
all remain, and batches and [packs](catalog-growth.md#expired-records) are new. Batches of different tables share nothing.
