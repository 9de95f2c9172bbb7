"""Aggregates against exact arithmetic in Python, which shares no mistake with the engine."""

import math
import random
from fractions import Fraction

import pyarrow as pa
import pytest

from support.sql import ask, publish_rows

ROWS = 6000


def moments(values):
    n = len(values)
    mean = sum(map(Fraction, values)) / n
    m2, m3, m4 = (float(sum((Fraction(v) - mean) ** k for v in values) / n) for k in (2, 3, 4))
    return {
        "skewness": math.sqrt(n * (n - 1)) / (n - 2) * m3 / m2**1.5,
        "kurtosis": (n - 1) * ((n + 1) * m4 / m2**2 - 3 * (n - 1)) / ((n - 2) * (n - 3)),
        "kurtosis_pop": m4 / m2**2 - 3,
        "sem": math.sqrt(m2 / (n - 1)),
    }


@pytest.mark.parametrize("level", [0, 50_000, 10**12])
def test_moments_do_not_depend_on_the_level(shared_cluster, tmp_path, level):
    draw = random.Random(level)
    prices = [level + round(draw.expovariate(2), 2) for _ in range(ROWS)]
    table = f"prices_{level}"
    rows = pa.table({"id": range(ROWS), "price": prices})
    publish_rows(shared_cluster, tmp_path, table, rows, row_group_size=500)
    last = moments(prices[-100:])
    for name, whole in moments(prices).items():
        plain = f"SELECT {name}(price) FROM {table}"
        window = f"SELECT {name}(price) OVER (ORDER BY id ROWS 99 PRECEDING) FROM {table} ORDER BY id DESC"
        for sql, right in ((plain, whole), (window, last[name])):
            close = pytest.approx(right, rel=1e-3 if name == "sem" else 1e-9)
            assert ask(shared_cluster.host, sql)[0][0].as_py() == close, sql


@pytest.mark.parametrize("sign", [1, -1])
def test_the_mean_of_intervals_is_the_nearest_microsecond(shared_cluster, sign):
    rows = f"(SELECT range AS n, to_microseconds({sign} * (100 + n * n % 53)) + to_days(({sign} * (n % 3))::INT) AS span FROM range({ROWS}))"
    micros = [sign * (100 + n * n % 53 + n % 3 * 86_400 * 10**6) for n in range(ROWS)]

    def mean(values):
        return round(Fraction(sum(values), len(values)))

    for sql, right in {
        f"SELECT avg(span) FROM {rows}": [mean(micros)],
        f"SELECT avg(span) FROM {rows} GROUP BY n % 7 ORDER BY n % 7": [mean(micros[k::7]) for k in range(7)],
        f"SELECT avg(span) OVER (ORDER BY n ROWS 49 PRECEDING) FROM {rows} ORDER BY n": [mean(micros[max(n - 49, 0) : n + 1]) for n in range(ROWS)],
    }.items():  # fmt: skip
        assert ask(shared_cluster.host, f"SELECT epoch_us(#1) FROM ({sql})")[0].to_pylist() == right


def test_a_count_has_a_row_for_each_empty_grouping_set(shared_cluster, tmp_path):
    publish_rows(shared_cluster, tmp_path, "three", pa.table({"x": [1, 2, 3]}))
    for columns in ("count(*)", "count(*), max(x)"):
        sql = f"SELECT {columns} FROM three GROUP BY GROUPING SETS ((), ())"
        assert ask(shared_cluster.host, sql)[0].to_pylist() == [3, 3]
