"""The short cuts of a small query: planning on a guessed version, and decoding ahead."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.hosts import refusal, sparse_files
from support.sql import ask, plain_duckdb, publish_rows, rows_of

ROWS = 50_001
QUERIES = [
    "SELECT * FROM {}",
    "SELECT bit_xor(hash(COLUMNS(*))) FROM {} WHERE coded = 7",
    "SELECT id, text, listed FROM {} WHERE word = 'w3' AND holed < 0.5",
    "SELECT word, count(holed), max(text) FROM {} WHERE id % 3 = 1 GROUP BY 1 ORDER BY 1",
    "SELECT id, word, listed FROM {} WHERE id BETWEEN 30000 AND 30002 AND plain > 0",
]


def one_row_group():
    random = np.random.default_rng(1)
    holes = random.random(ROWS) < 0.3
    return pa.table(
        {
            "id": np.arange(ROWS),
            "plain": random.integers(0, 1 << 40, ROWS),
            "coded": random.integers(0, 300, ROWS),
            "holed": pa.array(random.random(ROWS), mask=holes),
            "word": pa.array([f"w{n}" for n in random.integers(0, 9, ROWS)], mask=~holes),
            "text": [f"longer than twelve {n}" for n in random.integers(0, 1 << 30, ROWS)],
            "listed": [[n, None] for n in range(ROWS)],
        }
    )


@pytest.mark.parametrize(("compression", "pages"), [("zstd", "1.0"), ("snappy", "2.0")])
def test_one_row_group_gives_the_same_rows_cold_warm_and_damaged(
    make_cluster, tmp_path, compression, pages
):
    cluster = make_cluster(threads=4, memory_limit="8G", reuse=False)
    path = tmp_path / "t.parquet"
    layout = {"data_page_size": 30_000, "use_dictionary": ["coded", "word", "text"]}
    pq.write_table(
        one_row_group(), path, compression=compression, data_page_version=pages, **layout
    )
    cluster.publish("t", path)

    def check(queries):
        for sql in queries:
            expected = plain_duckdb().execute(sql.format(f"'{path}'")).fetch_arrow_table()
            assert rows_of(ask(cluster.host, sql.format("t"))) == rows_of(expected), sql

    check(QUERIES[:1] + QUERIES)
    fetched = cluster.host.chunk_bytes_fetched()
    with sparse_files(cluster.host)[0].open("r+b") as mirror:
        mirror.write(bytes(fetched // 2))
    check(QUERIES[:1])
    assert cluster.host.chunk_bytes_fetched() >= fetched * 1.4


def test_a_plan_for_the_last_version_decides_nothing(cluster, tmp_path):
    publish_rows(cluster, tmp_path, "t", pa.table({"a": [1]}))
    assert cluster.host.rows("SELECT count(*) FROM t") == [[1]]
    # The root alone answers this one, and the guessed root lacks the next one's column.
    token = publish_rows(cluster, tmp_path, "t", pa.table({"a": [2]}))
    reply = cluster.host.query("SELECT count(*) FROM t")
    assert (reply["rows"], reply["versions"]) == ([[2]], {"t": token})
    publish_rows(cluster, tmp_path, "t", pa.table({"a": [3], "b": [4]}))
    assert cluster.host.rows("SELECT sum(a), sum(b) FROM t") == [[6, 4]]

    cluster.origin.kill()
    assert refusal(cluster.host.query("SELECT c FROM t")) == ("stale", "latest_unconfirmed")
