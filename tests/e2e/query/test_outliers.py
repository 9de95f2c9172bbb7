"""A row that a query leaves out changes nothing, though it is the bound of its row group."""

from decimal import Decimal

import pyarrow as pa
import pytest

from support.sql import ask, publish_rows

OUTLIERS = {
    "int32": (pa.int32(), 2**31 - 1),
    "below": (pa.int32(), -(2**31) + 1),
    "int64": (pa.int64(), 2**63 - 1),
    "decimal": (pa.decimal128(18, 0), Decimal(10**18 - 1)),
}
SIZES = [n % 1000 for n in range(3000)]


@pytest.fixture(scope="module")
def host(shared_cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("outliers")
    for name, (kind, outlier) in OUTLIERS.items():
        sizes = pa.array([outlier, *SIZES], kind)
        publish_rows(
            shared_cluster, folder, f"t_{name}", pa.table({"size": sizes}), row_group_size=1000
        )
        publish_rows(shared_cluster, folder, f"sound_{name}", pa.table({"size": sizes[1:1001]}))
    return shared_cluster.host


@pytest.mark.parametrize("name", OUTLIERS)
@pytest.mark.parametrize(
    "value", ["size * 100", "size + 100", "size - 100", "-100 - size", "size * -30 + 7"]
)
def test_an_excluded_outlier_prunes_no_row(host, name, value):
    values = sorted(eval(value, {"size": size}) for size in SIZES)
    guarded, joined = (
        f"t_{name} WHERE size BETWEEN 0 AND 1000000",
        f"t_{name} JOIN sound_{name} USING (size)",
    )
    for test in (f">= {values[1500]}", f"< {values[1500]}"):
        assert host.rows(f"SELECT count(*) FROM {guarded} AND {value} {test}") == [[1500]]
    for rows in (guarded, joined):
        for sql, right in [
            (f"SELECT max({value}) FROM {rows}", values[-1:]),
            (f"SELECT {value} FROM {rows} ORDER BY 1 LIMIT 3", values[:3]),
            (f"SELECT {value} FROM {rows} ORDER BY 1 DESC LIMIT 3", values[-3:]),
        ]:
            assert ask(host, sql)[0].to_pylist() == right, sql


def test_a_function_need_not_bear_a_bound_that_it_never_meets(shared_cluster, tmp_path):
    days = pa.array([0, 2_932_896], pa.date32())
    publish_rows(shared_cluster, tmp_path, "far", pa.table({"id": [1, 2], "day": days}))
    rows = shared_cluster.host.rows
    assert rows("SELECT min(try(epoch_ns(day))) FROM far") == [[0]]
    assert rows("SELECT CASE WHEN day < '2100-01-01' THEN epoch_ns(day) END FROM far") == [
        [0],
        [None],
    ]
    shared_cluster.run("publish", "far", "--delete-where", "id = 2", "--mark")
    assert rows("SELECT epoch_ns(day) FROM far") == [[0]]
