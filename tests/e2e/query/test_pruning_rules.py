"""Fuzzes the pruning rules: a rule's bounds must cover its function at every value in range.

Each row group holds two ends and a value between them. A filter for the value that an expression
takes in some row must find just the rows in which the same host, with no filter, computes it.
"""

import os
import random
from decimal import Decimal

import pyarrow as pa
import pytest

from support.publishing import write
from support.sql import QueryFailed, ask, publish_rows

EXPRESSIONS = int(os.environ.get("LACUNA_FUZZ_EXPRESSIONS", 60))
INF = float("inf")
SECOND = 10**9
# Just before clocks change in New York, in Lord Howe and in São Paulo; month ends; 1970.
MOMENTS = [1_772_953_199, 1_793_512_799, 1_775_314_799, 1_550_368_799, 1_769_903_999, 1_798_761_599, -1]  # fmt: skip
STEPS = [0, 1, 1800, 3600, 3601, 20 * 3600, 86_400, 3 * 86_400, 29 * 86_400]
TIMES = sorted({at + sign * step for at in MOMENTS for step in STEPS for sign in (1, -1)})
FRACTIONS = [0, 5e-324, 1e-30, 0.49999999999999994, 0.5, 1, 2.5, 127.5, 2**31 - 0.5, 2**63, 3.5e38, 1e300, INF]  # fmt: skip
WHOLE = [0, 1, 5, 127, 128, 2**15, 2**31 - 1, 2**31, 2**53 + 1, 2**63 - 1]
NANOS = [time * SECOND + tail for time in TIMES for tail in (0, 999_999_999)]


def signed(values):
    return sorted({sign * value for value in values for sign in (1, -1)})


COLUMNS = {
    "wild": (pa.float64(), [*map(float, signed(FRACTIONS)), float("nan")]),
    "single": (pa.float32(), [float(v) for v in signed([0, 1e-30, 0.5, 127.5, 2**31, 3e38, INF])]),
    "tame": (pa.float64(), [v / 4 for v in range(-40, 40)]),
    "big": (pa.int64(), signed(WHOLE)),
    "small": (pa.int32(), list(range(-130, 130, 7))),
    "money": (pa.decimal128(12, 3), [Decimal(v) / 1000 for v in signed([0, 1, 499, 500, 10**11])]),
    "zoned": (pa.timestamp("ns", "UTC"), NANOS),
    "plain": (pa.timestamp("ns"), NANOS),
    "micros": (pa.timestamp("us", "UTC"), [time // 1000 for time in NANOS]),
    "day": (pa.date32(), sorted({time // 86_400 for time in TIMES})),
}
NUMBER_TYPES = ["TINYINT", "INTEGER", "UBIGINT", "HUGEINT", "FLOAT", "DOUBLE", "DECIMAL(9, 1)"]
CONSTANTS = ["0", "-1", "3", "0.5", "-2.5e0", "1e300", "1e-300", "'inf'::DOUBLE", "7::TINYINT"]
ON_NUMBERS = [
    *[f"{cast}(_ AS {kind})" for cast in ("CAST", "TRY_CAST", "TRY_CAST") for kind in NUMBER_TYPES],
    *[f"(_ {op} {c})" for op in ("+", "*", "/", "//") for c in CONSTANTS],
    *[f"({c} {op} _)" for op in ("-", "*", "/") for c in CONSTANTS],
    *[f"{name}(_)" for name in ("abs", "floor", "ceil", "round", "trunc", "-")] * 2,
    *[f"{name}(_, {digits})" for name in ("round", "trunc") for digits in (-2, 1, 300)],
    "coalesce(_, 3)",
]
ON_TIMES = [
    *[f"{cast}(_ AS {kind})" for cast in ("CAST", "TRY_CAST") for kind in ("DATE", "TIMESTAMP", "TIMESTAMPTZ", "TIMESTAMP_NS")],
    *[f"(_ {op} INTERVAL '{span}')" for op in "+-" for span in ("1 hour", "1 day", "1 month", "1 month -3 days")],
    *[f"date_trunc('{unit}', _)" for unit in ("second", "hour", "day", "week", "month")],
    *[f"time_bucket(INTERVAL '{span}', _)" for span in ("7 minutes", "5 hours", "1 day", "2 months")],
    "timezone('America/Sao_Paulo', _)", "last_day(_)",
]  # fmt: skip
TO_NUMBERS = [
    *[f"{field}(_)" for field in ("year", "isoyear", "yearweek", "quarter", "month", "week", "day", "dayofweek", "isodow", "dayofyear", "hour", "epoch", "epoch_ms", "epoch_ns")],
    *[f"date_diff('{unit}', TIMESTAMPTZ '2026-03-08 06:30:00+00', _)" for unit in ("hour", "day", "month")],
    "epoch(_ - TIMESTAMPTZ '2026-11-01 05:30:00+00')",
]  # fmt: skip
TO_OTHERS = ["CAST(_ AS TIME)", "strftime(_, '%Y-%m-%d %H')", "(TIMESTAMPTZ '2026-03-08 07:00:00+00' - _)", "_"]  # fmt: skip
ZONES = ["UTC", "America/New_York", "Australia/Lord_Howe", "America/Sao_Paulo"]


@pytest.fixture(scope="module")
def host(shared_cluster, tmp_path_factory):
    draw, groups = random.Random(0), 150
    columns = {"id": range(3 * groups)}
    for name, (kind, values) in COLUMNS.items():
        cells = []
        for _ in range(groups):
            first = draw.randrange(len(values))
            near = values[first : first + draw.choice([2, 4, 12, 1000])]
            cells += [near[0], draw.choice([None, *near * 9]), near[-1]]
        columns[name] = pa.array(cells, kind)
    folder = tmp_path_factory.mktemp("ranges")
    publish_rows(shared_cluster, folder, "ranges", pa.table(columns), row_group_size=3)
    return shared_cluster.host


def draw_expression(draw, column):
    if pa.types.is_temporal(COLUMNS[column][0]):
        steps = draw.choices(ON_TIMES, k=draw.randrange(3))
        to_number = [draw.choice(TO_NUMBERS), *draw.choices(ON_NUMBERS, k=draw.randrange(2))]
        steps += draw.choice([to_number, [draw.choice(TO_OTHERS)]])
    else:
        steps = draw.choices(ON_NUMBERS, k=draw.randint(1, 3))
    for step in steps:
        column = (
            step.replace("(_", f"({column}").replace(" _", f" {column}") if step != "_" else column
        )
    return column


@pytest.mark.parametrize("column", COLUMNS)
def test_a_filter_finds_every_row_that_has_the_value(host, column):
    draw, checked = random.Random(column), 0
    for _ in range(EXPRESSIONS):
        expression, zone = draw_expression(draw, column), draw.choice(ZONES)
        try:
            sql = f"SELECT e::VARCHAR, typeof(e) FROM (SELECT {expression} AS e FROM ranges)"
            texts, kinds = (values.to_pylist() for values in ask(host, sql, time_zone=zone).columns)
        except QueryFailed as failure:
            assert "bad_sql" in str(failure)  # No such function, or an overflow.
            continue
        for text in {None, *draw.sample(texts[1::3], 3)}:
            test = (
                "IS NULL"
                if text is None
                else f"{draw.choice(['=', '>=', '<'])} '{text}'::{kinds[0]}"
            )
            condition = f"{expression} {test}"
            sql = f"""SELECT (SELECT [count(*), sum(id)] FROM ranges WHERE {condition}),
                (SELECT [count(*) FILTER ({condition}), sum(id) FILTER ({condition})] FROM ranges),
                (SELECT count(*) FROM ranges WHERE {condition})"""
            pruned, whole, counted = (v[0].as_py() for v in ask(host, sql, time_zone=zone).columns)
            assert (pruned, counted) == (whole, whole[0]), (condition, zone)
            checked += 1
    assert checked > EXPRESSIONS / 2


def test_like_finds_text_whatever_letter_ends_its_prefix(shared_cluster, tmp_path):
    letters = ["a", "\x7f", "ÿ", "п", "长", "\ud7ff", "\U0010ffff"]
    names = [f"x{letter}yz" for letter in letters]
    publish_rows(shared_cluster, tmp_path, "issuers", pa.table({"name": names}))
    for name in names:
        sql = f"FROM issuers WHERE name LIKE '{name[:2]}_z'"
        assert ask(shared_cluster.host, sql)[0].to_pylist() == [name]


def test_a_folders_float_is_found_after_its_column_has_widened(shared_cluster, tmp_path):
    for name, columns in {
        "old": {"id": [1], "strike": pa.array([1.5], pa.float32())},
        "strike=97.3/a": {"id": [2]},
        "new": {"id": [3], "strike": [2.5]},
    }.items():
        path = write(tmp_path / f"{name}.parquet", columns)
        shared_cluster.publish("options", path, "--base", tmp_path)
    rows = shared_cluster.host.rows
    assert rows("SELECT id, strike FROM options WHERE strike = 97.3") == [[2, 97.3]]
    assert rows("SELECT id FROM options WHERE strike > 97.3") == []
