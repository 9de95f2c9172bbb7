"""Known bugs of writers. Each test asks for what should happen."""

import pytest

import lacuna
from support.feeding import feed, in_order, open_writer, stream


@pytest.mark.xfail(strict=True, raises=lacuna.BadBatch, reason="it looks like a rename")
def test_a_new_channel_may_have_another_column_than_the_first(shared_cluster):
    for channel in "ab":
        with open_writer(shared_cluster, "two_shapes", channel) as writer:
            writer.write({"x": [1], channel: [1]})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="junk may have filled the batch up")
def test_a_whole_batch_before_junk_is_committed(shared_cluster):
    feed(shared_cluster, "before_junk", stream([1], [2])[:-8] + b"recorder failed\n")
    assert in_order(shared_cluster, "before_junk") == [1, 2]
