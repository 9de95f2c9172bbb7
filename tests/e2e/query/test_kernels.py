"""The quicker bodies of expressions give just what the engine's own give, and fail where they do."""

import random

import pytest

from support.awkward_rows import assert_identical, awkward_rows
from support.sql import QueryFailed, ask, publish_rows

COLUMNS = ["size", "id", "huge", "price", "strike", "iv", "wild", "tiny", "narrow", "nothing"]
CONSTANTS = ["0", "3", "-1", "2.5", "1e308", "2147483647", "1000000007000", "'nan'::DOUBLE"]
TYPES = ["INTEGER", "BIGINT", "DOUBLE", "DECIMAL(9, 3)", "DECIMAL(9, 6)", "DECIMAL(18, 4)"]
TYPES += ["DECIMAL(18, 0)", "DECIMAL(18, 15)", "DECIMAL(5, 0)"]
COMPARISONS = ["<", "<=", "=", "<>", ">=", ">"]


@pytest.fixture(scope="module")
def host(shared_cluster, tmp_path_factory):
    """`few` has the rows of `many`, in vectors so short that the engine's own bodies take them."""
    folder, rows = tmp_path_factory.mktemp("rows"), awkward_rows(2, 6000)
    publish_rows(shared_cluster, folder, "few", rows, row_group_size=50)
    publish_rows(shared_cluster, folder, "many", rows[:3001], "--keep-encoding")
    publish_rows(shared_cluster, folder, "many", rows[3001:], use_dictionary=False)
    return shared_cluster.host


def number(draw, depth):
    if depth == 0:
        return draw.choice(COLUMNS)
    one = number(draw, depth - 1)
    other = draw.choice([*CONSTANTS, *(number(draw, draw.randrange(depth)) for _ in range(12))])
    return draw.choice(
        [
            *(f"({one} {sign} {other})" for sign in "+-*/"),
            f"({other} {draw.choice('-/')} {one})",
            f"{one}::{draw.choice(TYPES)}",
            f"TRY_CAST({one} AS {draw.choice(TYPES)})",
            f"abs({one})",
            f"CASE WHEN flag THEN {one} END",
        ]
    )


def assert_same_or_both_fail(host, sql, plain):
    """Returns whether they were answered."""
    try:
        expected = ask(host, plain)
    except QueryFailed as failure:
        assert "engine_" not in str(failure)
        with pytest.raises(QueryFailed, match="bad_sql"):
            ask(host, sql)
        return False
    assert_identical(ask(host, sql), expected, sql)
    return True


@pytest.mark.parametrize("seed", range(4))
def test_arithmetic_and_casts(host, seed):
    draw, answered = random.Random(seed), 0
    for _ in range(80):
        sql = f"SELECT {number(draw, draw.choice([1, 1, 2, 3]))} FROM "
        answered += assert_same_or_both_fail(host, sql + "many", sql + "few")
    assert answered >= 40


@pytest.mark.parametrize("time", ["ts", "ts::TIMESTAMP", "scattered", "ts::TIMESTAMPTZ_NS"])
def test_buckets(host, time):
    # The last has the first and the last time of a vector in one bucket, and others outside.
    times = [time, f"CASE WHEN flag THEN {time} END"]
    times.append(f"{time} + to_hours(CASE WHEN id % 500 = 250 THEN id % 7 - 3 ELSE 0 END)")
    items = [f"time_bucket(INTERVAL {width}, {one})" for one in times for width in ("1 SECOND", "2 MINUTE", "1 MONTH")]  # fmt: skip
    items += [f"date_trunc('{unit}', {one})" for one in times for unit in ("minute", "hour", "day")]
    sql = f"SELECT {', '.join(items)} FROM "
    assert assert_same_or_both_fail(host, sql + "many", sql + "few")


@pytest.mark.parametrize("seed", range(2))
def test_comparisons(host, seed):
    """The engine compares lists itself, and by the same rules once nulls are left out."""
    draw = random.Random(seed)
    for _ in range(40):
        kind = draw.choice(["DOUBLE", "DOUBLE", "BIGINT", "INTEGER", "DECIMAL(18, 4)"])
        one, other = (f"TRY_CAST({draw.choice(COLUMNS)} AS {kind})" for _ in "12")
        low, high = (f"{end}::{kind}" for end in sorted(draw.sample([-3, 0, 0.3, 2, 9], 2)))
        parts = draw.choice(
            [
                [(draw.choice(COMPARISONS), other)],
                [(draw.choice(COMPARISONS), draw.choice([low, f"TRY_CAST('nan' AS {kind})"]))],
                [(draw.choice([">", ">="]), low), (draw.choice(["<", "<="]), high)],
            ]
        )
        quick = " AND ".join(f"{one} {by} {side}" for by, side in parts)
        plain = " AND ".join(
            f"CASE WHEN {one} IS NOT NULL AND {side} IS NOT NULL THEN [{one}] {by} [{side}] END"
            for by, side in parts
        )
        for form in (
            "SELECT @ FROM many",
            "SELECT id FROM many WHERE (@) OR id % 11 = size",
            "SELECT CASE WHEN @ THEN id END FROM many",
        ):
            assert assert_same_or_both_fail(host, *(form.replace("@", c) for c in (quick, plain)))
