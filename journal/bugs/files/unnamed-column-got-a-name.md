# A column with no name got one when its file was written again

**Found.** The README admitted that such a column stops a live table's merges.

**Cause.** Only files of unlike types were hit, since the engine writes those again. It calls an unnamed column `C0`, and renames a real
`C0` for it. A merge's check then refused the output. An export has no such check, so some of its files had the column under another name.

**Fix.** The engine is given a name that stands in, and the footer gets the empty one back, in its schema and in each chunk's path.

**Test.** tests/e2e/publish/test_unnamed_column.py.
