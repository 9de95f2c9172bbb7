# Publishing by names or by values

## The problem

Up to 0.5.0, a file's name stood for its rows wherever they went. To make `--replace mon/` right after an upsert, a
rewrite or an export, the publisher traced rows through thirteen kinds of notes, a provenance list in every exported
footer, inodes and file times. It inferred each new file's place from bounds. `src/publish` and `src/rules` had 31,500
lines, and the README still listed about 30 ways to get wrong rows. Plain use was among them: upsert a late trade, then
`--replace mon/` with a file that has it, and the trade was there twice. Each of the last fixes had made a new bug.

The cause is one: nothing ties a late trade to `mon/` but the user's intent, so no amount of tracing finds it.

## The options

| Option | Why not, or why |
|---|---|
| Trace more, such as by comparing an upsert's keys with each later replacement | It mends one story. A file beside a deletion has no keys, and another tool's rewrite has no record. |
| Allow both kinds of scope in one table, and guard name by name | It doubled rows in a toy model, for the same reason. |
| Enforce a key on every commit | A random id costs 60 GB of filters to probe at 2 PB, origins draft appends without an engine, and keys stop no lost or misplaced row. |
| **Rows stay under their names, or else names stop being scopes** | Chosen. Each mode has one invariant, which one small function checks. |

By names, a replacement must be named inside its scope (`rules/judge.cc`). The one thing left to remember is that a name
was *folded*: its folder was written again, or a rewrite may have moved its rows. That is one note for each name, with no
chain to follow. By values, `--replace-where` checks that every new row matches, and deletes all that did.

## Corrections: moves by position, not patches

An upsert must keep a corrected row's place, and stay cheap. There were three ways:

| Way | Stored for 60 scattered rows | Code |
|---|---|---|
| Write the row into its old file | Each touched file again, so up to 60 files | A splice, and a new meaning for every count of rows in `basis`, `loss` and `sync` |
| A patch in the corrected file's entry | As today | A new page format, and a second reader in every scan, export and merge. The readers of moves must stay for old versions. |
| **Today's moves, carried only by position** | As today | 1,900 lines fewer than 0.5.0, and none new |

Almost all the code that wrote moves served replacements by name: it matched keys to guess where a reloaded row or a
corrected row's neighbour had gone. By values no such replacement exists. An upsert knows the index of each row that it
deletes, and every other change only renumbers (`change/carried_moves.cc`). What an upsert stores and what hosts fetch
is the same as in 0.5.0, less two notes. A reader that wants a version as plain files must still weave, as `export` does.

A day whose rows were all corrected has no file whose place a reload could take. At first `--replace-where` asked for `--before`
there, but between two such days there is no file to name. So the new file is now stored last, and moved whole to where the first
replaced row stood. That is one more move, and still compares no key. A span that starts inside a file that stays is still refused.

## Tables of earlier releases

The mode is a property of the root, and [format 5](format-5.md) locks earlier publishers out.

- A table with moves, or with notes of upserts or of exported corrections, goes by values.
- 0.5.0's notes on rewrites and replacements are read as folds (`rules/record/earlier_notes.cc`).
- Earlier releases noted no replacement. If the log has one, and a file of such a release came with it or later, a name
  is refused as a scope until the user vouches once with `--allow-duplicates`.

## Where the code departs from the first design

- `--remove a.parquet` beside a new `a.parquet` is a replacement, and needs no `--append`. It can mean nothing else, and
  most of the tests and benchmarks are written so.
- The very same file under another name is folded without asking: one from the same path under another `--base`, or one
  with the same inode, time and bytes. The first design refused both, and read no inode. That stopped every job that moves
  its files to `done/`, though no guess is involved. A file that is not proved to be the same is still refused.
- An upsert of known bytes succeeds if it would change no row, so that a command can be run twice.
- The first design let a table that began as an export take the originals again, since an export is plain files. 0.5.0
  left them out, so a migrated job would have doubled its table in silence. Such a table now asks for `--allow-duplicates` if a
  new file's values lie within its own. Bounds only spare that refusal, and never choose rows or places.
- A rollback folds the files that had replaced others. Without that, the advice `--rolled-back take` doubled a partition.
- `--split-compacted` is accepted and ignored, since nobody gains from breaking it.

## What an independent tester found in the first build

A model that had written none of the code played about 100 stories. These gave wrong rows, and each got one rule:

| Story | The wrong guess | The rule |
|---|---|---|
| A job forgets `--growing` once, mistypes it, or names another file each day | That an unrecorded file needs no record at all | The root lists its growing files (`change/growing.cc`) |
| A window's job doubles a table that began as an export | That `--append` could also say "these rows are new" | Only `--allow-duplicates` waives a doubt about rows |
| A restated day jumps to the end, behind its late trade | That the first emptied file is where the span starts | No row that stays may stand between the two |
| Two partitions are restated by values, and one moves or is lost | That several folders are one condition | Each folder is a scope, which must be filled |
| An older export replaces the table, and a later file never returns | That an export stands for all the table has had | It needs `--based-on` |

## What is tested

`tests/e2e/publish/test_stories.py` has the stories of the 22 files that tested tracing. Many of their 280 tests became
one story, since they differed only in how the rows had moved. `support/sequences/jobs.py` runs random ordinary jobs in
both modes, with lost replies, staged lists and a second publisher, against a plain list of rows.
