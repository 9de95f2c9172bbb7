# Promises that 0.4.0 weakened

An independent reader (a model) compared the manuals of 0.3.0 and 0.4.0. It listed 40 promises that had become weaker,
and 30 wrong results, losses or leaks that the manual admitted. The numbers below are that list's. We count each that
admits a loss, a wrong result or a leak under default settings as a bug. These verdicts are model-labelled.

## Restored

| No. | What holds again |
|---|---|
| 1 | A rollback takes out no commit that it has not seen |
| 2 | Opening a channel starts no expiry on an existing table |
| 4, 5 | A restore reads all that it borrows, and a live table does not stop it |
| 12 | A new file with a removed one's bytes is not left out in silence |
| 13 | A copy of replaced bytes beside their correction is refused |
| 17 | A merge changes no digit of a sum. A seeded sample may still draw other rows of the new version. |
| 23 | `_file` never silently takes another name's place |
| 40 | The README lists wrong answers and losses, and first |
| 46 | No offset passes a refused batch |
| 50 | DuckDB's filters on a dataset keep NaN |
| 63 | A compaction that does not sort keeps the order of rows |
| 64 | A pin's name means one version, whatever is held |

## Restored in part

| No. | Mended | Left |
|---|---|---|
| 8, 70 | Decoders and workers are confined even without Landlock, and have no key | Disks are not encrypted, which would be a feature |
| 20 | A window can be retried | The run after an interrupted `drop` needs a flag |
| 22 | A batch has at most 65,536 rows | `to_polars()` has several chunks, which changes no value |
| 39 | An answer that has begun goes on by a plan that spills | Not if answers crowd each other. Its floats [now round alike](frames-that-repeat.md). |
| 49 | [A corrected row keeps its place](corrected-rows-in-place.md) | Not through every later sort |
| 15 | A union's top rows need the same chunks again | A narrowed join of three tables can be refused offline |
| 38 | The checker's gate and a stuck probe, which refused reads of a bucket | One run with a bucket still fails, since repair does not settle in time |
| 47 | A take-over, a copy at another address, and a copy of folders | An image of the disks at the same addresses can delete the original's objects |
| 52 | `lost` names filter files | Three copies can all be lost at once |
| 51 | A checkpoint's files go by their commits | Unless the log has lost those |
| 66 | `first`, `last`, `list` and [sums of floats](exact-sums.md) repeat | So does [a moving frame](frames-that-repeat.md), spilled or not. The rest is the meaning of those functions. |

## Still bugs

| No. | What goes wrong | Where it stands |
|---|---|---|
| 10, 65 | `rows_since` shows no synced deletion | It now fails there in tables that 0.3.0 cut. Elsewhere a refusal would stop right programs. |
| 11 | A retry with `--id` exits with 0, though its change was undone | Not tried |
| 26, 27, 59 | A keeper sees keys without a grant; stolen keys hide revocations; etcd keeps revoked connections | The first was not tried. The second is narrowed, and [the third has no fix](bugs/origins/open-in-tiers.md). |
| 43, 54 | One listed address can be another tier's; a folder above gives no column | Not tried |
| 48 | Busy hosts fall behind | Hundreds of far hosts that are short of processor still can, by a minute |
| 56, 57 | Cut CSV can pass for whole; the port's last digits differ | A cut file is now unreadable, but a pipe is not. The port refuses text that it would spell otherwise, but its values keep their spelling. |
| 58 | Polars miscounts, and readers misread an export's folders | A join now keeps its order. Six forms of the source failed to mend the count. Exports were not tried. |
| 67 | CSV in a file gains a `'`, and `pandas.read_sql` makes floats | The first keeps text from running in a spreadsheet, and stays. The second was not tried. |
| 68, 69 | Damage to a user's definitions passes for an edit; staged files outlast a drop | Not tried |

## No program can tell

| No. | Why |
|---|---|
| 41, 60, 61 | No disk is left that knew the version or the bytes |
| 42, 44 | A node that is cut off can't learn of a later decision. Refusing always would end offline pins, and all answers while a minority is down. |
| 45 | [The bytes are a valid stream](cut-streams.md) |
| 53, 55, 62 | Nothing in the folder, the store or the file records it |

## Fair trades

| No. | What was given up, and for what |
|---|---|
| 3, 16 | A live table's old versions and small chunks go, or its size and its number of files would have no bound |
| 6 | An operator who names a bucket chooses its durability in place of three disks' |
| 7 | Nine voters bound a commit's cost. Losing five stops commits, and loses none. |
| 9 | A mark spares every host a refetch, and `--no-mark` or `erase` removes the bytes |
| 14, 31 | Other encodings give the same values in fewer bytes, and a mend that needs `--replace` says so |
| 18, 19, 24, 37 | A refusal that names the way on, in place of a guess or an unbounded wait |
| 21 | A snapshot that is passed as a value can't be lost between threads |
| 25 | A header has a limited size, and the id gives the same versions |
| 28, 29, 30 | A site's hosts fetch one copy. These cost time only. |
| 32, 33 | Fewer merges and one more version, so that no metadata or source is forgotten |
| 34, 35 | An origin serves sooner, and keeps room for commits. The status shows what is short. |
| 36 | An upgrade has an order, and each step that is out of it fails aloud |
