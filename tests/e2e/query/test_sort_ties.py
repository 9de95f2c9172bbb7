"""Rows that tie in an ORDER BY, of a query or of an aggregate, stand in the table's order."""

import numpy as np
import polars as pl
import pyarrow as pa
import pytest

from support.sql import ask, publish_rows

FILES, ROWS = 3, 20_000
mark, ts = pl.col("mark"), pl.col("ts")


@pytest.fixture(scope="module")
def trades(shared_cluster, tmp_path_factory):
    """Ties span row groups and files. `mark` has no order, so no tie-break by value can pass."""
    folder, draw = tmp_path_factory.mktemp("ties"), np.random.default_rng(1)
    parts = []
    for marks in draw.permutation(FILES * ROWS).reshape(FILES, -1):
        times = pa.array(draw.integers(0, 50, ROWS), mask=draw.random(ROWS) < 0.01)
        parts.append(pa.table({"sym": draw.choice(list("ABC"), ROWS), "ts": times, "mark": marks}))
        publish_rows(shared_cluster, folder, "tied", parts[-1], row_group_size=3001)
    return pl.from_arrow(pa.concat_tables(parts))


def by_time(rows, descending=False):
    return rows.sort("ts", descending=descending, nulls_last=True, maintain_order=True)


SORTS = {
    "FROM tied ORDER BY ts": by_time,
    "FROM tied ORDER BY ts::HUGEINT DESC": lambda rows: by_time(rows, True),
    "FROM tied ORDER BY ts LIMIT 5": lambda rows: by_time(rows)[:5],
    "FROM tied ORDER BY ts DESC LIMIT 900 OFFSET 700": lambda rows: by_time(rows, True)[700:1600],
    "FROM tied WHERE sym IN ('A', 'B', 'X', 'Y', 'Z', 'W') ORDER BY ts LIMIT 500": lambda rows: (
        by_time(rows.filter(pl.col("sym") != "C"))[:500]
    ),
    "FROM tied JOIN (SELECT DISTINCT sym FROM tied) USING (sym) ORDER BY ts": by_time,
    "FROM (FROM tied WHERE sym = 'B' UNION ALL FROM tied WHERE sym = 'A') ORDER BY ts": lambda rows: (
        by_time(pl.concat([rows.filter(sym="B"), rows.filter(sym="A")]))
    ),
    "FROM (FROM tied ORDER BY sym) ORDER BY ts": lambda rows: by_time(
        rows.sort("sym", maintain_order=True)
    ),
    "SELECT DISTINCT ON (sym) * FROM tied ORDER BY sym, ts DESC": lambda rows: (
        by_time(rows, True).unique("sym", keep="first").sort("sym")
    ),
    "WITH c AS MATERIALIZED (FROM tied) FROM c WHERE mark <= (SELECT max(mark) FROM c) ORDER BY ts": by_time,
    "FROM (SELECT DISTINCT ON (sym) * FROM (FROM tied ORDER BY ts)) ORDER BY sym": lambda rows: (
        by_time(rows).unique("sym", keep="first").sort("sym")
    ),
    "SELECT DISTINCT last_value(mark ORDER BY ts) OVER (PARTITION BY sym) AS mark FROM tied ORDER BY 1": lambda rows: (
        by_time(rows).unique("sym", keep="last").sort("mark")
    ),
    "SELECT mark FROM tied GROUP BY mark ORDER BY count(*)": lambda rows: rows.sort("mark"),
}


@pytest.mark.parametrize("sql", SORTS)
def test_a_sort_is_stable(shared_cluster, trades, sql):
    assert ask(shared_cluster.host, sql)["mark"].to_pylist() == SORTS[sql](trades)["mark"].to_list()


AGGREGATES = {
    "first(mark ORDER BY ts)": mark.first(),
    "last(mark ORDER BY ts)": mark.last(),
    "first(mark ORDER BY ts) - last(mark ORDER BY ts)": mark.first() - mark.last(),
    "first(mark ORDER BY ts DESC)": mark.filter(ts == 49).first(),
    "last(mark ORDER BY ts DESC NULLS FIRST)": mark.filter(ts == 0).last(),
    "last(mark ORDER BY ts // 10, ts % 10)": mark.last(),
    "last(lpad(mark::VARCHAR, 20 + mark::INT % 9, '0') ORDER BY ts)::BIGINT": mark.last(),
    "last(mark ORDER BY (ts // 10)::INT, (ts % 10)::SMALLINT)": mark.last(),
    "arg_max(mark, ts)": mark.filter(ts == 49).first(),
    "arg_max([mark], ts)[1]": mark.filter(ts == 49).first(),
    "arg_min(mark, ts, 3)[3]": mark.get(2),
    "list(mark ORDER BY ts)[100]": mark.get(99),
}


# A median keeps a query from being computed from partials.
@pytest.mark.parametrize("beside", ["", ", median(ts)"])
@pytest.mark.parametrize("call", AGGREGATES)
def test_an_aggregate_sees_ties_in_the_tables_order(shared_cluster, trades, call, beside):
    sql, rows, value = f"SELECT {call}{beside} FROM tied", by_time(trades), AGGREGATES[call]
    assert ask(shared_cluster.host, sql)[0].to_pylist() == [rows.select(value).item()]
    found = ask(shared_cluster.host, f"{sql} GROUP BY sym ORDER BY sym")[0].to_pylist()
    assert found == rows.group_by("sym").agg(value).sort("sym")["mark"].to_list()


def test_an_aggregate_takes_the_order_of_a_sorted_subquery(shared_cluster, trades):
    sql = """SELECT first(mark) AS a, last(mark) AS b, list(mark) AS c
        FROM (FROM tied ORDER BY make_timestamp(ts)) GROUP BY sym ORDER BY sym"""
    right = by_time(trades).group_by("sym").agg(a=mark.first(), b=mark.last(), c=mark)
    assert ask(shared_cluster.host, sql).to_pylist() == right.sort("sym").drop("sym").to_dicts()


@pytest.mark.parametrize("seed", range(4))
def test_every_limit_cuts_the_same_order(shared_cluster, tmp_path, seed):
    """Each file's first times tie with the last of the one before."""
    draw, table, parts = np.random.default_rng(seed), f"touching_{seed}", []
    times = np.sort(draw.integers(0, 8, 24))[:: 1 if seed % 2 else -1]
    for rows in np.split(np.arange(24), np.sort(draw.choice(np.arange(1, 24), 4, replace=False))):
        parts.append(pa.table({"ts": times[rows], "mark": rows}))
        publish_rows(shared_cluster, tmp_path, table, parts[-1], row_group_size=4)
    for word in ("ASC", "DESC"):
        for step in (1, 2):
            kept = pl.from_arrow(pa.concat_tables(parts)).filter(mark % step == 0)
            right = by_time(kept, word == "DESC")["mark"].to_list()
            where = "WHERE mark % 2 = 0" if step == 2 else ""
            for limit in range(1, len(right)):
                sql = f"SELECT mark FROM {table} {where} ORDER BY ts {word} LIMIT {limit}"
                assert [row for (row,) in shared_cluster.host.rows(sql)] == right[:limit], sql
