# A writer dropped an index of times that had no name

An independent tester (a model) found it. Three bars were confirmed without their times. The writer shared the rule of a
query's own tables, where leaving an index out harms nothing.

It is now the column `__index_level_0__`, as with `publish` and `feed`. Keeping every index was no option, since each
filtered frame has one of old row numbers. So integers from 0 to a billion still count as those, and small ids need a
name.

Another tester (a model) found that an index was null in a batch where it happened to equal a column, and that a dict of
Series lost even a named one. A choice by each batch's values was the fault. Now only the last level can be row numbers, only
if it is `int64`, as pandas makes them, and only if the table has no column for it, which `lacuna feed` tells the writer.

A third tester (a model) found that this stored the index of Series twice, or refused the batch, where the dict also gave it as an array. A level
that a column equals is left out, unless the writer has stored it before. We first cast only one way, so a column of the index's dates passed
for its times, as a fourth tester (a model) found.

A frame with the ids 7 and 9 is the same object as one that a filter left with its rows 7 and 9. We first left both out, so a job with small
ids lost all of them. Now the table's columns decide, and the batch that creates the table stores any index but the default one.

| Option | Verdict |
|---|---|
| Refuse such a frame | It stops every job that filters, at the first batch from which the filter takes a row |
| Always store it | Those jobs' tables would gain a column at the upgrade, and their clean corrections would then be refused |
| **Store it where no table says otherwise** | Chosen. It is what `publish` does with the frame's file, and a needless column can be dropped. |

The cost is that column, with a warning, if a table's very first batch was filtered. Small unnamed ids that come to a table with no column for them
are still left out, with a warning.

Test: tests/e2e/feed/test_frames.py.
