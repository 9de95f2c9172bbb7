"""A query that runs out of memory after its first rows goes on by a plan that spills."""

import numpy as np
import pyarrow as pa
import pytest

import lacuna
from harness.cluster import Cluster
from support.sql import publish_rows

pytestmark = pytest.mark.release_only

ROWS = 12_000_000


class OutOfMemory(Exception):
    pass


@pytest.fixture(scope="module")
def answer(tmp_path_factory):
    folder, ids = tmp_path_factory.mktemp("resumed"), np.arange(ROWS)
    times = pa.array(ids * 1000, pa.timestamp("us"))
    rows = pa.table({"ts": times, "ticket": ids // 12, "sym": ids % 50, "px": ids % 977 / 4})
    options = {"use_dictionary": ["sym", "px"], "compression": "zstd", "row_group_size": 50_000}

    def first_column(sql):
        try:
            return lacuna.connect(cluster.host.config).sql(sql).to_arrow()[0].to_numpy()
        except lacuna.Error as error:
            if error.reason == "out_of_memory":
                raise OutOfMemory(str(error)) from error
            raise

    with Cluster(folder / "cluster", memory_limit="400M", threads=1) as cluster:
        publish_rows(cluster, folder, "t", rows, "--keep-encoding", **options)
        yield first_column


def test_a_window_of_many_partitions_gives_each_row_once(answer):
    ids = np.arange(ROWS)
    sql = "SELECT lag(epoch_ms(ts), 1, -1) OVER (PARTITION BY hash(ticket) ORDER BY ts) FROM t"
    assert np.array_equal(answer(sql), np.where(ids % 12, ids - 1, -1))


BARS = """UNION ALL SELECT last(epoch_ms(ts) ORDER BY ts) + 0 * max(px) FROM t
    GROUP BY sym, time_bucket(INTERVAL '100 ms', ts)"""


def test_bars_follow_the_rows_that_were_sent(answer):
    ids, found = np.arange(ROWS), answer(f"SELECT epoch_ms(ts) FROM t WHERE sym < 10 {BARS}")
    assert np.array_equal(found[: ROWS // 5], ids[ids % 50 < 10])
    assert np.array_equal(np.sort(found[ROWS // 5 :]), ids[ids % 100 >= 50])


def test_an_answer_is_not_made_of_two_runs_that_differ(answer):
    with pytest.raises(OutOfMemory, match="other first rows"):
        answer(f"SELECT epoch_ms(ts) FROM t WHERE random() < 0.2 {BARS}")


def test_long_frames_of_floats_spill(answer):
    sql = """SELECT stddev_pop(px) OVER w FROM t
        WINDOW w AS (PARTITION BY sym ORDER BY ts RANGE INTERVAL 1 DAY PRECEDING)"""
    assert len(answer(sql)) == ROWS


def test_an_asof_join_of_millions_of_keys_spills(answer):
    rows = "(SELECT epoch_ms(ts) // 3 AS k, ts, px FROM t)"
    assert answer(f"SELECT count(b.px) FROM {rows} a ASOF JOIN {rows} b USING (k, ts)") == [ROWS]
