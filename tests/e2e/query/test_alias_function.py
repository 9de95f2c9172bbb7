"""`alias(x)` gives the name of `x`, whichever operator computes it."""

import numpy as np
import pyarrow as pa
import pytest

from support.sql import ask, publish_rows


@pytest.fixture(scope="module")
def host(shared_cluster, tmp_path_factory):
    folder, numbers = tmp_path_factory.mktemp("alias"), np.arange(12_000) % 7
    rows = pa.table({"bid": numbers / 4, "symbol": numbers.astype(str)})
    for coded in (True, False):
        publish_rows(
            shared_cluster, folder, "aliased", rows, "--keep-encoding", use_dictionary=coded
        )
    return shared_cluster.host


@pytest.mark.parametrize("column", ["bid", "symbol", "twice"])
@pytest.mark.parametrize("call", ["count(*)", "count(DISTINCT symbol)"])
def test_the_name_does_not_depend_on_a_files_encoding(host, column, call):
    sql = (
        f"SELECT alias({column}), {call} FROM (SELECT *, bid * 2 AS twice FROM aliased) GROUP BY 1"
    )
    assert ask(host, sql)[0].to_pylist() == [column]
