# A name or folder missed the rows that had moved out of it

**Found.** An independent tester (a model). After an upsert, `--replace day=1/` and a growing file's job doubled the
corrected row. After a rewrite and a late file, `--replace` left 5 rows for 3.

**Cause.** An upsert did not record whose rows it replaced, and heirs were looked for only if a folder was empty.

**Fix.** An upsert notes the files that it cut, down to a merged file's parts. `moved_rows.cc` follows those notes and
rewrites for every scope. It refuses, since the other file may have other rows too. Refusing for every file with the
folder's values would have stopped `--remove nyse/day=1/` beside `arca/day=1/`.

**Cost.** An upsert stores some 50 bytes for each file that it cut, and a removal reads all such notes. A growing file's
job stops after an upsert into it.

**Still open.** Upserts by 0.4.0 left no note. A rewrite of several folders that gives each an output is taken to have
kept their rows apart.

**Test.** The first eight tests in tests/e2e/publish/test_moved_rows.py.
