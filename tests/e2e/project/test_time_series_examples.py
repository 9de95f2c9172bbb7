"""Runs the recipes of the page on time series, through the host and PostgreSQL's port."""

import re

import psycopg
import pyarrow as pa
import pytest

import lacuna
from harness.postgres import postgres_for
from harness.program import ROOT
from support.series import START_NANOS
from support.sql import ask, publish_rows, rows_of

PAGE = (ROOT / "docs/time-series.md").read_text()
RECIPES = dict(re.findall(r"^## (.*?)\n.*?^```sql\n(.*?)^```", PAGE, re.S | re.M))
# Without the columns of times.
ANSWERS = {
    "Bars": [["A", 10, 14, 10, 12], ["A", 20, 20, 20, 20], ["B", 5, 5, 5, 5]],
    "Bars with the gaps filled": [
        *(["A", 12, 6], ["A", 12, 0], ["A", 20, 4], ["A", 20, 0]),
        *(["B", None, 0], ["B", 5, 7], ["B", 5, 0], ["B", 5, 0]),
    ],
    "Each symbol's last quote": [["A", 11, 15], ["B", 4, 6]],
    "Running and rolling values": [
        *([1, 1, 10, 10], [2, 4, 12, 76 / 6], [3, 6, 12, 76 / 6]),
        *([4, 7, 5, 5], [5, 10, 13, 20]),
    ],
    "Exponentially weighted means and variances": [
        *([1, 10, 10, None], [2, 12, 12, 8], [3, 12, 12, 3.2]),
        *([4, 5, 5, None], [5, 16, 19, 17 * 32 / 21]),
    ],
    "Time-weighted means": [["A", (1 * 30 + 4 * 210) / 240], ["B", 2]],
    "The quote at each trade": [[1, 3.5], [2, -1], [3, 1], [4, 0], [5, -7]],
    "The quotes around each trade": [
        [1, 1, 13],
        [2, 2, 11],
        [3, 2, 11],
        [4, 0, None],
        [5, 0, None],
    ],
    "With the quote that prevails at the start": [
        *([1, 1, 13], [2, 3, 13], [3, 3, 13]),
        *([4, 1, 4], [5, 1, 11]),
    ],
}


def times(*seconds):
    return pa.array([START_NANOS + second * 10**9 for second in seconds], pa.timestamp("ns", "UTC"))


@pytest.fixture(scope="module")
def host(shared_cluster, tmp_path_factory):
    trades = {"ts": times(0, 30, 30, 60, 120), "symbol": list("AAABA"), "id": range(1, 6)}
    trades |= {"price": [10.0, 14, 12, 5, 20], "size": [1, 3, 2, 7, 4]}
    quotes = {"ts": times(0, 10, 30, 30), "symbol": list("ABAA")}
    quotes |= {"bid": [13.0, 4, 9, 11], "ask": [14.0, 6, 18, 15]}
    for name, columns in (("trades", trades), ("quotes", quotes)):
        publish_rows(shared_cluster, tmp_path_factory.mktemp(name), name, pa.table(columns))
    return shared_cluster.host


@pytest.fixture(scope="module")
def port(host):
    with postgres_for(host) as server, psycopg.connect(server.address, autocommit=True) as client:
        yield client


@pytest.mark.parametrize("heading", RECIPES)
def test_a_recipe(host, port, heading):
    answer = ask(host, RECIPES[heading])
    kept = [i for i, field in enumerate(answer.schema) if not pa.types.is_timestamp(field.type)]
    expected = [pytest.approx(row) for row in ANSWERS[heading]]
    assert rows_of(answer.select(kept)) == expected
    rows = sorted(port.execute(RECIPES[heading]).fetchall(), key=lambda row: row[0])
    assert [[row[i] for i in kept] for row in rows] == expected


def test_constants_may_be_parameters(host, port):
    sql = """SELECT ema(q.bid, ?), ema(q.bid, q.ts, ?) FROM trades t JOIN quotes q ON t.symbol =
        q.symbol AND q.ts BETWEEN prevailing(t.ts - ?::INTERVAL) AND t.ts WHERE t.id = 2"""
    values, expected = [0.25, "30 seconds", "1 second"], pytest.approx([11.75, 11])
    assert rows_of(lacuna.connect(host.config).sql(sql, values).to_arrow()) == [expected]
    assert port.execute(sql.replace("?", "%s"), values).fetchone() == expected


def test_a_users_macro_wins(host, tmp_path):
    (tmp_path / "mine.sql").write_text(
        "CREATE MACRO EMA(x, n) AS max(x) + n; CREATE MACRO prevailing(x) AS -x;"
        "CREATE MACRO ema_var(x) AS min(x); CREATE MACRO time_weighted_avg(n) AS TABLE SELECT n;"
    )
    host.run("define", tmp_path / "mine.sql")
    try:
        sql = """SELECT ema(size, 1), prevailing(2), ema_var(3) OVER (), (FROM time_weighted_avg(5)),
            system.main.ema(size, 1) FROM trades"""
        assert host.rows(sql) == [[8, -2, 3, 5, 4]]
    finally:
        lacuna.connect(host.config).undefine("mine.sql")


def test_earlier_rows_that_come_late_change_a_repeated_query(shared_cluster, tmp_path):
    sql = "SELECT time_weighted_avg(x, t), ema(x, t, 2), count(*) FROM late"
    for rows, answer in (
        ({"t": [0, 4], "x": [8, 0]}, [8, 2, 2]),
        ({"t": [2], "x": [4]}, [6, 3, 3]),
    ):
        publish_rows(shared_cluster, tmp_path, "late", pa.table(rows))
        assert shared_cluster.host.rows(sql) == [pytest.approx(answer)]
