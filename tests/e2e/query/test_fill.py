"""The window function fill, against straight lines in exact fractions."""

import random
from fractions import Fraction

import pytest

from support.sql import ask

RANGES = {
    "UTINYINT": (0, 255),
    "INTEGER": (-(2**31), 2**31 - 1),
    "UINTEGER": (0, 2**32 - 1),
    "BIGINT": (-(2**63), 2**63 - 1),
    "UBIGINT": (0, 2**64 - 1),
    "HUGEINT": (-(2**127), 2**127 - 1),
    "DECIMAL(4, 0)": (-9999, 9999),
}


def on_the_line(points, x, least, most):
    """Between two points it is cut towards the first, and past them it is rounded."""
    known = [point for point in points if point[1] is not None]
    if len(known) < 2:
        return known[0][1] if known else None
    after = min(max(sum(at < x for at, _ in known), 1), len(known) - 1)
    (x0, y0), (x1, y1) = known[after - 1 : after + 1]
    step = Fraction((y1 - y0) * (x - x0), x1 - x0)
    y = y0 + int(step if x0 <= x <= x1 else step + Fraction(1 if step > 0 else -1, 2))
    return y if least <= y <= most else None


@pytest.mark.parametrize("kind", RANGES)
@pytest.mark.parametrize(
    "call",
    ["fill(y) OVER (PARTITION BY k ORDER BY ts)", "fill(y ORDER BY ts) OVER (PARTITION BY k)"],
)
def test_fill_draws_straight_lines(shared_cluster, kind, call):
    rng, rows, right = random.Random(kind), [], []
    least, most = RANGES[kind]
    for key in range(60):
        times = sorted(rng.sample(range(1000), rng.randint(1, 12)))
        points = [
            (x, rng.choice([None, None, rng.randint(max(least, most - 2**32), most)]))
            for x in times
        ]
        rows += [f"({key}, {x}, nullif('{y}', 'None'))" for x, y in points]
        right += [on_the_line(points, x, least, most) for x in times]
    rng.shuffle(rows)
    table = f"SELECT k, make_timestamp_ns({18 * 10**17} + x) AS ts, y::{kind} AS y FROM (VALUES {', '.join(rows)}) v(k, x, y)"
    answer = ask(shared_cluster.host, f"SELECT ({call})::VARCHAR FROM ({table}) ORDER BY k, ts")
    assert [y and int(y) for y in answer[0].to_pylist()] == right


@pytest.mark.parametrize(
    "call",
    ["fill(y) OVER (ORDER BY x)", "fill(y) OVER (ORDER BY x DESC)", "fill(y ORDER BY x) OVER ()"],
)
def test_fill_crosses_a_long_gap(shared_cluster, call):
    """A search of the gap for each row would take hours."""
    rows = "SELECT x, if(x IN (1000, 999000), x, NULL) AS y FROM range(1000000) r(x)"
    sql = f"SELECT count(*) FROM (SELECT x, {call} AS filled FROM ({rows})) WHERE x = filled"
    assert shared_cluster.host.rows(sql) == [[1_000_000]]
