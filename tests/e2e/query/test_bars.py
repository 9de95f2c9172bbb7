"""GROUP BY a bucket of time gives what plain DuckDB gives."""

import duckdb
import pytest

from support.series import assert_same, publish_ticks, random_ticks
from support.sql import ask, rows_of

ORDERS = {"shuffled": [], "by_time": ["ts"], "by_symbol": ["sym", "ts"]}
SECOND = "time_bucket(INTERVAL 1 SECOND, ts)"
OHLC = "first(x ORDER BY ts~), max(wild), min(wild), last(venue ORDER BY ts~), sum(size), count(*)"
QUERIES = [
    f"SELECT sym, {SECOND}, {OHLC} FROM ticks GROUP BY 1, 2",
    f"SELECT {SECOND} AS s, size::SMALLINT % 7 AS k, {OHLC} FROM ticks GROUP BY s, k",
    f"SELECT time_bucket(INTERVAL 100 MILLISECOND, ts), {OHLC} FROM ticks GROUP BY 1",
    f"SELECT date_trunc('hour', ts), wild, {OHLC} FROM ticks GROUP BY ALL",
    f"SELECT time_bucket(INTERVAL 2 DAY, DATE '2000-01-01' + id::INT), {OHLC} FROM ticks GROUP BY 1",
    f"SELECT {SECOND}, venue || sym FROM ticks GROUP BY 1, 2",
    f"""SELECT sym, {SECOND}, count(*) FILTER (x > 100), avg(x) FILTER (venue = 'N'), stddev(x),
    sum(x::DECIMAL(9, 2)), list(7) FROM ticks GROUP BY 1, 2""",
]


@pytest.fixture(scope="module", params=ORDERS)
def table(request, shared_cluster, tmp_path_factory):
    name, ticks = f"bars_{request.param}", random_ticks(len(request.param), 60_000, 4 * 10**13)
    if keys := ORDERS[request.param]:
        ticks = ticks.sort_by([(key, "ascending") for key in keys])
    plain = duckdb.connect(config={"threads": 1})
    plain.execute("SET TimeZone = 'UTC'")
    folder = tmp_path_factory.mktemp("bars")
    plain.from_arrow(publish_ticks(shared_cluster, folder, name, ticks)).create(name)
    return name, plain


@pytest.mark.parametrize("number", range(len(QUERIES)))
def test_bars(shared_cluster, table, number):
    name, plain = table
    # Without the filter, partials would answer most of these.
    sql = QUERIES[number].replace("ticks", f"{name} WHERE random() < 2") + " ORDER BY 1, 2"
    expected = plain.sql(sql.replace("~", ", id")).fetch_arrow_table()
    assert_same(ask(shared_cluster.host, sql.replace("~", "")), expected)
    assert "BARS" in str(rows_of(ask(shared_cluster.host, "EXPLAIN " + sql.replace("~", ""))))


def test_bars_with_lists_of_their_rows(shared_cluster, table):
    name, plain = table
    sql = f"SELECT sym, {SECOND}, list_sum(list(size)) FROM {name} GROUP BY 1, 2 ORDER BY 1, 2"
    assert_same(ask(shared_cluster.host, sql), plain.sql(sql).fetch_arrow_table())
