"""A fill that is large enough to use several connections to an origin."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.sql import plain_duckdb

ROWS = 100_003
GROUPS = 12


@pytest.fixture
def source(tmp_path):
    random, rows = np.random.default_rng(1), ROWS * GROUPS
    columns = {
        "id": np.arange(rows),
        "plain": random.integers(0, 1 << 60, rows),
        "coded": random.integers(0, 30_000, rows),
        "holed": pa.array(random.random(rows), mask=random.random(rows) < 0.3),
        "time": pa.array(random.integers(0, 1 << 50, rows), pa.timestamp("us")),
        "text": pa.array(random.integers(0, 1 << 30, rows)).cast(pa.string()),
    }
    path = tmp_path / "t.parquet"
    pq.write_table(pa.table(columns), path, row_group_size=ROWS, use_dictionary=["coded"])
    return path


@pytest.mark.parametrize("peers", [True, False])
def test_a_fill_over_several_connections_fetches_each_chunk_once(make_cluster, source, peers):
    cluster = make_cluster(peers=peers)
    cluster.publish("t", source)
    sql = "SELECT bit_xor(hash(COLUMNS(*))) FROM {}"
    expected = plain_duckdb().execute(sql.format(f"'{source}'")).fetchone()
    assert cluster.host.rows(sql.format("t")) == [list(expected)]
    assert cluster.host.chunk_bytes_fetched() == cluster.host.status()["held_bytes"] > 32 << 20
