# One way to know a retry

This follows [commits and their retries](commit-retries.md).

## Problem

0.3.0 had five ways, each added for one find:

| Command | Known by | Where |
|---|---|---|
| A commit without an id | A `.pending` file, and else a search of the series `series-CHANGE-1`, `-2`, ... for its last member | Disk and tier |
| `drop` | Two files, with a count of undone drops, for 20 hours | Disk |
| `drop --undo` | One file for each count of undone drops, for 20 hours | Disk |
| `tag` | A file with a random id | Disk |
| A `commit` that changed nothing | A file for each list. Its `--id` was not recorded at all. | Disk |

Once a commit was found, about 250 lines inferred whether the table was "still as the command asks". They read conditions by the columns' earlier
names, and counted rows in merged files. Seven known issues came from the rows marked "Disk". The worst was a retried `drop` that took a new table
if it ran on another machine or a day late.

## Decision

Every run has an id, and the tier stores a *receipt* with the change. A run asks one question after it has read the head: is there a receipt with
my id, or an open one of my command? `publish/head/run.h` is all of that, for every command.

- **With an id, the answer is the first outcome.** Nothing is compared but the digest of the request. 0.3.0 failed if the change had been undone. That
  took the inference above, and told the caller nothing that it could act on: its command had been applied, once.
- **Without one, the command's own drafter decides.** If the command, taken as new, finds nothing to do, both readings agree. If it would change the
  table, they differ, and it is refused with a flag for each. If it would be refused, only the retry is left, and that counts while the table has the
  command's files. One shortcut rests on the log: after nothing but appends and compactions, a command that names what it changes is a retry. Without
  it, a swap of two columns' names would be in doubt, since it can always be made again. Both rules first missed that an append can bring
  a removed name back: the next `--remove` then printed the old token and left the rows. Neither holds now while the table has such a file
  that the interrupted run's version lacked. We first compared with the command's own files instead, and needed a further case for each of three
  finds, since a folder's job gives files that it leaves out. That test also lets a folder's removal use the shortcut.
- **A run without an id that changed nothing leaves no receipt.** It can't be told from one that was killed before it arrived, so its retry is simply its
  first run.

No rule reads a clock. So a job that drops a table each night, has no `--id`, and is killed between its drop and its token now stops until someone
gives a flag. 0.3.0 guessed after 20 hours that the command was new, and that guess is what lost tables.

## Where a receipt is kept

A commit's record already is one. For the others we weighed these. Only the last was built.

| Option | Trouble |
|---|---|
| An empty version for each such command | Needs nothing new, but a quiet hour would move `--if-latest` and `--keep-last`, wake every follower, and a dropped table can't take a version |
| A list in the table's state | Each commit writes the whole state twice to etcd. A quiet `--id` each hour would add about 1.7 MB a year to that. |
| That list, folded into the next commit's record | Bounded only while commits come. It needs a rule for two ledgers that folded differently, and must wait for the switch. |
| A new kind of key | The cleanest name, but it needs its own merging, roll-forward, marks, fingerprint and import, each a copy of that of tags |
| **A removed tag, under a name that no user can type** | Chosen. It names a version, keeps nothing from expiry, is written in the same transaction as a drop or a tag, and outlasts the catalog by the tags' rule. Origins of 0.3.0 copy it unchanged. |

A receipt takes 363 to 458 bytes with its key. Runs without an id share one for each command, and quiet lists one for each table, so only an `--id` on a
command that makes no version adds one for good: about 3.5 MB a year if that happens every hour. They are in etcd and in each origin's memory, and are
never erased, as removed tags are not. If jobs do that every second, receipts must move to the ledger's disk, as records have.

## Appends

We meant to give an append no record at all, since the table's files show it. That is not enough after a `rollback` or a `--replace-all`, which
forget the file: the retry would bring it back, and the manual promises that it does not. So an append is open like any other commit until its token is printed, which
costs the write that it cost before. It needs nothing lasting. The search reads only the open commits, so ids need no series without gaps. At first an
interrupted append was let go of when its version expired. A tester (a model) then corrected its file, let the version expire and ran the retry, which
put the old file back beside its correction. So an open append now stays listed, as in 0.3.0. A ledger may therefore forget any expired version whose id starts with `series-` and that
is not in `unseen`. A publisher that stays connected can use other ids, and then writes no mark.

## Requests

Counted through a relay, on one origin, with one small file:

| Command | 0.3.0 | Now |
|---|---|---|
| Append, without and with an id | 19, 19 | 19, 18 |
| The same with nothing new | 14, 15 | 14, 15 |
| `rollback` | 13 | 12 |
| `tag` | 3 | 5 |
| `drop`, `drop --undo` | 4, 5 | 6, 8 |

0.3.0 also synced a file and its folder before each commit and its folder after, and made about 2 log2(n) more requests for the nth run of one command.

## What failed

- The search for open commits read every record after the last mark. A table whose commits all have ids gets no mark, so each publish read its whole
  history. We saw that in review. A search now moves the mark when it is 64 versions behind.
- A run with an id closes the open receipts of its command, so that a job can go on without one. At first its *retry* did so too, and closed that of a
  later, interrupted `drop`, whose retry then took a new table. The test of receipts through a lost catalog found it.
- A drop with another `--grace` closed an interrupted one in 0.3.0, with a second record to reopen it if that drop was undone. We kept neither. Only the
  two flags close a receipt.

## Other commands

A `rollback TAG` resolved the tag before it looked for its first run, so its retry failed once the tag was removed. A removed tag stays on record, so it
is now resolved for that search alone. A `tag` that names another tag is known by its words as typed. A plain `drop` of a dropped table shortened
its grace to the default of 7 days; only a `--grace` that is given does so now.

## Programs older than 0.3.0

They state no release in a head check or a commit. Requiring the header that 0.3.0 added would also turn away `curl`, which the API allows. So an origin
refuses a request that has neither that header nor any that general clients send. We read what 0.2.0 sends in its source, and the test sends the same. No
program of 0.2.0 was run.
