"""Rows that tie in a window stand in the table's order, and a window gives its rows in that order."""

import numpy as np
import polars as pl
import pyarrow as pa
import pytest

from support.sql import ask, publish_rows

FILES, ROWS = 3, 20_000
BY_TIME = "OVER (PARTITION BY sym ORDER BY ts {})"
mark, gappy = pl.col("mark"), pl.col("gappy")


@pytest.fixture(scope="module")
def trades(shared_cluster, tmp_path_factory):
    """Ties span row groups and files. `mark` has no order, so no tie-break by value can pass."""
    folder, draw = tmp_path_factory.mktemp("ties"), np.random.default_rng(1)
    parts = []
    for marks in draw.permutation(FILES * ROWS).reshape(FILES, -1):
        keys = {"sym": draw.choice(list("ABC"), ROWS), "ts": draw.integers(0, 500, ROWS)}
        parts.append(
            pa.table({**keys, "mark": marks, "gappy": pa.array(marks, mask=marks % 3 > 0)})
        )
        publish_rows(shared_cluster, folder, "windowed", parts[-1], row_group_size=3001)
    return pl.from_arrow(pa.concat_tables(parts))


def by_time(trades, value):
    """`value` of the rows in a stable order of time, put back into the table's."""
    rows = trades.with_row_index().sort("ts", maintain_order=True)
    return rows.with_columns(value=value).sort("index")["value"].to_list()


CALLS = {
    f"lag(mark) {BY_TIME.format('')}": mark.shift().over("sym"),
    "row_number() OVER (ORDER BY ts)": pl.int_range(1, pl.len() + 1),
    f"sum(mark) {BY_TIME.format('ROWS 1 PRECEDING')}": (mark + mark.shift(fill_value=0)).over("sym"),
    # Rows that tie are still peers.
    f"last_value(mark) {BY_TIME.format('')}": mark.last().over("sym", "ts"),
    f"last_value(gappy IGNORE NULLS) {BY_TIME.format('')}": gappy.forward_fill().over("sym"),
    f"first(mark) {BY_TIME.format('RANGE CURRENT ROW')}": mark.first().over("sym", "ts"),
    f"rank() {BY_TIME.format('')}": pl.col("ts").rank("min").over("sym"),
    "count(*) OVER (PARTITION BY sym)": pl.len().over("sym"),
    "lag(mark) OVER (PARTITION BY sym ORDER BY ts, mark)": mark.shift().over("sym", order_by=["ts", "mark"]),
}  # fmt: skip


def right_values(trades, call):
    values = by_time(trades, CALLS[call])
    if "IGNORE NULLS" not in call:
        return values
    filled = trades.with_columns(gappy=pl.Series(values))
    return by_time(filled, gappy.last().over("sym", "ts"))


@pytest.mark.parametrize("call", CALLS)
def test_a_window_agrees_with_a_stable_sort(shared_cluster, trades, call):
    found = ask(shared_cluster.host, f"SELECT {call} FROM windowed")[0].to_pylist()
    assert found == right_values(trades, call)


def test_no_window_changes_the_ties_of_another(shared_cluster, trades):
    calls = list(reversed(CALLS))
    found = ask(shared_cluster.host, f"SELECT {', '.join(calls)}, lag(mark) OVER () FROM windowed")
    right = [*(right_values(trades, call) for call in calls), trades["mark"].shift().to_list()]
    assert [column.to_pylist() for column in found.columns] == right


@pytest.mark.parametrize(
    "rows",
    [
        "(FROM windowed LIMIT 1000000)",
        "(FROM windowed WHERE sym = 'A' UNION ALL FROM windowed WHERE sym <> 'A')",
        "windowed JOIN (SELECT DISTINCT sym FROM windowed) USING (sym)",
        "(WITH w AS MATERIALIZED (FROM windowed) FROM w)",
    ],
)
def test_ties_keep_the_order_of_a_subquery(shared_cluster, trades, rows):
    sql = f"SELECT lag(mark) OVER (PARTITION BY sym) AS before FROM {rows} ORDER BY mark"
    right = trades.with_columns(before=mark.shift().over("sym")).sort("mark")["before"]
    assert ask(shared_cluster.host, sql)[0].to_pylist() == right.to_list()


def test_ties_keep_the_order_of_a_list(shared_cluster):
    for rows in ("(SELECT 1 AS k, unnest([3, 1, 2]) AS v)", "range(1) r(k), unnest([3, 1 + k, 2]) u(v)"):  # fmt: skip
        sql = f"SELECT v FROM {rows} ORDER BY row_number() OVER (PARTITION BY k)"
        assert ask(shared_cluster.host, sql)[0].to_pylist() == [3, 1, 2]


@pytest.mark.parametrize("kind", ["JOIN", "LEFT JOIN", "UNION ALL"])
def test_the_key_of_the_order_does_not_double_with_each_part(shared_cluster, trades, kind):
    """If it did, these would need gigabytes for each row."""
    first, marks = "(FROM windowed LIMIT 50)", trades["mark"].head(50).to_list()
    if kind == "UNION ALL":
        rows, marks = f"({' UNION ALL '.join([first] * 40)})", marks * 40
    else:
        keys = (
            "(VALUES ('A'), ('B'), ('C'))" if kind == "JOIN" else "(FROM (VALUES ('A')) ORDER BY 1)"
        )
        rows = first + "".join(f" {kind} {keys} k{n}(s) ON k{n}.s = sym" for n in range(32))
    sql = f"SELECT mark, lag(mark) OVER (ORDER BY mark * 0) FROM {rows}"
    assert ask(shared_cluster.host, sql).to_pydict().popitem()[1] == [None, *marks[:-1]]


@pytest.mark.parametrize(
    "left",
    ["(FROM (SELECT k FROM range(1) a(k) GROUP BY k) FULL JOIN range(1, 4) b(k) USING (k))", "(FROM range(4) b(k) ORDER BY k NULLS FIRST)"],
)  # fmt: skip
def test_the_rows_that_a_full_join_adds_go_after_its_left_side(shared_cluster, left):
    rows = f"{left} FULL JOIN range(4, 7) c(k) USING (k)"
    sql = f"SELECT k, row_number() OVER (ORDER BY k // 10) AS n FROM {rows} ORDER BY n"
    assert ask(shared_cluster.host, sql)[0].to_pylist() == list(range(7))


def test_a_chain_of_ctes_that_are_each_read_twice_is_walked_once(shared_cluster):
    steps = (
        f"c{n + 1} AS MATERIALIZED (FROM c{n} WHERE k % 2 = 0 UNION ALL FROM c{n} WHERE k % 2 = 1)"
        for n in range(12)
    )
    sql = f"WITH c0 AS MATERIALIZED (FROM range(6) r(k)), {', '.join(steps)} SELECT k FROM c12 ORDER BY row_number() OVER (ORDER BY k // 10)"
    assert shared_cluster.host.rows(sql, "--timeout=120s") == [[0], [2], [4], [1], [3], [5]]


def test_the_order_lasts_through_qualify_a_cte_and_a_limit(shared_cluster, trades):
    firsts = "FROM windowed QUALIFY row_number() OVER (PARTITION BY sym, ts) = 1"
    sql = f"WITH firsts AS ({firsts}) SELECT mark FROM firsts LIMIT 900"
    right = trades.unique(["sym", "ts"], keep="first", maintain_order=True)["mark"].head(900)
    assert ask(shared_cluster.host, sql)[0].to_pylist() == right.to_list()


def test_rows_are_sorted_back_only_where_that_shows(shared_cluster, trades):
    window = "SELECT mark, rank() OVER (ORDER BY ts::HUGEINT) AS r FROM windowed"

    def sorts(sql):
        return ask(shared_cluster.host, f"EXPLAIN {sql}")[1][0].as_py().count("ORDER_BY")

    assert sorts(window) == sorts(f"{window} ORDER BY mark") == 1
    assert sorts(window.replace("::HUGEINT", "")) == 0
    assert sorts(f"WITH w AS ({window}) SELECT sum(r) FROM w") == 0
