"""What a scan works out once for many rows gives the answers of an engine that does not."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.sql import ask, plain_duckdb, rows_of

ROWS = 60_000
# New York's clocks go back an hour in the middle, and a day begins there before that.
FIRST_SECOND = 1_825_559_400
ZONES = ["UTC", "America/New_York", "Asia/Kathmandu", "Australia/Lord_Howe"]


def ticks(seed, rows):
    random, row = np.random.default_rng(seed), np.arange(rows)
    seconds = FIRST_SECOND + np.sort(random.integers(4 * 3600, size=rows))
    symbol = pa.array([f"a symbol, number {n}" for n in random.zipf(1.5, rows) % 40])
    price = random.choice([-0.0, 0.0, 1.5, 2.25, np.nan, np.inf], rows)
    return pa.table(
        {
            "ts": pa.array(seconds * 10**9, pa.timestamp("ns", "UTC")),
            "id": row,
            "symbol": symbol,
            # Its first null comes late, in the middle of a vector that spans two pages.
            "holed": pa.array(symbol.to_pylist(), mask=(row > 9_100) & (row % 7 == 0)),
            # It outgrows its dictionary.
            "note": [f"note {n if n > 30_000 else n % 5}" for n in row],
            "price": price,
            "size": pa.array(random.integers(9, size=rows), mask=row % 20_011 == 20_010),
            "step": pa.array(row // 5_000, mask=row // 5_000 == 3),
            "noise": random.random(rows),
        }
    )


@pytest.fixture(scope="module")
def oracle(shared_cluster, tmp_path_factory):
    folder, engine = tmp_path_factory.mktemp("shortcuts"), plain_duckdb()
    for name, rows in (("tape", ticks(1, ROWS)), ("orders", ticks(2, 12_000)[5_000:])):
        path = folder / f"{name}.parquet"
        paging = {"max_rows_per_page": 3_000, "dictionary_pagesize_limit": 20_000}
        pq.write_table(rows, path, use_dictionary=rows.column_names[2:7], **paging)
        shared_cluster.publish(name, path, "--keep-encoding")
        engine.execute(f"CREATE TABLE {name} AS FROM '{path}'")
    return engine


def assert_alike(cluster, oracle, sql, zone="UTC"):
    oracle.execute(f"SET TimeZone = '{zone}'")
    sql = f"FROM ({sql}) ORDER BY ALL"
    expected = rows_of(oracle.execute(sql).fetch_arrow_table())
    assert expected, sql
    assert rows_of(ask(cluster.host, sql, time_zone=zone)) == expected, sql


def test_dictionaries_last_across_pages_and_late_nulls(shared_cluster, oracle):
    for sql in [
        "SELECT id, holed, note, size, upper(holed), holed IS NULL, size + 1 FROM tape",
        "SELECT id, note, size FROM tape WHERE holed = 'a symbol, number 3'",
        "SELECT id, holed FROM tape WHERE note = 'note 2' OR note = 'note 40000'",
        "SELECT t.id, o.id FROM tape t JOIN orders o USING (holed, noise) UNION SELECT 0, 0",
    ]:
        assert_alike(shared_cluster, oracle, sql)


@pytest.mark.parametrize(
    "keys", ["holed", "step", "step, holed", "size, step", "note, id // 7000, step", "symbol, size"]
)
def test_rows_are_grouped_beside_keys_that_seldom_change(shared_cluster, oracle, keys):
    # A median is never reused, so this is the engine's own grouping.
    totals = "count(*), sum(size)::BIGINT, min(price), max(price), median(id)"
    assert_alike(shared_cluster, oracle, f"SELECT {keys}, {totals} FROM tape GROUP BY ALL")


@pytest.mark.parametrize("zone", ZONES)
def test_units_of_time_change_at_the_right_row(shared_cluster, oracle, zone):
    fields = "hour(ts), minute(ts), ts::DATE, date_trunc('minute', ts), hour(ts::TIMESTAMP)"
    assert_alike(shared_cluster, oracle, f"SELECT id, {fields} FROM tape", zone)


def test_text_keys_drop_only_rows_that_have_no_match(shared_cluster, oracle):
    few = "(FROM orders WHERE symbol LIKE '%1_' AND id % 50 = 0)"
    for sql in [
        f"SELECT t.id FROM tape t SEMI JOIN {few} o USING (holed) WHERE t.size > 4",
        "SELECT id FROM tape WHERE note IN ('note 1', 'note 50000', NULL) AND noise < 0.9",
        "SELECT id FROM tape WHERE holed IN ('a symbol, number 11', 'a symbol, number 12')",
    ]:
        assert_alike(shared_cluster, oracle, sql)


@pytest.mark.parametrize("order", [">=", ">", "<=", "<"])
@pytest.mark.parametrize("keys", ["symbol", "holed", "symbol, size"])
def test_an_asof_join_finds_the_match_of_each_keys_first_row(shared_cluster, oracle, keys, order):
    same = " AND ".join(f"o.{key} = t.{key}" for key in keys.split(", "))
    orders = "(FROM orders WHERE id < 10000)"
    sql = (
        f"SELECT o.id, epoch(t.ts) FROM {orders} o ASOF JOIN tape t ON {same} AND o.ts {order} t.ts"
    )
    assert_alike(shared_cluster, oracle, sql)


def test_an_asof_join_takes_left_rows_that_have_no_key(shared_cluster, oracle):
    sql = """SELECT o.id, t.id FROM (FROM tape WHERE step IS NULL) o
        ASOF LEFT JOIN tape t ON o.step = t.step AND o.ts >= t.ts"""
    assert_alike(shared_cluster, oracle, sql)


@pytest.mark.parametrize(
    "rows", ["id = 41234", "id BETWEEN 7000 AND 7100", "id > 5000", "size < 8"]
)
def test_columns_that_are_decoded_ahead_midway_stay_in_step(shared_cluster, oracle, rows):
    sql = f"SELECT id, holed, note, size, step, noise FROM tape WHERE {rows}"
    assert_alike(shared_cluster, oracle, sql)


def test_a_join_that_is_totalled_twice_under_a_limit_runs_once(shared_cluster, oracle):
    sql = """WITH j AS (SELECT t.symbol, o.size, 0 AS zero FROM tape t, orders o WHERE t.id = o.id)
        SELECT symbol, avg(size) FROM j GROUP BY 1 UNION ALL SELECT 'all', avg(size) FROM j
        ORDER BY 1 LIMIT 100"""
    assert_alike(shared_cluster, oracle, sql)
    assert rows_of(ask(shared_cluster.host, f"EXPLAIN {sql}"))[0][1].count("HASH_JOIN") == 1


def test_buffers_of_any_size_arrive_whole(shared_cluster, oracle):
    sql = "SELECT id, repeat(note, 9), size::TINYINT, noise, step IS NULL FROM tape"
    assert_alike(shared_cluster, oracle, sql)
