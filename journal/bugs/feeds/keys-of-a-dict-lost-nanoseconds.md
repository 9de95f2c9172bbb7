# A writer cut the times in a dict's keys

An independent tester (a model) found it, after we had mended a `deque`. We listed the collections that we convert exactly, and left the rest
to Arrow, which cuts pandas' times to microseconds. Now Arrow gets only what has a type of its own. Other collections cost what a list does.

Test: `test_any_collection_of_times_keeps_its_nanoseconds` in tests/e2e/feed/test_frames.py.
