# Random sequences of the commands that change or name a version

## The problem

At `c472ea5`, 52,000 answers under random faults each matched their version, and yet short scripts lost data or got the
wrong rows. None needed bad timing. Each needed two features in one order, such as a second drop of a name. The history
checker had no pins, backups or reused names, and the one model of commands had a single table and only read its latest.

## Choices

| Option | Outcome |
|---|---|
| More steps in `test_publish_sequences.py` | Its model is unsure, on purpose, of what a re-sort across hours leaves. Rules about names need exact contents. It stays as it is, for that subject. |
| More steps in the history checker alone | Faults make most outcomes excusable, and a run can't be replayed or shortened. It got what needs [concurrency](history-checker.md#pins-watches-and-backups). |
| **A second model, with one command at a time** | Every outcome is known, and a failure shrinks to a few steps |

- **Little to choose from.** There are three tables, three file names, two contents for each, and three names that tags
  and pins share. Equal bytes and reused names are then the usual case.
- **Each seed leaves out about two thirds of the families of steps**, and favours some arguments.
- **The audit has a host of its own.** If the user's host were asked for the latest after each step, its version floor
  would hide the faults of `watch` and of numbers.
- **A command must work, must fail, or may do either.** The last is for where the manual is silent, and even then an exit
  of 0 means that the change is in the latest version.
- **Every run ends alike.** It commits what is staged, undoes the drops, and reads every name, before and after a restart.

## The rules

They come from the promises, the manual and the statement of what was to be right, and were written before any of the
scripts had been read.

| Subject | Rule |
|---|---|
| Any answer | It has the rows that were asked for in the versions that it names. What was answered stays held. |
| Commits | Numbers go on by one. The latest is the last confirmed version. A killed command, run again, is applied once. |
| Files | Equal bytes go in once, a name with other bytes is refused, and a walk skips what `--remove` took out |
| Lists | All or none are applied. One that no longer fits, or a used one beside a fresh one, is refused. |
| Rewrites | One that would undo a correction is refused |
| `rows_since` | It has every new row, and only rows of files that were published since. A source's compaction adds none. |
| `sync` | The table equals its source. One that was filled otherwise needs a flag. An overtaken sync starts again. |
| Tags, keeping, expiry | A tag never moves, even once removed. The newest, the marked and those in a grace do not expire. |
| Drops | A dropped table has no latest. `--undo` works just while a table of that name is in its grace, and brings it back whole. |
| The latest on a host | Queries, fetches and `watch` never give one that does not follow from one given before |
| Numbers and times | Online, they name the present history |
| Pins | A pin lasts, gives what was fetched under it, never half a commit, and never another version than a tag of its name. It and its tags work offline after a restart. |
| Backups | A restore shows everything at once, with the same tokens, tags and marks. Pruning keeps dropped tables. |
| Origins | Retiring loses no version or staged file. Origins that return undo no later mark. After `resolve` there is one history. |

## What they find in `c472ea5`

Each run had 60 steps and then its ending, so a step past 60 is in the ending. Rounds 1 and 2 came before any script was
read. They used drafts, so their seeds draw other steps today. Round 3 is the model as it is now. It also stages
deletions and sometimes rests, which the scripts had suggested. The cells give the first seed, its step, and how many
runs broke the rule.

| Fault | Round 1, 100 runs | Round 2, 150 runs | Round 3, 125 runs |
|---|---|---|---|
| A second drop ends the first one's grace | 0, 61; 10 | 9, 41; 7 | 106, 54; 1 |
| `backup --prune` loses a dropped table | | 71, 49; 1 | |
| A restart evicts a table whose name was once dropped | | | 77, 50; 1 |
| A used list is applied beside a fresh one | 1, 15; 8 | 30, 5; 14 | 19, 13; 9 |
| `rows_since` misses rows that came back | 5, 36; 13 | 44, 85; 11 | 12, 54; 10 |
| `rows_since` gives old rows after a source's compaction | 85, 46; 2 | 27, 29; 1 | 27, 29; 1 |
| `sync` replaces a table that was filled otherwise | 3, 36; 45 | 0, 7; 42 | 0, 7; 32 |
| A walk brings back a removed file | 54, 44; 1 | 2, 30; 5 | 1, 10; 9 |
| `watch` goes back | 13, 16; 3 | 137, 37; 2 | 8, 43; 1 |
| A number names a discarded history | 18, 47; 3 | 21, 19; 2 | 67, 44; 2 |
| A pin gives half a commit | 7, 30; 2 | | |
| A pin overrides a tag | 81, 18; 1 | 44, 61; 1 | |

Runs were sorted by the rule that they broke, and only one or two of each kind were traced to their cause. On five
origins, 54 runs of the drafts found eight of the same faults and no other. Shortened sequences had 3 to 12 steps where the search for
them finished.

These were not found: a rewrite that undoes a correction, a repeated commit that is skipped, staged files lost by
retiring, a returning origin that expires a tagged version, an overtaken `sync`, removed tags after a restore, and a pinned
tag offline. The search is at fault there and not the rules: given 4 to 12 steps that aim at each, the model reports all
seven at `c472ea5`, and none at `0511dc9`. It can't see a half-done restore, which takes over 40 tables, nor a join
refused while another query fetches a shared file, `sync --watch`, or a URL given as a folder.

## What nobody had listed

| Fault | Found in | Now |
|---|---|---|
| Commit new files to two tables, drop one, and commit the same again: refused for an `--id` that nobody gave | `c472ea5`, round 1, seed 64 | Fixed |
| `accept-history` removed a pin on a lost version, in silence | `c472ea5`, round 1, seed 14 | Fixed |
| A number named lost versions after a restore or a `recover`, and not only after `resolve` | `c472ea5`, round 1, seed 18 | Fixed |
| The fixed pin still tore a commit, if one table was fetched while the other was dropped | `4170d39`, by the history checker | Fixed in `3bf8c50` |
| After several losses of the catalog, a new `--remove` failed as `retry_undone` | `238a2a4`, five origins, seed 1 | [As designed](commit-retries.md). The model gives an `--id`, as the message asks. |
| `rows_since` misses a row that a rollback restored, once another is deleted and the files are re-sorted. Without that deletion, it gives the old rows of the other files merged. | `7d50a44`, seed 276 | Now refused as `rows_mixed`; see below |
| A held version was fetched again, just after an undo that followed a second drop | `7d50a44`, seed 270 | The host listed the freed table's files that no other held version had, and evicted them. In between, a query read one for another version. A pause of 300 ms there made it fail one run in eight. An eviction now spares what was asked for since its choice began. |

The sequence for `rows_since` is
`1; publish b add 2 0; publish b add 0 0; publish b delete 2 1; rollback b 1; publish b delete 2 0; compact b 1`.
Row counts tell which files got rows back only at the rollback itself, so the comparison is now made there too, and the
query is refused if such a file has since been merged or thinned. To find the rollback, a walk over every root between
the two versions would cost a round trip each after any compaction, and fail once one had expired. We first had a rollback
leave its number in a property, which later versions inherit. That missed every rollback by c472ea5, which leaves none, and
passes on a stale one. Now each version says after which number there was none, in a remark, which no release passes on.
Only versions without it are walked, and the query is refused if one of those has expired.
The model now also excuses `rows_mixed` after a rollback that gave rows back to one of the earlier version's files.

## Runs after the fixes

| Commit | Origins, seeds | Runs that broke a rule |
|---|---|---|
| `3f4ba50` | 1, 0 to 59 | 4: three by the model's rule for `sync`, and a source's compaction, whose fix had not landed |
| `238a2a4` | 5, 0 to 15 | 3: `retry_undone`, and two errors of the model |
| `4170d39` | 1, 60 to 199 | 1, an error of the model |
| `3bf8c50` | 5, 0 to 23 | 0 |
| `0511dc9` | 1, 43 of 200 to 269 | 1, an error of the model |
| `7d50a44` | 1, 270 to 299 | 2: the last two above |
| `7d50a44` | 5, 24 to 29 | 0 |

## Where the model was wrong

- It took a command that was killed after printing its token for one to retry.
- It gave up three origins twice in a row, before the copies had been repaired. It now waits.
- It wanted a flag for a sync from a folder that has every file of a published table. No row is replaced then, so either
  outcome passes. Rounds 1 and 2 count those cases too.
- It did not know that a file whose deleted rows a rollback brings back is new in full, or that a host may remember a
  removed tag, and its clash with a pin.
