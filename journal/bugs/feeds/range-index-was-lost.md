# `feed` lost a named index without gaps

An independent tester (a model) found it. Of a pandas index of 15, 16, 17, Arrow has only the ends, in the schema's
metadata, which a feed leaves out.

The writer now makes a column of it, also for an Arrow table from Python. A stream has one schema, so the index
describes only its first frame. Counting on from there would invent values, and a later batch is refused.

Test: tests/e2e/feed/test_frames.py.
