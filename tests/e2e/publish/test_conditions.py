"""A publisher's condition means what the same words mean after WHERE in a query."""

import pyarrow as pa
import pytest

from support.publishing import refusal, values, write

TEN_O_CLOCK_US = 1_767_261_600_000_000


@pytest.fixture
def table(request, shared_cluster, tmp_path):
    name = f"t{abs(hash(request.node.name))}"
    times = pa.array([TEN_O_CLOCK_US + step for step in (-1, 0, 1)], pa.timestamp("us", "UTC"))
    shared_cluster.publish(name, write(tmp_path / "a.parquet", x=[1, 2, 3], ts=times))
    return name


@pytest.mark.parametrize(
    "condition",
    ["x > 1M", "x > 1 AS y", "y: x > 1", "x > 1 LIMIT 1", "x > 1 ORDER BY x", "x > 1 WHERE x < 3", "x > 1 HAVING false",
     "x > 1 QUALIFY false", "x > 1 GROUP BY x", "x > 1 USING SAMPLE 0", "DISTINCT x > 1", "x > 1 FROM t", "x > 1, x < 3",
     "x > 1 UNION SELECT 1", "x > 1; SELECT 1"],
)  # fmt: skip
def test_no_part_of_a_condition_is_ignored(shared_cluster, table, condition):
    refusal(shared_cluster, "publish", table, "--delete-where", condition)
    refusal(shared_cluster, "files", table, "--where", condition)
    assert values(shared_cluster, table) == [1, 2, 3]


@pytest.mark.parametrize("operator", [">=", ">", "=", "<>", "<", "IN"])
def test_a_time_keeps_all_its_digits(shared_cluster, table, operator):
    condition = f"ts {operator} ('2026-01-01 10:00:00.000000500') -- a remark"
    rows = shared_cluster.host.rows(f"SELECT x FROM {table} WHERE NOT ({condition}\n) ORDER BY x")
    shared_cluster.run("publish", table, "--delete-where", condition)
    assert values(shared_cluster, table) == [x for (x,) in rows]
