"""A dataset gives what pyarrow gives of the whole table, and fetches only what a scan needs."""

import functools
import operator
import pickle
import random
import uuid
from datetime import date, datetime, time
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest

import lacuna

NAN, INF = float("nan"), float("inf")
VALUES = {
    "i": pa.array([-128, 0, 1, 127], pa.int8()),
    "u": pa.array([0, 1, 2**62], pa.uint64()),
    "f": pa.array([-INF, -0.0, 0.0, 0.1, 1.0, INF, NAN]),
    "g": pa.array([-0.0, 0.1, 1.0, NAN], pa.float32()),
    'it\'s "text"': pa.array(["", "a", "A", "ab", "é", "a%", "'; --"]),
    "bytes": pa.array([b"", b"a", b"\xff"]),
    "flag": pa.array([True, False]),
    "money": pa.array([Decimal("-1.50"), Decimal("1.00"), Decimal("1.01")], pa.decimal128(9, 2)),
    "day": pa.array([date(1969, 12, 31), date(2026, 1, 5)]),
    "clock": pa.array([time(0), time(9, 30, 0, 1)]),
    "zoned": pa.array([-1, 0, 1, 1000, 1001], pa.timestamp("ns", "UTC")),
    "naive": pa.array([-1, 0, 1, 1000], pa.timestamp("ms")),
}
OTHER_TYPES = [1, 300, -1, 0.1, 1.5, Decimal("1.005"), None, datetime(1970, 1, 1, 0, 0, 0, 1), "0"]
COMPARISONS = [operator.eq, operator.ne, operator.lt, operator.le, operator.gt, operator.ge]


@pytest.fixture(scope="module")
def host(shared_cluster):
    return lacuna.connect(shared_cluster.host.config, time_zone="Asia/Tokyo")


@pytest.fixture(scope="module")
def mixed(host, shared_cluster, tmp_path_factory):
    draw, path = random.Random(0), tmp_path_factory.mktemp("mixed") / "1.parquet"
    columns = {
        name: values.take(pa.array(draw.choices([*range(len(values)), None], k=120)))
        for name, values in VALUES.items()
    }
    columns["s"] = pa.StructArray.from_arrays(
        [columns["i"]], ["x y"], mask=columns["flag"].is_null()
    )
    columns["key"] = pa.array([uuid.UUID(int=row).bytes for row in range(120)], pa.uuid())
    pq.write_table(pa.table({"row": range(120), **columns}), path, row_group_size=4)
    shared_cluster.publish("mixed", path)
    return host.dataset("mixed"), ds.dataset(host.sql("FROM mixed").to_arrow())


def some_filter(draw, depth):
    if depth > 0:
        left, right = some_filter(draw, depth - 1), some_filter(draw, draw.randrange(depth))
        return draw.choice([left & right, left | right, ~left])
    name = draw.choice(list(VALUES))
    field, values = pc.field(name), VALUES[name]
    if draw.random() < 0.1:
        field = draw.choice([pc.field("s", "x y"), pc.field("key"), pc.field(1), pc.abs(field)])
    value = pc.scalar(draw.choice(values if draw.random() < 0.7 else OTHER_TYPES))
    among = values.take(pa.array(draw.sample([0, 1, None], draw.randrange(4)), pa.int8()))
    return draw.choice(
        [
            *(draw.choice(COMPARISONS)(field, value) for _ in range(4)),
            draw.choice(COMPARISONS)(value, field),
            pc.is_in(field, among, skip_nulls=draw.random() < 0.5),
            field.is_null(nan_is_null=draw.random() < 0.5),
            draw.choice([field, field.is_valid(), field.is_nan(), pc.starts_with(field, "a")]),
        ]
    )


def test_generated_filters_keep_the_rows_that_pyarrow_keeps(mixed):
    dataset, plain = mixed
    draw, compared = random.Random(1), 0
    while compared < 300:
        keep = some_filter(draw, draw.randrange(3))
        try:
            right = plain.to_table(filter=keep).select(["row"])
        except pa.ArrowException:
            continue
        assert dataset.to_table(["row"], keep) == right, keep
        compared += 1


@pytest.mark.parametrize("keep", [pc.field("i") > 0, pc.abs(pc.field("f")) > 0])
def test_a_filtered_dataset_counts_limits_and_pickles(mixed, keep):
    dataset, plain = (each.filter(keep) for each in mixed)
    dataset, late = pickle.loads(pickle.dumps(dataset)), pc.field("row") > 50
    assert dataset.count_rows(filter=late) == plain.count_rows(filter=late) > 0
    for columns in (["day", "row"], ["row", "row"], []):
        assert dataset.head(3, columns=columns) == plain.head(3, columns=columns)


def test_a_long_chain_of_alternatives_is_passed_down(mixed):
    keep = functools.reduce(operator.or_, (pc.field("row") == 2 * n for n in range(1200)))
    assert mixed[0].count_rows(filter=keep) == 60


@pytest.mark.parametrize(
    "where",
    [
        "n BETWEEN 250 AND 260",
        "n IN (5, 905)",
        "symbol = 'S3'",
        "price > 949.5",
        "small < 49.5",
        "ts < '1970-01-01 00:00:07+00'",
        "n < 100 AND n % 7 = 0",
    ],
)
def test_duckdb_fetches_what_the_same_sql_would(host, shared_cluster, tmp_path, where):
    table, first = f"t{uuid.uuid4().hex}", random.getrandbits(60)
    rows = {
        "n": range(1000),
        "symbol": [f"S{n // 100}" for n in range(1000)],
        "price": pa.array(range(1000), pa.float64()),
        "small": pa.array(range(1000), pa.float32()),
        "ts": pa.array(range(0, 10**12, 10**9), pa.timestamp("ns", "UTC")),
        "size": range(first, first + 1000),
    }
    pq.write_table(pa.table(rows), tmp_path / "1.parquet", row_group_size=100)
    shared_cluster.publish(table, tmp_path / "1.parquet")
    sql = f"SELECT sum(size) FROM {table} WHERE {where}"
    with duckdb.connect() as duck:
        (total,) = duck.register(table, host.dataset(table)).sql(sql).fetchone()
    sizes = host.explain(f"SELECT size FROM {table}")["tables"][table]
    assert sizes["chunks_held"] == (2 if " IN " in where else 1)
    assert total == host.sql(sql).to_arrow()[0][0].as_py()


def test_a_field_of_a_struct_can_be_asked_for(shared_cluster, tmp_path):
    pq.write_table(pa.table({"a": [1], "pair": [{"a": 2, "b": 3}]}), tmp_path / "a.parquet")
    shared_cluster.publish("dataset_fields", tmp_path / "a.parquet")
    dataset = lacuna.connect(shared_cluster.host.config).dataset("dataset_fields")
    assert dataset.to_table(["pair.a", "pair.b"]).to_pylist() == [{"a": 2, "b": 3}]
