# A dict of dicts was committed as its row labels

An independent tester (a model) found it. `writer.write(frame.to_dict())` confirmed (0, 0) and (1, 1) for (100, 1.5) and
(200, 2.5). Arrow takes any iterable for a column, and a dict iterates over its keys. So does a frame, a text gives its
letters, and a set has no order.

All four are refused now, and so are Series whose indexes differ. Taking a dict's values would be a guess, since
`to_dict("index")` has the same shape with rows and columns swapped. The values never reached a table, so stored rows
can't be mended.

Test: tests/e2e/feed/test_frames.py.
