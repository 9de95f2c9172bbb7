"""A window with a cast at one end is taken to have one length, and its join then can't spill."""

import numpy as np
import pyarrow as pa
import pytest

from harness.cluster import Cluster
from support.sql import publish_rows

pytestmark = pytest.mark.release_only

ORDERS, HOURS = 1_000_000, 7


@pytest.fixture(scope="module")
def host(tmp_path_factory):
    """Each order has a row at each hour from 9 to 15."""
    folder, ids = tmp_path_factory.mktemp("spilled"), np.arange(ORDERS * HOURS)
    times = pa.array((9 + ids % HOURS) * 3_600_000_000).cast(pa.timestamp("us"))
    rows = pa.table({"id": ids // HOURS, "ts": times})
    with Cluster(folder / "cluster", memory_limit="400M", threads=1) as cluster:
        publish_rows(cluster, folder, "fills", rows, "--keep-encoding", row_group_size=50_000)
        yield cluster.host
    assert not cluster.crashes()


def check_count(host, end, pairs):
    answer = host.query(
        f"SELECT count(*) FROM fills t JOIN fills q ON t.id = q.id AND q.ts BETWEEN t.ts AND {end}"
    )
    assert answer.get("rows") == [[pairs * ORDERS]], answer


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one sample sizes the buckets")
def test_a_window_up_to_a_time_of_day_spills(host):
    check_count(host, "t.ts::DATE + INTERVAL 12 HOUR", 4 + 3 + 2 + 1)


def test_a_window_of_one_length_spills(host):
    check_count(host, "t.ts + INTERVAL 1 HOUR", 2 * HOURS - 1)
