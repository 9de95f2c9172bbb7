# A batch without an offset added its rows to the source's

An independent tester (a model) found it. One counter served for both rows and the source's offsets. Four rows moved it
from 1 to 5, and the batches 2 and 3 were then skipped.

A feed now stops where a stream mixes the two. Leaving the offset as it is would commit that batch again at each replay.
A channel does not record which kind it has, so two runs of different kinds are not caught.

Test: tests/e2e/feed/test_bad_batches.py.
