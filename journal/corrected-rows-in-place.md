# Keeping a corrected row in its place

## Problem

An upserted row went last. So correcting the earlier of two quotes with one time made an ASOF join take it, and not the later
one. `last`, bars, windows and the ties of a sort changed in the same way.

## Options

| Option | For | Against |
|---|---|---|
| List a cut file several times, as slices (built) | 35 lines, and hosts needed no change | All that goes by a name broke: `--remove` took 1 of 3 rows, `rows_since` gave old rows, and `_file` gave a slice's name. 1,000 corrections made 2,000 entries. |
| Slices under one name | Mends those | Some 70 callers of `FindFiles` expect one entry. A million keys are two million entries, each of which decodes its row group again. |
| Write the corrected rows into the old file | Readers need nothing | It stores each such file again, which [marks](marks.md) are there to avoid. Rows would change under an old name and date, so `rows_since`, the checks of a change's basis, `_file` and `--remove` would each need a new rule, and a mistake in one loses rows. |
| Move the later tied rows along, or refuse a tie | No new format | It must guess which column is the time, and most ticks tie with some other symbol's |
| **Record the order beside the files** | Files, names and marks stay as they were, so nothing that goes by them changes | A new format, and the scan must interleave rows |

We nearly chose the third, since a slice for each row makes a large correction unreadable. The last became possible once the reader
merged rows inside one unit of work.

## What we built

**A version has one list of moves.** A row's index counts the live rows before it through the files. So an append, an erasure, a
compaction and a live merge change no index, and need not know of moves. Only a publish that takes rows out or inserts some, a re-sort, and a
mend that gives files up write the list again. A list in each file's entry would be cheaper to edit, but every merge of a correction would then
rewrite the entries of all the files that it corrects.

**Each move records its home**, the published file that first had a row there. We first tried to infer it. But a moved row between two files
may have been the last of one or the first of the other, and `--before` must know which. In a re-sorted day its neighbour is often of another
symbol and hour, so following the neighbour through a cut puts it hours late. For the same reason a re-sort keeps the moves of a correction that it
merges in. Dropping them looked free, and our test of a later cut failed.

**A scan's unit may be a braid**: one row group, and the moved rows among its own. Each strand is an ordinary row group with more marks, so
bounds, Bloom filters, trials and fills work on it unchanged, and a host fetches no old chunk again. The reader streams the largest strand and holds
the others, up to 16,384 rows. A scan that reads no column ignores the list.

**An export and a re-sort weave**: they write the rows in the table's order into one temporary file, which the engine reads back. A re-sort uses
that file only to learn the order.

## What it costs

Processor seconds for 10 million rows in 10 files, after one upsert of random keys. Queries give the middle of three warm runs.

| | No upsert | 1,000 keys | A million, in the table's order | A million, shuffled |
|---|---|---|---|---|
| The list | | 4.6 KB | 1.9 MB | 4.0 MB |
| The upsert | | 0.6 | 5.6 | 6.5 |
| A sum | 0.19 | 0.22 | 0.75 | 1.31 |
| `last` by symbol | 0.24 | 0.31 | 1.02 | 2.21 |
| One row by id | 0.00 | 0.01 | 0.08 | 0.69 |

After a year of 1,000 scattered keys a day, an upsert took 2.9 seconds, and the 365 lists took 290 MB until they expired. Each upsert or deletion
works through the whole list, so a table that is corrected every second would need a list that is edited in pieces.

## What a tester then found

Independent testers (models) found these within the hour. All but the last have tests in test_corrected_places.py and
test_reloading_emptied_files.py.

| Find | Cause | Fix |
|---|---|---|
| An export could not be published | Two of its files named one correction as their source | They are of one family |
| A rewrite of one exported file lost or doubled corrected rows | It kept its name, and had other rows | The rewrite is refused unless its count rules that out |
| A wholly corrected day was exported inside the day before | Rows with no home went to the file before | They make a file of their own |
| Such a day went last when it was loaded again | An emptied file has no position | The new files stand where its moved rows did |
| A rewrite pulled another day's corrected row in | Only files at the correction's position were searched for its keys | All new files are |
| That fix put corrected rows last in a rewrite of all files | A home that was merged or emptied seemed to stay | Its holder counts, or else the rows around it |
| A reloaded day lost its place at the next reload | Its moves kept the first emptied file's home | Each such file is its own home |
| A re-sort swapped ties between two corrections | Each merge took only the rows that it stored | The rows between two files go together |
| After 81 corrections, `max(ts)` fetched 15.7 MB and not 825 bytes | Each braid ranked as the whole correction did | A walk with a key gives strands apart |
| Windows and ASOF joins with little memory took ten times as long, or far more | Likewise, no part could be finished early | A braid's small strands are read for their true bounds |
