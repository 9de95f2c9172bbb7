"""A live table's rows have one order, however its files are merged."""

import pandas as pd
import pytest

from support.feeding import in_order, open_writer
from support.live_tables import MERGED_AT
from support.publishing import names, write


@pytest.mark.parametrize(("direction", "best"), [("desc", 11), ("asc", 9)])
def test_pages_of_top_rows_break_ties_as_the_whole_sort_does(
    shared_cluster, tmp_path, direction, best
):
    table = f"ties_{direction}"
    write(tmp_path / "a.parquet", x=[0], ts=[10])
    write(tmp_path / "b.parquet", x=[1, 2, 3], ts=[10, 10, best])
    shared_cluster.publish(table, tmp_path)
    sql = f"SELECT x FROM {table} ORDER BY ts {direction}"
    assert shared_cluster.host.rows(f"{sql} LIMIT 3") == [[3], [0], [1]]
    assert shared_cluster.host.rows(f"{sql} LIMIT 3 OFFSET 3") == [[2]]
    assert shared_cluster.host.rows(sql) == [[3], [0], [1], [2]]


def test_a_compaction_keeps_the_order_of_a_channel_whose_types_alternate(shared_cluster):
    with open_writer(shared_cluster, "sizes") as writer:
        for n in range(7):
            # With a null, pandas makes the integers floats.
            writer.write(pd.DataFrame({"x": [2 * n, 2 * n + 1], "size": [1, None if n % 2 else 2]}))
            writer.flush()
    shared_cluster.run("compact", "sizes")
    assert in_order(shared_cluster, "sizes") == list(range(14))


def test_a_replacement_takes_its_place_inside_a_merged_file(make_cluster, tmp_path):
    cluster = make_cluster(origin_settings={"merge": False})
    lake = tmp_path / "lake"
    cluster.publish("t", write(lake / "day=1/z.parquet", x=[-1]), "--base", lake)
    cluster.run("live", "t", "--on")
    in_turn = [write(lake / f"day=2/{'ab'[n % 2]}-{n:02}.parquet", x=[n]) for n in range(MERGED_AT)]
    cluster.publish("t", *in_turn, "--base", lake)
    cluster.run("merge", "t")
    assert len(names(cluster, "t")) == 2
    write(in_turn[2], x=[99])
    cluster.publish("t", lake / "day=2", "--base", lake, "--replace", "day=2/a-02.parquet")
    assert in_order(cluster, "t") == [-1, 0, 1, 99, *range(3, MERGED_AT)]
