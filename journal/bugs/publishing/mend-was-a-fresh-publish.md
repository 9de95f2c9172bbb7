# A mend treated old files as new

**Found by** an independent tester (a model), in five scripts that all exited with 0. After a lost page was mended, values
moved to a new column of an old name, rows were sorted by a later `--sort-by`, `rows_since` repeated rows, and copies went
in: 106 rows for 100. After a lost root, a channel's offset went back.

**Cause.** The originals were staged on the head, so they got its number and its settings. A lost page of the index got
back names, but no notes. An older root stood in for a lost one, offsets and all.

**Fix.** The index notes the version that took each file. `Originals` stages the file on that version's own root. If that
root is gone, the sizes must add up to the lost page's, and if the date is not noted, the page's hash must come out. The
notes on each file's bytes are made again. A lost root of a table with offsets is refused.

Demanding the hash always was the first idea. But an entry also depends on the release that wrote it, and a lost inner page
on where its leaves ended, so it would refuse ordinary mends.

**Cost.** One staging and three requests for each version that the files came in. A page is refused if its files had
different orders and their versions have expired, or if they came in several versions before dates were noted.

**Test.** `tests/e2e/origin/test_mending_exactly.py`.
