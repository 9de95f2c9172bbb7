"""Symbols that a file lacks cost it no fetch, and `explain` says when an order would pay."""

import json

import numpy as np
import pyarrow as pa
import pytest

from support.publishing import names, write


@pytest.fixture(scope="module")
def cluster(shared_cluster, tmp_path_factory):
    """Every hour has the symbols S0, S2, ... S398. Only hour 1 has S101."""
    lake = tmp_path_factory.mktemp("lake")
    random = np.random.default_rng(0)
    for hour in range(3):
        symbols = [f"S{2 * i}" for i in random.integers(0, 200, 100_000)]
        symbols[7:9] = ["S101" if hour == 1 else "S0", None]
        n = np.arange(100_000) + hour * 100_000
        write(lake / f"{hour}.parquet", n=n, sym=symbols, px=random.random(len(n)), buy=n % 2 == 0)
    for table in ("sets", "sets_merged"):
        shared_cluster.publish(table, lake)
    shared_cluster.run("compact", "sets_merged")
    shared_cluster.publish("sets_sorted", lake, "--sort-by=sym")
    return shared_cluster


def explain(cluster, table, condition):
    sql = f"SELECT sum(px) FROM {table} WHERE {condition}"
    return json.loads(cluster.host.run("explain", sql, "--json").stdout)


@pytest.mark.parametrize("table", ["sets", "sets_merged", "sets_sorted"])
def test_an_absent_symbol_needs_no_chunk(cluster, table):
    for condition in ("sym = 'S103'", "sym IN ('S103', 'S33', NULL)", "sym = 'S1' OR sym = 'S3'"):
        reply = cluster.host.query(f"SELECT count(px) FROM {table} WHERE {condition}")
        assert (reply["rows"], reply["stats"]["bytes_needed"]) == ([[0]], 0)
    assert len(names(cluster, table, "--where", "sym = 'S101'")) == 1


@pytest.mark.parametrize("table", ["sets", "sets_merged", "sets_sorted"])
@pytest.mark.parametrize(
    ("condition", "count"),
    [
        ("sym = 'S101'", 1),
        ("sym IN ('S103', 'S101')", 1),
        ("sym = 's101' COLLATE NOCASE", 1),
        ("sym || 'x' = 'S101x'", 1),
        ("left(sym, 2) = 'S1' AND n = 100007", 1),
        ("sym = 'S103' OR n = 5", 1),
        ("sym = 'S103' OR sym IS NULL", 3),
        ("sym IS NOT DISTINCT FROM NULL", 3),
        ("sym != 'S103'", 299_997),
        ("sym NOT IN ('S103', 'S101')", 299_996),
        ("sym IN (SELECT 'S10' || i FROM range(1, 4, 2) t(i))", 1),
    ],
)
def test_no_matching_row_is_lost(cluster, table, condition, count):
    assert cluster.host.rows(f"SELECT count(px) FROM {table} WHERE {condition}") == [[count]]


def test_a_merged_file_with_one_small_input_rules_out_none_of_its_symbols(cluster, tmp_path):
    write(tmp_path / "0.parquet", sym=["A", "M", "Z"] * 100)
    write(tmp_path / "1.parquet", sym=pa.array(["B", "N"]))
    cluster.publish("sets_small", tmp_path)
    cluster.run("compact", "sets_small")
    assert cluster.host.rows("SELECT count(*) FROM sets_small WHERE sym = 'N'") == [[1]]


def test_explain_names_the_order_that_would_spare_most(cluster):
    for condition, key in (("sym = 'S100'", "sym"), ("px < 0.01", "px")):
        (advice,) = explain(cluster, "sets", condition)["advice"]
        assert f"sorted by {key}," in advice
    text = cluster.host.run("explain", "SELECT sum(px) FROM sets WHERE sym = 'S100'").stdout
    assert "--sort-by" in text
    many = ", ".join(f"'S{2 * i}'" for i in range(100))
    for table, condition in (
        ("sets_sorted", "sym = 'S100'"),
        ("sets", "buy"),
        ("sets", "px > 0.2"),
        ("sets", "sym != 'S100'"),
        ("sets", f"sym IN ({many})"),
    ):
        assert explain(cluster, table, condition)["advice"] == [], condition
