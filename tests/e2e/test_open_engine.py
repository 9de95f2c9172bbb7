"""Known bugs of the SQL engine. Each test asks for what should happen."""

import pytest

from harness.cluster import Cluster


@pytest.mark.xfail(strict=True, reason="each quantile has 16 places, so their product overflows")
def test_two_quantiles_of_fine_decimals_can_be_multiplied(shared_cluster):
    product = "(quantile_cont(px, 0.9) * quantile_cont(px, 0.1))::BIGINT"
    sql = f"SELECT {product} FROM (SELECT 8000::DECIMAL(18, 10) AS px)"
    assert shared_cluster.host.query(sql).get("rows") == [[64_000_000]]


@pytest.mark.xfail(strict=True, reason="a row goes only to the first column of its value")
def test_a_value_that_a_pivot_lists_twice_counts_in_both_columns(shared_cluster):
    sql = "PIVOT (SELECT 1 AS k) ON k IN (1 AS a, 1.0 AS b) USING count(*)"
    assert shared_cluster.host.query(sql).get("rows") in (None, [[1, 1]])


LISTS = "(SELECT i, [i, i + 1, i + 2] AS l FROM range(1_500_000) r(i))"


def on_a_small_host(folder, sql):
    with Cluster(folder, memory_limit="400M", threads=2) as cluster:
        return cluster.host.query(sql)


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, reason="an aggregate that keeps its input's order can't spill")
def test_a_list_of_each_rows_own_values_fits_in_memory(tmp_path):
    sql = f"SELECT sum(len((SELECT list(x * 2) FROM unnest(l) q(x)))) FROM {LISTS}"
    assert on_a_small_host(tmp_path, sql).get("rows") == [[4_500_000]]


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, reason="it can't spill, and may crash its worker")
def test_a_sorted_list_for_each_of_many_groups_fits_in_memory(tmp_path):
    groups = f"SELECT list(x * 2 ORDER BY x) AS l FROM (SELECT i, unnest(l) AS x FROM {LISTS}) GROUP BY i"
    assert on_a_small_host(tmp_path, f"SELECT sum(len(l)) FROM ({groups})").get("rows") == [
        [4_500_000]
    ]
