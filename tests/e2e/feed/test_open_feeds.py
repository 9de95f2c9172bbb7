"""Known bugs of writers. Each test asks for what should happen."""

import pandas as pd
import pyarrow as pa
import pytest

import lacuna
from support.feeding import feed, in_order, open_writer, stream


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a filter leaves the same index")
def test_an_unnamed_index_of_small_ids_is_added_to_a_table(shared_cluster):
    with open_writer(shared_cluster, "small_ids") as writer:
        writer.write({"x": [0]})
        writer.write(pd.DataFrame({"x": [1, 2]}, [7, 9]))
    assert shared_cluster.host.rows("FROM small_ids") == [[0, None], [1, 7], [2, 9]]


@pytest.mark.xfail(strict=True, raises=lacuna.BadBatch, reason="it looks like a rename")
def test_a_new_channel_may_have_another_column_than_the_first(shared_cluster):
    for channel in "ab":
        with open_writer(shared_cluster, "two_shapes", channel) as writer:
            writer.write({"x": [1], channel: [1]})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="junk may have filled the batch up")
def test_a_whole_batch_before_junk_is_committed(shared_cluster):
    feed(shared_cluster, "before_junk", stream([1], [2])[:-8] + b"recorder failed\n")
    assert in_order(shared_cluster, "before_junk") == [1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pyarrow does not sort such an index")
def test_a_frame_that_arrow_has_sorted_keeps_its_consecutive_ids(shared_cluster):
    frame = pd.DataFrame({"x": [3, 1, 2]}, pd.RangeIndex(7, 10, name="id"))
    with open_writer(shared_cluster, "sorted_ids") as writer:
        writer.write(pa.Table.from_pandas(frame).sort_by("x"))
    assert shared_cluster.host.rows("SELECT x, id FROM sorted_ids") == [[1, 8], [2, 9], [3, 7]]
