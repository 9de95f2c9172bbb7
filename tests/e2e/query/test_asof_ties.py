"""Among equal times an ASOF join takes the last row when it looks back, and the first when it looks ahead."""

import numpy as np
import polars as pl
import pyarrow as pa
import pytest

from support.sql import ask, publish_rows

FILES, TIMES = 4, 6000


@pytest.fixture(scope="module")
def market(shared_cluster, tmp_path_factory):
    """Ties span row groups and files. `mark` has no order, so no tie-break by value can pass."""
    folder, draw = tmp_path_factory.mktemp("ties"), np.random.default_rng(1)
    marks = draw.permutation(FILES * 5 * TIMES).reshape(FILES, -1)
    parts = []
    for number, mark in enumerate(marks):
        ts = np.sort(draw.integers(0, TIMES, len(mark))) + number // 2 * TIMES
        columns = {
            "sym": draw.choice(list("ABC"), len(mark)),
            "ts": pa.array(ts, mask=mark % 101 == 0),
        }
        parts.append(pa.table({**columns, "mark": mark, "half": np.full(len(mark), number // 2)}))
        publish_rows(shared_cluster, folder, "tied", parts[-1], row_group_size=3001)
    ts = np.arange(-2, 2 * TIMES + 2)
    trades = pa.table({"sym": draw.choice(list("ABCD"), len(ts)), "ts": ts})
    publish_rows(shared_cluster, folder, "deals", trades, row_group_size=1000)
    return shared_cluster.host, pl.from_arrow(trades), pl.from_arrow(pa.concat_tables(parts))


def polars_marks(trades, quotes, sign=">="):
    quotes = quotes.drop_nulls("ts").sort("ts", maintain_order=True)
    way = {"strategy": "backward" if ">" in sign else "forward", "allow_exact_matches": "=" in sign}
    joined = trades.join_asof(quotes, on="ts", by="sym", check_sortedness=False, **way)
    return joined.drop_nulls("mark")["mark"].to_list()


def marks(host, right="tied", sign=">=", kind="", left="deals", time="{}.ts", before=""):
    on = f"t.sym = q.sym AND {time.format('t')} {sign} {time.format('q')}"
    join = f"{left} t ASOF {kind} JOIN {right} q ON {on}"
    sql = f"{before} SELECT q.mark FROM {join} WHERE t.ts + q.mark IS NOT NULL ORDER BY t.ts"
    return ask(host, sql)["mark"].to_pylist()


@pytest.mark.parametrize("sign", [">=", ">", "<=", "<"])
def test_every_kind_of_join_agrees_with_polars(market, sign):
    host, trades, quotes = market
    right = polars_marks(trades, quotes, sign)
    assert len(right) > TIMES
    for kind in ("", "LEFT", "RIGHT", "FULL"):
        assert marks(host, sign=sign, kind=kind) == right, kind
    for time in (
        "{}.ts::DOUBLE",
        "{}.ts::INTEGER",
        "to_seconds({}.ts)",
        "printf('%09d', {}.ts + 5)",
    ):
        assert marks(host, sign=sign, time=time) == right, time
    # So few rows on the left make the engine join in a loop.
    few = "(FROM deals WHERE ts > 3000 LIMIT 9)"
    assert marks(host, sign=sign, left=few, time="{}.ts::DOUBLE") == polars_marks(
        trades.filter(pl.col("ts") > 3000).head(9), quotes, sign
    )


@pytest.mark.parametrize(
    "subquery",
    [
        "SELECT mark, ts, sym FROM tied WHERE mark >= 0",
        "FROM tied ORDER BY ts",
        "FROM tied LIMIT 10000000",
        "FROM tied WHERE half = 0 UNION ALL FROM tied WHERE half = 1",
        "SELECT DISTINCT * FROM tied",
        "SELECT DISTINCT ON (mark) * FROM tied",
        "FROM tied QUALIFY row_number() OVER (PARTITION BY mark) = 1",
        "FROM tied JOIN (VALUES ('C'), ('B'), ('A')) v(sym) USING (sym)",
        "FROM tied WHERE sym IN (SELECT sym FROM deals)",
        "FROM tied a WHERE EXISTS (FROM deals b WHERE b.sym = a.sym AND b.ts <> a.mark)",
        "SELECT sym, ts, unnest([mark]) AS mark FROM tied",
        "SELECT a.* FROM tied a ASOF LEFT JOIN deals b ON a.ts >= b.ts",
        "WITH a AS MATERIALIZED (FROM tied) FROM a WHERE half = 0 UNION ALL FROM a WHERE half = 1",
    ],
)
def test_a_subquery_or_a_cte_keeps_the_tables_order(market, subquery):
    host, trades, quotes = market
    right = polars_marks(trades, quotes)
    assert marks(host, f"({subquery})") == right
    assert marks(host, f"({subquery})", kind="FULL") == right
    for how in ("", "MATERIALIZED", "NOT MATERIALIZED"):
        twice = "(FROM deals WHERE EXISTS (FROM m))"
        assert marks(host, "m", left=twice, before=f"WITH m AS {how} ({subquery})") == right, how


def test_an_order_by_or_a_grouping_gives_its_own_order(market):
    host, trades, quotes = market
    assert marks(host, "(FROM tied ORDER BY mark DESC)") == polars_marks(
        trades, quotes.sort("mark", descending=True)
    )
    assert marks(host, "(SELECT sym, ts, mark FROM tied GROUP BY ALL)") == polars_marks(
        trades, quotes.sort("mark")
    )


def test_rows_that_are_in_the_query_go_as_they_are_written(market):
    host, *_ = market
    for right in ("(VALUES (1, 5), (1, 9), (1, 7))", "(SELECT 1, unnest FROM unnest([5, 9, 7]))"):
        for sign, mark in ((">=", 7), ("<=", 5)):
            sql = f"SELECT q.mark FROM (SELECT 1 AS ts) t ASOF JOIN {right} q(ts, mark) ON t.ts {sign} q.ts"
            assert host.rows(sql) == [[mark]]


def test_a_nested_column_and_a_tolerance(market):
    host, trades, quotes = market
    sql = "SELECT q.box FROM deals t ASOF JOIN (SELECT *, [mark] AS box FROM tied) q ON t.sym = q.sym AND t.ts >= q.ts AND t.ts - q.ts < 100000 ORDER BY t.ts"
    assert [box[0] for box in ask(host, sql)["box"].to_pylist()] == polars_marks(trades, quotes)
