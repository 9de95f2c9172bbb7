# A correction lost its place

The project's own records admitted two cases, and independent testers (models) found two more. Each changed which tied
row an ASOF join took.

A correction under a new name was appended if it reached the table's latest time. It now stays in place if it lies
within the removed file's time, or that file reached the latest time too. Past 2^24 comparisons no file was matched by
time, and that limit is gone. A compaction told a correction by its later date, which failed when the next file had been
corrected since, and it did not see the files that `--prefix` or `--where` left out. It now asks the log which versions
replaced files, and plans over the whole table.

Tests: the last four in `test_corrections.py`. Cost: matching is quadratic in a command's new names, and a compaction of
part of a table lists all of it.

## A correction of the times themselves

One with another name, and times that the removed file lacks, still went to the end. We had held that it can't be told
from a late day that comes while an old one leaves. That is so, but it need not be told where the table has later rows
and none between the two files: the removed file's place is then in time order for both, and no row ties. It now goes
there: `test_a_correction_of_a_files_times_stays_in_place`.

Where other rows do lie between them, the same command with the same bytes is right for a late day, and the manual says
that it goes at the end. A correction that keeps the name never depends on this.
