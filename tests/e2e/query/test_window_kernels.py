"""Each window function, over each kind of frame, gives what plain DuckDB gives."""

import duckdb
import pytest

from support.series import assert_same, publish_ticks, random_ticks, with_integer_times
from support.sql import ask

ORDERS = {"shuffled": [], "by_time": ["ts"], "by_symbol": ["sym", "ts"]}
AGGREGATES = [
    *("count(*)", "count(venue)", "count(*) FILTER (x > 100)", "sum(size)", "sum(size::HUGEINT)"),
    *("sum(wild)", "sum(x::DECIMAL(9, 2))", "sum(size::SMALLINT) FILTER (x < 99)", "avg(wild)"),
    *("avg(size::INT)", "avg(x::DECIMAL(12, 3))", "min(wild)", "max(wild)", "max(x::REAL)"),
    *("min(ts)", "stddev(x)", "var_pop(size)", "covar_samp(x, size)", "corr(x, size)"),
    *("median(wild)", "median(size)", "quantile_cont(x, 0.9)"),
    *("quantile_disc(x, 0.7)", "quantile_disc(x, 3e-1)", "quantile_disc(x, 0)"),
]
# Their values depend on the order of ties.
ENDS = ["first_value(x)", "last_value(nullif(size % 3, 0) IGNORE NULLS)", "last(size::SMALLINT)"]
ROWS = [
    *("UNBOUNDED PRECEDING", "CURRENT ROW", "7 PRECEDING", "700 PRECEDING"),
    *("BETWEEN 9 PRECEDING AND 4 PRECEDING", "BETWEEN UNBOUNDED PRECEDING AND 600 PRECEDING"),
    *("BETWEEN 2 FOLLOWING AND 30 FOLLOWING", "BETWEEN 3 PRECEDING AND UNBOUNDED FOLLOWING"),
]
RANGES = [
    *("", "ORDER BY ts", "ORDER BY ts RANGE CURRENT ROW"),
    "ORDER BY ts RANGE to_nanoseconds(9) PRECEDING",
    "ORDER BY ts NULLS FIRST RANGE to_nanoseconds(900) PRECEDING",
    "ORDER BY ts DESC RANGE BETWEEN to_nanoseconds(9) PRECEDING AND to_nanoseconds(3) FOLLOWING",
    "ORDER BY ts RANGE BETWEEN to_nanoseconds(30) PRECEDING AND to_nanoseconds(1) PRECEDING",
    "ORDER BY size::INT RANGE BETWEEN CURRENT ROW AND 5 FOLLOWING",
]


@pytest.fixture(scope="module", params=ORDERS)
def compare(request, shared_cluster, tmp_path_factory):
    name, ticks = f"framed_{request.param}", random_ticks(len(request.param), 5000, 6000)
    if keys := ORDERS[request.param]:
        ticks = ticks.sort_by([(key, "ascending") for key in keys])
    ticks = publish_ticks(shared_cluster, tmp_path_factory.mktemp("framed"), name, ticks)
    plain = duckdb.connect(config={"threads": 1})
    plain.execute("CREATE MACRO to_nanoseconds(n) AS n")
    plain.from_arrow(with_integer_times(ticks)).create(name)

    def check(calls, window):
        """For DuckDB, a `~` stands for the table's order."""
        values = ", ".join(f"{call} OVER w" for call in calls)
        sql = f"SELECT {values} FROM {name} WINDOW w AS (PARTITION BY sym {window})"
        # Its own sliding median fails at a NaN.
        theirs = (
            sql.replace("median(wild) OVER w", "list_median(list(wild) OVER w)")
            if "ROWS 7" in window
            else sql
        )
        expected = plain.sql(theirs.replace("~", ", id") + " ORDER BY id").fetch_arrow_table()
        assert_same(ask(shared_cluster.host, sql.replace("~", "")), expected)

    return check


@pytest.mark.parametrize("frame", ROWS)
def test_frames_of_rows(compare, frame):
    compare(AGGREGATES + ENDS, f"ORDER BY ts~ ROWS {frame}")


@pytest.mark.parametrize("window", RANGES)
def test_frames_of_values(compare, window):
    compare(AGGREGATES, window)


@pytest.mark.parametrize(
    ("calls", "window"),
    [
        (["row_number()", "lag(x)", "lag(venue, 3, sym)", "lag(ts, 900)", "lag(x, 0)"], "ts~"),
        (["lead(wild)", "lead(venue, 2, 'none')", "lag(size, -900, id)"], "ts~"),
        (["first_value(venue)", "last_value(venue IGNORE NULLS)"], "ts~ ROWS 4 PRECEDING"),
        (["rank()", "dense_rank()"], "ts"),
    ],
)
def test_neighbours_and_ranks(compare, calls, window):
    compare(calls, f"ORDER BY {window}")


@pytest.mark.parametrize("call", ["median(x::REAL)", "mad(x)"])
def test_a_sliding_quantile_of_the_engine_takes_a_nan(shared_cluster, call):
    rows = "(SELECT i, if(i = 9, 'nan'::DOUBLE, 0) AS x FROM range(100) t(i))"
    sql = f"SELECT {call} OVER (ORDER BY i ROWS 7 PRECEDING) AS v FROM {rows}"
    assert ask(shared_cluster.host, sql)["v"].to_pylist() == [0] * 100
