# A table that pyarrow has sorted goes in under its old range of ids (open)

**Found.** An independent tester (a model). `pa.Table.from_pandas(frame).sort_by(...)`, for a frame whose named index is a
range, is committed with each row under another's id. 0.4.0 dropped such ids altogether.

**Cause.** pyarrow keeps a range only in the schema, and a sort leaves that alone. Its own `to_pandas` gives the same wrong pairs.

**Why it is open.** A sorted table and an unsorted one are the same bytes to us. Refusing both would refuse every plain
conversion of a frame whose ids happen to be consecutive. Passing the frame itself is right, and so is `preserve_index=True`.

**Test.** `test_a_frame_that_arrow_has_sorted_keeps_its_consecutive_ids` in tests/e2e/feed/test_open_feeds.py is expected to fail.
