# A writer dropped an index of times that had no name

An independent tester (a model) found it. Three bars were confirmed without their times. The writer shared the rule of a
query's own tables, where leaving an index out harms nothing.

It is now the column `__index_level_0__`, as with `publish` and `feed`. Keeping every index was no option, since each
filtered frame has one of old row numbers. So integers from 0 to a billion still count as those, and small ids need a
name.

Test: tests/e2e/feed/test_frames.py.
