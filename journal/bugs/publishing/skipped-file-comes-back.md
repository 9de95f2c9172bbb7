# A rolled-back file came back despite `--rolled-back skip`

**Found.** An independent tester (a model), with `--replace FOLDER/`, with `--replace-all`, and in a copy by exports
whose source had gained a column.

**Cause.** A scope overruled the flag. And only a file's own bytes were looked up, which an export may write again.

**Fix.** A replaced folder skips the file. Where rows would leave with nothing in their place, and beside
`--replace-all`, the flag is refused. The files that an exported one was made from are looked up too.

**Cost.** One more note is read for each of those.

**Test.** tests/e2e/publish/test_rolled_back_files.py.
