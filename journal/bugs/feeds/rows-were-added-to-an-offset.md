# A batch without an offset added its rows to the source's

An independent tester (a model) found it. One counter served for both rows and the source's offsets. Four rows moved it
from 1 to 5, and the batches 2 and 3 were then skipped.

A feed now stops at a batch of the other kind. Leaving the offset as it is would commit that batch again at each replay.
Our first fix looked only within one stream, and missed a source that starts again with such a batch. So a channel
records its kind, in two more bytes that older programs pass over.

Test: tests/e2e/feed/test_bad_batches.py.
