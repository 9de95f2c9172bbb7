# A new file was left out because it equalled a removed one

**Found.** The project's records had it for a plain job and for `append`. Our own fix for a removed file that came back
from `lake/old/` spread it to `--allow-duplicates`. Each exited with 0 and added no rows.

**Cause.** The record knew a file by its name, path and bytes. A removed file that has moved and tomorrow's equal file
differ in none of those.

**Fix.** The note on a published file now has a hash of its inode and its time of modification. The very
file stays out. Another is taken under `--allow-duplicates`, and is otherwise refused with both ways on. Names that were
left out before [are remembered](renamed-file-replaced-beside-itself.md), so a backup that has lain in the folder stops
no job when its original goes. `append` checks that the table has rows of a file for which it made no version.

The time alone took a `cp -p` for a move. We also first refused every other file. That stopped a job whose folders had been written again under a column's new name, so
another spelling of the name counts as the very file. It also refused a copy of a file that a deletion had emptied,
whose rows would match that deletion whichever it is. A file that an earlier release published has no such hash.
Its equal stays out as before, and under `--allow-duplicates` is refused until it is named.

A tester (a model) then wrote a file again before it was removed and moved, and it came back. So under
`--allow-duplicates` a file that is older than the last removal is refused until `--copies` decides.

**Cost.** Nine bytes for each published file. `append` decodes a repeated file once more, and its retry after a crash
now fails if the file was removed meanwhile.

**Test.** tests/e2e/publish/test_equal_bytes.py.
