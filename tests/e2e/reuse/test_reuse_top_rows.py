"""ORDER BY ... LIMIT gives the same rows, in the same order, from partials as from a scan."""

import pyarrow as pa
import pytest

import lacuna
from support.publishing import plain_duckdb
from support.reuse import hour_of_ticks, reusing_and_afresh, save


def with_odd_values(hour):
    ticks = hour_of_ticks(hour)
    odd = [float("nan"), float("inf"), -0.0, 0.0, None, -1.5, 2.5]
    places = pa.array([size % 7 for size in ticks["size"].to_pylist()])
    return ticks.append_column("odd", pa.array(odd).take(places)).append_column(
        "id", pa.array(range(hour * 10**6, hour * 10**6 + len(ticks)))
    )


@pytest.fixture(scope="module")
def lake(shared_cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("lake")
    for hour in range(8):
        save(folder / f"{hour}.parquet", with_odd_values(hour), 3000 if hour % 3 == 0 else 17_000)
    shared_cluster.publish("ticks", folder)
    oracle = plain_duckdb()
    oracle.execute(f"CREATE TABLE ticks AS FROM '{folder}/*.parquet'")
    return shared_cluster.host, oracle


@pytest.mark.parametrize("limit", ["1", "7 OFFSET 50", "100"])
@pytest.mark.parametrize(
    ("columns", "rest"),
    [
        ("id, sym, price", "ORDER BY price DESC"),
        ("id, sym, price::DECIMAL(20, 3)::VARCHAR, size > 5", "ORDER BY price NULLS FIRST"),
        ("id, sym", "ORDER BY size DESC"),
        ("id, size", "ORDER BY size + 0 * id"),
        ("id, size", "WHERE price > size * 99 ORDER BY size"),
        ("id, size", "WHERE sym IN ('A', 'B', 'x', 'y', 'z', 'w') ORDER BY size % 100 DESC"),
        ("id, price", "WHERE sym = 'C' AND size < 3 ORDER BY price * size"),
        ("id, sym", "ORDER BY sym DESC, size, price DESC NULLS FIRST"),
        ("id, price", "ORDER BY sym NULLS FIRST, odd DESC"),
        ("id, sym", "ORDER BY odd DESC"),
        ("id, sym", "WHERE odd >= 0 ORDER BY odd"),
        ("id, sym", "ORDER BY ln(size) DESC"),
        ("id", "ORDER BY id % 1000 DESC"),
        ("id, sym", "WHERE size = 5 ORDER BY seen DESC"),
    ],
)
def test_the_rows_equal_duckdbs_with_ties_in_the_tables_order(lake, columns, rest, limit):
    host, oracle = lake
    right = oracle.execute(f"SELECT {columns} FROM ticks {rest}, id LIMIT {limit}").fetchall()
    for comment in ("", "-- as another text"):
        reply = host.query(f"SELECT {columns} FROM ticks {rest} LIMIT {limit} {comment}")
        assert reply["rows"] == [list(row) for row in right]
    if limit == "1" and "odd" not in rest:
        assert reply["stats"]["reuse"]["row_groups"] > 0 and not reply["stats"]["reuse"]["answer"]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id, [size] FROM ticks ORDER BY price DESC LIMIT 5",
        "SELECT id FROM ticks ORDER BY to_days(size::INT % 31) + to_months(size::INT % 2), id LIMIT 5",
        "SELECT id FROM ticks ORDER BY price DESC LIMIT 3000",
        "SELECT id FROM ticks WHERE size = 1 AND price > 99.999 ORDER BY price LIMIT 5 OFFSET 9",
        "SELECT id, lag(id) OVER (ORDER BY id) FROM (FROM ticks ORDER BY price LIMIT 5) ORDER BY 1",
        "SELECT sum(size) FROM ticks WHERE id IN (SELECT id FROM ticks ORDER BY price LIMIT 9)",
        "SELECT max(price * size), arg_min(id, price / size) FROM ticks",
    ],
)
def test_other_shapes_equal_duckdbs(lake, sql):
    host, oracle = lake
    for text in (sql, f"{sql} -- again"):
        assert [str(row) for row in host.rows(text)] == [
            str(list(row)) for row in oracle.execute(sql).fetchall()
        ]


def test_only_new_rows_are_read_and_the_same_chunks_are_fetched(make_cluster, tmp_path):
    cluster, *nodes = reusing_and_afresh(make_cluster)
    reusing, afresh = (lacuna.connect(node.config) for node in nodes)
    sql = "FROM ticks ORDER BY price * size DESC LIMIT 3"

    def ask():
        found, right = reusing.sql(sql), afresh.sql(sql)
        assert found.to_arrow() == right.to_arrow()
        assert found.stats["bytes_needed"] == right.stats["bytes_needed"]
        assert found.stats["bytes_fetched"] == right.stats["bytes_fetched"]
        return found.stats

    cluster.publish("ticks", *(save(tmp_path / f"{h}.parquet", hour_of_ticks(h)) for h in range(8)))
    assert ask()["reuse"]["row_groups"] == 0
    losers = hour_of_ticks(8, rows=100).slice(0, 1)
    cluster.publish("ticks", save(tmp_path / "8.parquet", losers))
    for node in nodes:
        node.run("evict", "--all")
    stats = ask()
    assert not stats["reuse"]["answer"]
    assert stats["reuse"]["row_groups"] > 16
    assert 0 <= stats["bytes_needed"] - stats["reuse"]["bytes"] < 1000  # those of the new row
