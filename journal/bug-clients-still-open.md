# Bugs of the clients that are still open

Independent testers (models) found these. Each has a test in `tests/e2e/test_open_clients.py` that is expected to fail.

| Bug | What was tried |
|---|---|
| A `RANGE` of days differs from PostgreSQL's in an hour that clocks skip or repeat | Its ends were given PostgreSQL's `+`, and it still differed. PostgreSQL seems never to move an end backwards, which would take a change to the engine's windows. |
| A `USING` column keeps one side's type if a side reads the query around it | Such a side can't be bound alone. A rule that chose the type as the whole is bound would name both sides, and so break `GROUP BY` of one. |
| A subquery's column `a_1` is taken for the second of two that are named `a` | Nothing yet. The engine renames that twin first. |
| Roots and variances of `NUMERIC`s are floats | Only a power that would lose whole digits is refused. The rest needs arithmetic of any precision. |
| A lone null in CSV looks like empty text | [A blank line made pandas drop rows](bug-csv-null-and-empty.md). |
| Python's `csv` takes the mark of a cut for a row | [A longer mark stops it](bug-csv-after-kill.md), but is used only after a kill, since programs may look for the present one. |
| An infinite time in nanoseconds arrives as one in 2262 | Nothing yet. Raising would refuse every table that uses it for "still valid". |
| pyarrow gives an export's date folders as text, and readers take its `hour=10` before its `hour=9` | [Moving those values into the files](bug-export-folders-misread.md) mended both, and was undone. |
