"""A result as numpy's arrays keeps every value."""

from decimal import Decimal

import numpy as np
import pytest

import lacuna


@pytest.fixture(scope="module")
def host(shared_cluster):
    return lacuna.connect(shared_cluster.host.config, time_zone="Asia/Tokyo")


@pytest.mark.parametrize(
    ("sql", "dtype", "right"),
    [
        ("9007199254740993", "int64", 2**53 + 1),
        ("9007199254740993::HUGEINT", "int64", 2**53 + 1),
        ("0.5::FLOAT", "float32", 0.5),
        ("true", "bool", True),
        ("1.10", "object", Decimal("1.10")),
        ("'é'", "object", "é"),
        ("'b'::ENUM('a', 'b')", "object", "b"),
        ("DATE '1970-01-03'", "M8[D]", np.datetime64(2, "D")),
        ("make_timestamp_ns(7)", "M8[ns]", np.datetime64(7, "ns")),
        ("make_timestamptz(7)", "M8[us]", np.datetime64(7, "us")),
        ("TIME '00:00:07'", "m8[us]", np.timedelta64(7, "s")),
        ("INTERVAL 2 DAY", "m8[us]", np.timedelta64(2, "D")),
        ("[9007199254740993, NULL]", "object", [2**53 + 1, None]),
        ("{'a': 1}", "object", {"a": 1}),
    ],
)
def test_each_type_with_and_without_nulls(host, sql, dtype, right):
    rows = f"SELECT {sql} AS whole, if(range = 0, {sql}, NULL) AS holed FROM range(2)"
    whole, holed = host.sql(rows).to_numpy().values()
    assert type(whole) is np.ndarray and whole.dtype == holed.dtype == dtype
    assert list(whole) == [right, right] and holed[0] == right and holed[1] is np.ma.masked
    assert host.sql(f"{rows} LIMIT 0").to_numpy()["whole"].dtype == dtype


def test_arrays_of_one_length_are_a_matrix(host):
    arrays = host.sql("SELECT [range, -range]::INTEGER[2] AS a FROM range(3)").to_numpy()
    assert arrays["a"].dtype == "int32" and arrays["a"].tolist() == [[0, 0], [1, -1], [2, -2]]


@pytest.mark.parametrize(
    ("values", "message"), [("1 AS a, 2 AS a", "two columns"), ("'infinity'::DATE", "infinite")]
)
def test_what_would_be_lost_is_an_error(host, values, message):
    with pytest.raises(lacuna.QueryError, match=message):
        host.sql(f"SELECT {values}").to_numpy()
