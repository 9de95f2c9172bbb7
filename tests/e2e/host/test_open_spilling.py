"""Known queries that are refused as out_of_memory although the host has room to spill."""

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
def host(tmp_path_factory):
    folder, ids = tmp_path_factory.mktemp("unspilled"), np.arange(ROWS)
    times = pa.array(ids * 1000, pa.timestamp("us"))
    rows = pa.table({"ts": times, "ticket": ids // 12, "sym": ids % 50, "px": ids % 977 / 4})
    options = {"use_dictionary": ["sym", "px"], "compression": "zstd", "row_group_size": 50_000}
    with Cluster(folder / "cluster", memory_limit="400M", threads=1) as cluster:
        publish_rows(cluster, folder, "t", rows, "--keep-encoding", **options)
        yield lacuna.connect(cluster.host.config)


def case(name, reason, sql, rows, strict=True):
    mark = pytest.mark.xfail(strict=strict, raises=OutOfMemory, reason=reason)
    return pytest.param(sql, rows, id=name, marks=mark)


BEGUN = "a query can't be planned again once its answer has begun"
CASES = [
    case(
        "partitions",
        BEGUN,
        "SELECT lag(ts) OVER (PARTITION BY hash(ticket) ORDER BY ts) FROM t",
        ROWS,
    ),
    case(
        "frames",
        BEGUN,
        """SELECT sum(px) OVER w + stddev_pop(px) OVER w FROM t
        WINDOW w AS (PARTITION BY sym ORDER BY ts RANGE INTERVAL 1 DAY PRECEDING)""",
        ROWS,
    ),
    case(
        "bars",
        BEGUN,
        """SELECT px FROM t WHERE sym < 10 UNION ALL SELECT last(px ORDER BY ts) + max(px) FROM t
        GROUP BY sym, time_bucket(INTERVAL '100 ms', ts)""",
        ROWS // 5 + ROWS // 2,
    ),
    case(
        "asof",
        "a join of a million keys passes the host's limit",
        f"SELECT max(b.px) FROM t a ASOF JOIN t b USING (ticket, ts) HAVING count(b.px) = {ROWS}",
        1,
        strict=False,  # It fits in about one run of three.
    ),
]


@pytest.mark.parametrize(("sql", "rows"), CASES)
def test_it_spills(host, sql, rows):
    try:
        assert sum(map(len, host.sql(sql).batches())) == rows
    except lacuna.Error as error:
        if error.reason == "out_of_memory":
            raise OutOfMemory from error
        raise
