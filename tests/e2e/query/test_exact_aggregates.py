"""Aggregates of floats repeat to the last digit. Python's fractions are the oracle."""

import math
from collections import Counter
from fractions import Fraction

import numpy as np
import pyarrow as pa
import pytest

from harness.cluster import Cluster
from support.sql import QueryFailed, ask, publish_rows

ROWS = 3000


def expected(ys, xs):
    xs, ys, n = [*map(Fraction, xs)], [*map(Fraction, ys)], len(xs)
    mean_x, mean_y = sum(xs) / n, sum(ys) / n
    xx, xxx, xxxx = (sum((x - mean_x) ** power for x in xs) for power in (2, 3, 4))
    yy = sum((y - mean_y) ** 2 for y in ys)
    xy = sum((x - mean_x) * (y - mean_y) for x, y in zip(xs, ys, strict=True))
    excess = n * xxxx / xx**2 - 3
    return {
        **dict.fromkeys(["sum(x)", "fsum(x)", "kahan_sum(x)", "sum(x ORDER BY y)"], sum(xs)),
        "sum(DISTINCT x)": sum(set(xs)),
        **dict.fromkeys(["avg(x)", "mean(x)", "favg(x)", "regr_avgx(y, x)"], mean_x),
        **dict.fromkeys(["var_samp(x)", "variance(x)"], xx / (n - 1)),
        **dict.fromkeys(["stddev_samp(x)", "stddev(x)"], math.sqrt(xx / (n - 1))),
        "var_pop(x)": xx / n,
        "stddev_pop(x)": math.sqrt(xx / n),
        "sem(x)": math.sqrt(xx / (n - 1) / n),
        "skewness(x)": n * math.sqrt(n - 1) / (n - 2) * (xxx / xx) / math.sqrt(xx),
        "kurtosis_pop(x)": excess,
        "kurtosis(x)": (n - 1) * ((n + 1) * excess + 6) / ((n - 2) * (n - 3)),
        "covar_pop(y, x)": xy / n,
        "covar_samp(y, x)": xy / (n - 1),
        "corr(y, x)": xy / math.sqrt(xx) / math.sqrt(yy),
        "regr_r2(y, x)": xy**2 / xx / yy,
        "regr_slope(y, x)": xy / xx,
        "regr_intercept(y, x)": mean_y - xy / xx * mean_x,
        "regr_avgy(y, x)": mean_y,
        "regr_sxx(y, x)": xx,
        "regr_syy(y, x)": yy,
        "regr_sxy(y, x)": xy,
    }


CALLS = ", ".join(expected([1, 2, 4, 8], [1, 2, 3, 5]))
SHAPES = {
    "returns": lambda noise: noise / 100,
    "prices": lambda noise: 1e9 + noise / 1000,
    "uneven": lambda noise: noise * 10.0 ** (np.arange(ROWS) % 24 - 12),
    "tiny": lambda noise: noise * 1e-140,
    "huge": lambda noise: noise * 1e140,
}


@pytest.fixture(scope="module")
def busy(tmp_path_factory):
    """A host whose threads share out the rows of `t` by chance."""
    folder, random = tmp_path_factory.mktemp("exact"), np.random.default_rng(1)
    x, y = random.normal(size=(2, 200_000))
    ids = np.arange(len(x))
    rows = pa.table({"id": ids, "k": random.integers(20, size=len(x)), "x": x, "y": y})
    with Cluster(folder / "cluster", threads=4, reuse=False) as cluster:
        publish_rows(cluster, folder, "t", rows, row_group_size=5000)
        publish_rows(cluster, folder, "shuffled", rows.take(random.permutation(ids)))
        yield cluster.host
    assert not cluster.crashes()


@pytest.mark.parametrize("shape", SHAPES)
def test_each_is_within_rounding_of_its_true_value(shared_cluster, tmp_path, shape):
    xs, ys = map(SHAPES[shape], np.random.default_rng(2).normal(size=(2, ROWS)))
    publish_rows(shared_cluster, tmp_path, shape, pa.table({"x": xs, "y": ys}), row_group_size=70)
    wanted = expected(ys.tolist(), xs.tolist())
    (row,) = shared_cluster.host.rows(f'SELECT {CALLS} FROM "{shape}"')
    assert dict(zip(wanted, row, strict=True)) == {
        call: pytest.approx(float(value), rel=1e-15, abs=0) for call, value in wanted.items()
    }
    assert row[0] == math.fsum(xs)


@pytest.mark.parametrize(
    "values",
    [
        "[]",
        "[NULL]",
        "[0.1]",
        "[0.1, NULL, 0.1]",
        "[1, 2]",
        "[1, 2, 4]",
        "[0.1, 0.1, 0.1, 0.1]",
        "['nan']",
        "['inf']",
        "['inf', '1']",
        "['inf', '-inf']",
        "['1', 'nan', '2', '3']",
        "[5e-324, 1e-323]",
    ],
)
def test_few_rows_and_odd_values_give_what_a_frame_of_those_rows_does(shared_cluster, values):
    def outcome(sql):
        try:
            return ask(shared_cluster.host, sql)["v"][0].as_py()
        except QueryFailed as error:
            assert "out of range" in str(error)
            return "out of range"

    rows = f"(SELECT unnest({values}::DOUBLE[] || [NULL]) AS x, unnest([1, 5, 2, 7, 3]) AS y)"
    calls = [call for call in expected([1, 2, 4, 8], [1, 2, 3, 5]) if "ORDER" not in call]
    for call in calls if "e-" not in values else ["sum(x)", "avg(x)"]:
        framed = outcome(
            f"SELECT {call} OVER (ROWS BETWEEN 9 PRECEDING AND 9 FOLLOWING) AS v FROM {rows}"
        )
        assert outcome(f"SELECT {call} AS v FROM {rows}") == pytest.approx(framed, nan_ok=True), (
            call
        )


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT k, sum(x), stddev(x), corr(y, x) FROM {} GROUP BY k ORDER BY k",
        f"SELECT {CALLS}, product(1 + x / 100), entropy(round(x, 2)) FROM {{}} GROUP BY ROLLUP (k) ORDER BY k",
        "SELECT sum(a.x * b.y), var_pop(b.x) FROM {} a JOIN t b ON a.id = b.id + 1",
        "SELECT sum(x), avg(y) FROM {} GROUP BY id % 50_000 ORDER BY ALL",
        "SELECT DISTINCT sum(x) OVER (), stddev(x) OVER (PARTITION BY k) FROM {} ORDER BY ALL",
    ],
    ids=["partials", "all", "join", "groups", "windows"],
)
def test_the_same_rows_give_the_same_digits_in_any_order(busy, sql):
    assert ask(busy, sql.format("t")) == ask(busy, sql.format("shuffled"))


@pytest.mark.parametrize(
    "call",
    [
        "sum(x) OVER (PARTITION BY k ORDER BY id % 3)",
        "stddev(x) OVER (ORDER BY k RANGE 1 PRECEDING)",
        "avg(x) OVER (PARTITION BY k ORDER BY id ROWS BETWEEN 50 PRECEDING AND 50 FOLLOWING)",
        "regr_slope(y, x) OVER (PARTITION BY id % 999 ORDER BY k RANGE 5 PRECEDING)",
    ],
)
@pytest.mark.parametrize("rows", ["t", "t JOIN (SELECT id FROM shuffled) USING (id)"])
def test_a_moving_frame_repeats(busy, call, rows):
    sql = f"SELECT bit_xor(hash(id, v)) FROM (SELECT id, {call} AS v FROM {rows})"
    assert len({str(ask(busy, sql)) for _ in range(8)}) == 1


@pytest.mark.parametrize(
    "value", ["x", "id % 7000", "'a long text, ' || (id % 7000)", "[id % 7000]"]
)
def test_mode_takes_the_first_of_the_commonest_values(busy, value):
    rows = ask(busy, f"SELECT k, {value} AS v FROM t").to_pydict()
    groups = [[v for k, v in zip(*rows.values(), strict=True) if k == key] for key in range(20)]
    sql = f"SELECT mode({value}) AS a, mode({value} ORDER BY id DESC) AS b FROM t GROUP BY k ORDER BY k"

    def commonest(values):
        counts = Counter(map(str, values))
        return max(values, key=lambda one: counts[str(one)])

    assert ask(busy, sql).to_pylist() == [
        {"a": commonest(values), "b": commonest(values[::-1])} for values in groups
    ]


@pytest.mark.parametrize(
    "values",
    [
        [2, -3, 7],
        range(1, 19),
        [0.5, 1.25, -1, -10],
        [1e300, 0],
        [-1, 0],
        ["inf", -2],
        ["inf", 0],
        ["nan", 1],
        [2.0**-1074, 1],
        [1e300] * 30,
        [1e-300] * 30,
    ],
    ids=str,
)
def test_a_product_that_needs_no_rounding_has_none(shared_cluster, values):
    sql = f"SELECT product(x::DOUBLE) FROM unnest({[str(value) for value in values]}) t(x)"
    assert repr(ask(shared_cluster.host, sql)[0][0].as_py()) == repr(math.prod(map(float, values)))


def test_a_long_product_is_within_rounding_of_its_true_value(busy):
    factors = ask(busy, "SELECT 1 + x / 100 FROM t WHERE id < 1000")[0].to_pylist()
    (row,) = busy.rows("SELECT product(1 + x / 100) FROM t WHERE id < 1000")
    assert row == [pytest.approx(float(math.prod(map(Fraction, factors))), rel=1e-15, abs=0)]


@pytest.mark.parametrize("call", ["entropy({}) OVER ()", "approx_count_distinct({})"])
def test_a_count_of_values_follows_their_collation(shared_cluster, call):
    sql = f"SELECT {call} AS v FROM unnest(['b', 'a', 'A']) t(s)"
    assert ask(shared_cluster.host, sql.format("s COLLATE NOCASE")) == ask(
        shared_cluster.host, sql.format("lower(s)")
    )


@pytest.mark.parametrize(
    "call",
    [
        "mode({})",
        "mode([{}])",
        "histogram({})",
        "approx_top_k({}, 1)",
        "median({})",
        "median({}) OVER ()",
        "quantile({}, 0.1)",
        "quantile_disc({}, [0.1])",
        "percentile_disc(0.1) WITHIN GROUP (ORDER BY {})",
        "list_entropy(list({}))",
        "list_median(list({}))",
        "list_aggregate(list({}), 'MODE')",
        "[list_histogram(l) FOR l IN [list({})]]",
    ],
)
def test_one_that_counts_by_bytes_refuses_a_collation(shared_cluster, call):
    sql = f"SELECT {call} AS v FROM unnest(['b', 'a', 'A']) t(s)"
    with pytest.raises(QueryFailed, match="use lower"):
        ask(shared_cluster.host, sql.format("s COLLATE NOCASE"))
    assert ask(shared_cluster.host, sql.format("lower(s)")) == ask(
        shared_cluster.host, sql.replace("'A'", "'a'").format('s COLLATE "C"')
    )


def test_a_large_matrix_of_correlations_is_answered(shared_cluster):
    calls = ", ".join(f"corr(x, x * {slope})" for slope in range(1, 800))
    rows = shared_cluster.host.rows(f"SELECT {calls} FROM range(60) t(x) GROUP BY x % 2")
    assert rows == [pytest.approx([1] * 799)] * 2


def test_many_correlations_beside_a_sum_change_none_of_its_digits(busy):
    groups = "GROUP BY ROLLUP (id // 50)"
    few = "min(id), count(*), sum(x), stddev(y), kurtosis(x), sum(DISTINCT x), avg(x) FILTER (id % 7 = 9)"
    many = ", ".join(f"corr(x, y + {shift})" for shift in range(400))
    alone = ask(busy, f"SELECT {few} FROM t {groups} ORDER BY 1, 2")
    for _ in range(2):
        beside = ask(busy, f"SELECT {few}, {many} FROM t {groups} ORDER BY 1, 2")
        assert beside.select(range(alone.num_columns)) == alone


def test_over_370_correlations_differ_only_in_their_last_digits(busy):
    (alone,) = busy.rows("SELECT corr(x, y) FROM t")
    for count, error in ((370, 0), (400, 1e-9)):
        others = ", ".join(f"corr(x, y + {shift})" for shift in range(1, count))
        (beside,) = busy.rows(f"SELECT corr(x, y), {others} FROM t")
        assert abs(beside[0] - alone[0]) <= error
