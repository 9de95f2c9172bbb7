"""Known ways in which one version still gives several answers."""

import numpy as np
import pyarrow as pa
import pytest

from support.sql import ask, publish_rows


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="threads share the rows out by chance"
)
@pytest.mark.parametrize("calls", ["product(1 + p / 100)", "entropy(round(p, 2))"])
def test_an_aggregate_repeats_without_partials(make_cluster, tmp_path, calls):
    cluster = make_cluster(threads=4, reuse=False)
    rows = pa.table({"p": np.random.default_rng(1).normal(size=400_000)})
    publish_rows(cluster, tmp_path, "t", rows, row_group_size=5000)
    sql = f"SELECT {calls} FROM t GROUP BY hash(p) % 50 ORDER BY ALL"
    first = ask(cluster.host, sql)
    for _ in range(500):
        assert ask(cluster.host, sql) == first
