"""A scan gives a file's values however its pages are encoded, and whichever rows it passes over."""

import numpy as np
import pyarrow as pa
import pytest

from support.mixed_table import publish_mixed
from support.sql import ask, plain_duckdb

TESTS = (
    "true",
    "id % 5000 < 3",
    "id % 24000 BETWEEN 12990 AND 13010 OR id % 24000 > 23990",
    "symbol = 'S7'",
    "symbol = 'S299' AND name IS NOT NULL",
    "symbol LIKE 'S1_0' AND tiny = 2 AND strike > 10",
    "name IS NULL AND lot < 100",
    "name IS DISTINCT FROM 'é' AND size = 1500",
    "coalesce(tiny, 9) = 9 AND count % 3 = 0",
    "length(name) = 13 OR name = ''",
    "symbol = 'S10x'",
    "symbol[2:]::INTEGER > 250 AND premium IS NULL",
    "bid > 900 AND big < 0",
    "name LIKE 'option%' AND name[8:]::INTEGER = 77",
)


@pytest.fixture(scope="module", params=["kept", "encoded"])
def table(request, shared_cluster, tmp_path_factory):
    name, flags = f"pages_{request.param}", ["--keep-encoding"] * (request.param == "kept")
    return name, publish_mixed(shared_cluster, tmp_path_factory.mktemp(name), name, *flags)


def bits(column):
    if not pa.types.is_floating(column.type):
        return column
    return pa.chunked_array([column.cast(pa.float64()).fill_null(-1.5).to_numpy().view(np.int64)])


@pytest.mark.parametrize("test", TESTS)
def test_each_column_of_the_rows_that_pass(shared_cluster, table, test):
    name, rows = table
    plain = plain_duckdb()
    plain.register("t", rows.drop(["zoned"]))
    ids = plain.execute(f"SELECT id FROM t WHERE {test} ORDER BY id").fetch_arrow_table()[0]
    right, answer = rows.take(ids), ask(shared_cluster.host, f"FROM {name} WHERE {test}")
    answer = answer.cast(pa.schema(field.with_nullable(True) for field in right.schema))
    assert [c for c in rows.column_names if bits(answer[c]) != bits(right[c])] == []
