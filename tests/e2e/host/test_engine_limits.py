"""The engine's memory cap, spilling, and sharing of threads."""

import concurrent.futures
import contextlib
import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import memory
from harness.host_client import HostConnection
from harness.program import wait_until
from support.sql import plain_duckdb, publish_rows

MEMORY_BYTES = 160 * 10**6
CAP_BYTES = 400 * 10**6
ROWS = 4_000_000
# Each row has 200 bytes of text once it is decoded, which makes five times the memory.
TEXT = "(SELECT i, k, repeat(k::VARCHAR, 200)[:200] AS text FROM wide)"


@pytest.fixture
def small_host(make_cluster, tmp_path):
    cluster = make_cluster(memory_limit=MEMORY_BYTES, threads=2)
    plain_duckdb().execute(
        f"COPY (SELECT i, i * 7919 % {ROWS} AS k FROM range({ROWS}) t(i)) "
        f"TO '{tmp_path}/wide.parquet'"
    )
    cluster.publish("wide", tmp_path / "wide.parquet")
    return cluster.host


@pytest.mark.release_only
@pytest.mark.parametrize("skipped", [150_000, 400_000, 900_000])
def test_a_large_offset_spills(small_host, skipped):
    for columns, keys in (("k", "k, text"), ("k, i, text[:100]", "k")):
        sql = f"SELECT {columns} FROM {TEXT} ORDER BY {keys} LIMIT 3 OFFSET {skipped}"
        reply = small_host.query(sql)
        assert [row[0] - skipped for row in reply.get("rows", [])] == [0, 1, 2], reply


@pytest.mark.release_only
@pytest.mark.parametrize("direction", ["ASC", "DESC"])
def test_a_top_n_too_large_to_rank_still_prunes(make_cluster, tmp_path, direction):
    cluster = make_cluster(memory_limit=MEMORY_BYTES, threads=2)
    # Each row group overlaps its neighbours.
    times = np.arange(ROWS) + np.random.default_rng(1).integers(150_000, size=ROWS)
    publish_rows(cluster, tmp_path, "late", pa.table({"t": times}), row_group_size=100_000)
    skipped = 700_000
    sql = f"SELECT t FROM late ORDER BY t {direction} LIMIT 3 OFFSET {skipped}"
    in_order = np.sort(times)[:: 1 if direction == "ASC" else -1]
    assert cluster.host.rows(sql) == [[t] for t in in_order[skipped : skipped + 3]]
    held = cluster.host.status()["held_chunks"]
    cluster.host.rows("SELECT sum(t) FROM late")
    assert held < cluster.host.status()["held_chunks"] / 2


@pytest.mark.release_only
@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT k AS n, text FROM {TEXT} ORDER BY k",
        "SELECT row_number() OVER (PARTITION BY k % 1024 ORDER BY k) * 1024 - 1024 + k % 1024 "
        f"AS n, text FROM {TEXT}",
        f"SELECT q.k AS n, q.text FROM wide t ASOF JOIN {TEXT} q "
        "ON t.i % 1024 = q.k % 1024 AND t.i >= q.k",
    ],
    ids=["sort", "window", "asof"],
)
def test_five_times_the_memory_spills_and_streams(small_host, sql):
    idle_bytes = small_host.peak_memory_bytes()
    connection = HostConnection(small_host.socket)
    connection.request("POST", "/v1/query", json.dumps({"sql": sql, "format": "arrow"}).encode())
    response = connection.getresponse()
    assert response.status == 200, response.read()
    total = size = 0
    spilled = False
    for batch in pa.ipc.open_stream(response):
        total += int(batch["n"].to_numpy().sum())
        size += batch.nbytes
        spilled = spilled or any((small_host.data / "spill").glob("*/*"))
    assert total == ROWS * (ROWS - 1) // 2
    assert spilled and size > 5 * MEMORY_BYTES
    # A limit this small is all needed by one thread's sort, and is below the least that is enforced.
    assert small_host.peak_memory_bytes() < idle_bytes + 1.5 * MEMORY_BYTES
    wait_until(lambda: not any((small_host.data / "spill").glob("*/*")), "the spill to be removed")


@pytest.mark.release_only
def test_what_duckdb_does_not_count_is_refused_at_the_cap(make_cluster):
    host = make_cluster(memory_limit=CAP_BYTES).host
    for sql in (
        "SELECT median(i) FROM range(100000000) t(i)",  # One vector that doubles.
        "SELECT cardinality(histogram(i)) FROM range(20000000) t(i)",  # Many small nodes.
        "SELECT length(repeat('x', 1000000000 + i)) FROM range(2) t(i)",  # One large value.
        "SELECT sum(length(repeat(i::VARCHAR, 200000))) FROM range(10000) t(i)",  # Many.
    ):
        with memory.watching(host.pid) as peak:
            assert host.query(sql).get("reason") == "out_of_memory", sql
        assert max(peak.bytes, host.peak_memory_bytes()) <= CAP_BYTES, sql
        assert host.rows("SELECT median(i) FROM range(1000001) t(i)") == [[500_000]]


@pytest.mark.release_only
def test_a_state_that_fits_once_is_stopped_as_it_is_copied(make_cluster):
    """With two threads, DuckDB copies the map in one step that it can't interrupt."""
    cap_bytes = 700 * 10**6
    host = make_cluster(memory_limit=cap_bytes, threads=2).host
    with memory.watching(host.pid) as peak:
        reply = host.query("SELECT cardinality(histogram(i)) FROM range(8000000) t(i)")
    assert reply.get("reason") == "out_of_memory"
    assert max(peak.bytes, host.peak_memory_bytes()) <= cap_bytes


@pytest.mark.release_only
def test_queries_that_end_while_the_host_is_at_its_cap_do_not_stop_it(make_cluster):
    """Ending an aggregate allocates, in destructors that can't take an exception."""
    host = make_cluster(memory_limit=CAP_BYTES, reuse=False).host  # so that each of them is run
    hog = "SELECT cardinality(histogram(i)) FROM range(20000000) t(i)"
    groups = "SELECT count(m) FROM (SELECT median(i) AS m FROM range(3000) t(i) GROUP BY i)"
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        hogs = [pool.submit(host.query, hog) for _ in range(4)]
        with contextlib.closing(HostConnection(host.socket)) as connection:
            while not all(each.done() for each in hogs):
                reply = connection.query(groups)
                assert reply.get("rows") == [[3000]] or reply["reason"] == "out_of_memory"
    assert [each.result()["reason"] for each in hogs] == ["out_of_memory"] * 4
    assert host.rows(groups) == [[3000]]


def test_short_queries_are_answered_while_an_endless_one_has_every_thread(small_host):
    endless = HostConnection(small_host.socket)
    sql = "SELECT sum(hash(a.i, b.k)) FROM wide a, wide b"
    endless.request("POST", "/v1/query", json.dumps({"sql": sql}).encode())
    wait_until(lambda: small_host.status()["held_chunks"] > 0 or small_host.cpu_seconds() > 1, "it")

    def short(i):
        with contextlib.closing(HostConnection(small_host.socket)) as connection:
            return connection.query(f"SELECT k FROM wide WHERE i = {i}")["rows"]

    wanted = range(0, ROWS, ROWS // 16)
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        assert list(pool.map(short, wanted)) == [[[i * 7919 % ROWS]] for i in wanted]
    assert small_host.status()["queries"]["running"] == 1
    endless.close()
    wait_until(lambda: small_host.status()["queries"]["running"] == 0, "it to be cancelled")


@pytest.mark.release_only
def test_an_asof_join_that_spills_matches_short_keys(cluster, tmp_path):
    cluster.host.restart(memory_limit="200MB", threads=1)
    rows = """SELECT if(i % 5 = 0, 'S1', 'a_very_long_symbol_0') sym, make_timestamp(i) ts, i id,
        'some longer text ' || i note FROM range(900000) r(i) ORDER BY """
    engine = plain_duckdb()
    for name, order in {"t": "i", "q": "hash(i)"}.items():
        table = engine.sql(rows + order).fetch_arrow_table()
        pq.write_table(table, tmp_path / f"{name}.parquet", row_group_size=130_000)
        cluster.publish(name, tmp_path / f"{name}.parquet")
    join = "t ASOF JOIN q ON t.sym = q.sym AND t.ts >= q.ts"
    assert len(cluster.host.arrow(f"SELECT t.id, q.note, q.ts FROM {join} ORDER BY 1")) == 900_000
