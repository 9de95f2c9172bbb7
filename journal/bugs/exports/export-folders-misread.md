# Readers get text for an export's dates, and its folders out of order

**Found.** Independent testers (models). pyarrow reads `day=2027-01-05` as text, and all readers take `hour=10` before
`hour=9`.

**Cause.** Readers guess a folder's type, and take folders by name. A `column=value` folder can't be given a place before
its name, and no such folder gives pyarrow a date.

**What we tried.** We moved the values into the files whenever one was a date or the paths did not sort in the version's
order. pyarrow, Polars and DuckDB then read both rightly.

**Why we undid it.** It took the usual layout from the most ordinary lakes: those by day, by month, or by symbol with
hourly appends. A program that follows 0.2.0's manual and opens `day=...` broke. Spark looks into other folders only with
an option. The layout could change from one export to the next, and every file was written again. Users lost more than
they gained.

**Why nothing else is left.** We then tried each way that keeps a `column=value` folder, in all three readers.

| Layout | Result |
|---|---|
| The date in the file as well as in `day=2027-01-05` | pyarrow fails, since it can't merge a date with the folder's text. |
| A `_common_metadata` file with the types | pyarrow still gives text, and Polars fails on the folder. |
| `hour=09` | The order is right, but DuckDB gives text, and `hour=9` is gone. |
| `0/hour=9` and `1/hour=10` | All three are right, but `hour=9` is no longer where a program opens it. |

While `hour=9` and `hour=10` lie side by side, readers sort them by name, and pyarrow gives any such folder only as a number or
as text. So the old paths and the right reading exclude each other.

**Where it ends.** An export can't know which reader will open it, or whether that opens `day=...` by name, and the files are right by
Hive's convention. Refusing until the user chooses would have stopped every job that exports a lake by day. So the folders stay, a note
names the column or the two paths that would be misread, and `--values-in-files` gives the layout that all three readers get right.

**Test.** `test_values_in_files_give_every_reader_the_types_and_order` in tests/e2e/publish/test_export.py.
