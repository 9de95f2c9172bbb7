# `feed` lost a named index without gaps

An independent tester (a model) found it. Of a pandas index of 15, 16, 17, Arrow has only the ends, in the schema's
metadata, which a feed leaves out.

The writer now makes a column of it, also for an Arrow table from Python. A stream has one schema, so the index
describes only its first frame. Counting on from there would invent values, and a later batch is refused.

Another tester (a model) sorted such an Arrow table, and each row got the id of its new place. Arrow keeps the metadata through `sort_by`, so the
ids are lost before any writer sees the table, which then equals that of a frame with those wrong ids. `to_pandas` gives them too. To refuse
it would be to refuse every converted frame whose ids have no gap, so the manual names it as a fault of pyarrow.

Test: tests/e2e/feed/test_frames.py.
