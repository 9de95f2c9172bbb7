"""ema, its variance and time_weighted_avg, against their definitions by explicit weights."""

import math

import numpy as np
import pyarrow as pa
import pytest

from support.series import START_NANOS, assert_same, publish_ticks, random_ticks
from support.sql import QueryFailed, ask, rows_of


def weights(times, by_time):
    shares = 1 - 0.5 ** (np.diff(times) / 900) if by_time else np.full(len(times) - 1, 0.1)
    return np.append(1, shares) * np.append(np.cumprod(1 - shares[::-1])[::-1], 1)


def mean(values, times, by_time=False):
    return weights(times, by_time) @ values if np.isfinite(values).all() else math.nan


def variance(values, times, by_time=False):
    each = weights(times, by_time)
    if np.count_nonzero(each) < 2:
        return None
    return each @ (values - mean(values, times, by_time)) ** 2 / (1 - each @ each)


def weighted(values, times, until=0):
    stood = np.diff(times, append=max(until, times[-1]))
    with np.errstate(invalid="ignore"):
        return values[stood > 0] @ stood[stood > 0] / stood.sum() if stood.any() else values[-1]


CALLS = {
    "ema({}, 0.1)": mean,
    "ema_var({}, 0.1)": variance,
    "ema({}, ts, to_nanoseconds(900))": lambda *rows: mean(*rows, True),
    "ema_stddev({}, ts, to_nanoseconds(900))": lambda *rows: (
        (v := variance(*rows, True)) and v**0.5
    ),
    "time_weighted_avg({}, ts)": weighted,
    "time_weighted_avg({}, ts, '2027-01-05 14:30:00.000002001Z')": (
        lambda *rows: weighted(*rows, START_NANOS + 2001)
    ),
}


@pytest.fixture(scope="module")
def series(shared_cluster, tmp_path_factory):
    """Each symbol's rows that have a time, in order."""
    folder = tmp_path_factory.mktemp("weighted")
    ticks = publish_ticks(shared_cluster, folder, "weighed", random_ticks(3, 3500, 4000))
    groups = {}
    for values in rows_of(ticks.sort_by("ts")):
        row = dict(zip(ticks.column_names, values, strict=True))
        if row["ts"] is not None:
            groups.setdefault(row["sym"], []).append(row)
    return groups


def over_frames(call, column, rows, frames):
    """The reference's value for each slice of the rows."""
    present = np.array([row[column] is not None for row in rows])
    values = np.array([row[column] for row in rows], float)
    times = np.array([row["ts"] for row in rows])
    return [
        CALLS[call](values[frame][kept], times[frame][kept])
        if (kept := present[frame]).any()
        else None
        for frame in frames
    ]


def assert_values(host, sql, expected):
    assert_same(ask(host, sql), pa.table([pa.array(expected, pa.float64())], ["value"]))


FRAMES = {
    "UNBOUNDED PRECEDING": ("x", lambda row: slice(row + 1)),
    "BETWEEN 40 PRECEDING AND 3 FOLLOWING": ("wild", lambda row: slice(max(row - 40, 0), row + 4)),
    # Only the engine's own operator takes this one.
    "(60 + id * 0) PRECEDING": ("wild", lambda row: slice(max(row - 60, 0), row + 1)),
    "BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING": ("x", lambda _: slice(None)),
}


@pytest.mark.parametrize("frame", FRAMES)
@pytest.mark.parametrize("call", CALLS)
def test_in_a_window(shared_cluster, series, call, frame):
    (column, rows_at), expected = FRAMES[frame], {}
    for rows in series.values():
        values = over_frames(call, column, rows, map(rows_at, range(len(rows))))
        expected |= zip((row["id"] for row in rows), values, strict=True)
    sql = f"""SELECT {call.format(column)} OVER (PARTITION BY sym ORDER BY ts ROWS {frame})
        FROM weighed WHERE ts IS NOT NULL"""
    assert_values(shared_cluster.host, sql, [expected[key] for key in sorted(expected)])


@pytest.mark.parametrize("order", ["", " ORDER BY ts", " ORDER BY ts, id::DOUBLE"])
@pytest.mark.parametrize("column", ["x", "wild"])
@pytest.mark.parametrize("call", CALLS)
def test_of_a_group(shared_cluster, series, call, column, order):
    groups = [series[key] for key in sorted(series, key=lambda key: key or "z")]
    if not order and "ts" not in call:
        groups = [sorted(rows, key=lambda row: row["id"]) for rows in groups]
    expected = [over_frames(call, column, rows, [slice(None)])[0] for rows in groups]
    sql = f"""SELECT {call.format(column)[:-1]}{order}) FROM weighed WHERE ts IS NOT NULL
        GROUP BY sym ORDER BY sym"""
    assert_values(shared_cluster.host, sql, expected)


ROWS = "(VALUES (0, 4), (2, 8), (4, 16)) t(n, x)"


@pytest.mark.parametrize(
    ("call", "value"),
    [
        ("ema(x, n, 2)", 11),
        ("ema(x, DATE '2027-01-01' + n, INTERVAL 2 DAY)", 11),
        ("ema(x, TIME '09:00' + to_seconds(n), '2 seconds')", 11),
        ("ema(x::DECIMAL(9, 2), to_timestamp(n), INTERVAL 2 SECOND)", 11),
        ("ema(x, to_timestamp(n)::TIMESTAMP::TIMESTAMP_MS, INTERVAL 2 SECOND)", 11),
        ("ema(x, 0.5 ORDER BY n DESC)", 8),
        ("ema(x, 0.5 ORDER BY nullif(n, 0)::BIGINT)", 8),
        ("ema(x, 0.5) FILTER (n <> 2)", 10),
        ("ema(x, 1)", 16),
        ("ema(x, NULL)", None),
        ("time_weighted_avg(x, n, 8)", 11),
        ("time_weighted_avg(x, n) FILTER (n > 9)", None),
    ],
)
def test_other_arguments(shared_cluster, call, value):
    assert rows_of(ask(shared_cluster.host, f"SELECT {call} FROM {ROWS}")) == [
        [pytest.approx(value)]
    ]


@pytest.mark.parametrize(
    ("call", "message"),
    [
        ("ema(x, 20)", "at most 1, not 20"),
        ("ema(x, n)", "with a constant as the last argument"),
        ("ema(x, n, 0)", "must be above zero"),
        ("ema(x, n, INTERVAL 1 SECOND)", "must be a number"),
        ("ema(x, to_timestamp(n), 5)", "must be an interval"),
        ("ema(DISTINCT x, 0.5)", "take DISTINCT"),
        ("time_weighted_avg(x, n / 2)", "needs a time or an integer"),
        ("time_weighted_avg(x, n) OVER (ORDER BY n DESC)", "rows out of order"),
    ],
)
def test_bad_arguments_are_named(shared_cluster, call, message):
    with pytest.raises(QueryFailed, match=message):
        ask(shared_cluster.host, f"SELECT {call} FROM {ROWS}")
