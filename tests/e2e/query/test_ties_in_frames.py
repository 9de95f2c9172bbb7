"""In every kind of frame, an aggregate takes the first of the rows that tie."""

import random

import pyarrow as pa
import pytest

from support.sql import QueryFailed, ask, publish_rows

ROWS = 2200
KEYS = random.Random(1).choices([None, 0, 1, 2, 3], k=ROWS)
FRAMES = {
    "3 PRECEDING AND CURRENT ROW": lambda i: range(i - 3, i + 1),
    "300 PRECEDING AND 20 FOLLOWING": lambda i: range(i - 300, i + 21),
    "UNBOUNDED PRECEDING AND CURRENT ROW": lambda i: range(i + 1),
    "2 FOLLOWING AND UNBOUNDED FOLLOWING": lambda i: range(i + 2, ROWS),
    "UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING": lambda i: range(ROWS),
    "20 PRECEDING AND 20 FOLLOWING EXCLUDE CURRENT ROW": lambda i: [
        j for j in range(i - 20, i + 21) if j != i
    ],
}


def mode(rows):
    keys = [KEYS[i] for i in rows]
    return max(dict.fromkeys(keys), key=keys.count, default=None)


def items(rows):
    return sorted({KEYS[i] for i in rows})


CALLS = {
    "mode(k) OVER w": mode,
    "(mode('a long text, number ' || k) OVER w)[-1]::INT": mode,
    "(mode([k]) FILTER (k >= 0) OVER w)[1]": mode,
    "mode(k) FILTER (id % 3 > 0) OVER w": lambda rows: mode(i for i in rows if i % 3),
    "mode(DISTINCT k) OVER w": lambda rows: items(rows)[0],
    "any_value(DISTINCT k) OVER w": lambda rows: items(rows)[0],
    "list(DISTINCT k) FILTER (k >= 0) OVER w": items,
    "string_agg(DISTINCT k, ' ') OVER w": lambda rows: " ".join(map(str, items(rows))),
    "arg_max(DISTINCT id, k) OVER w": lambda rows: max(rows, key=KEYS.__getitem__),
    "arg_max(id, k) OVER w": lambda rows: max(rows, key=KEYS.__getitem__),
    "arg_min(id, k::VARCHAR) OVER w": lambda rows: min(rows, key=KEYS.__getitem__),
    "arg_max(id, k, 3) OVER w": lambda rows: sorted(rows, key=KEYS.__getitem__, reverse=True)[:3],
    "min_by(id, k, 2) OVER w": lambda rows: sorted(rows, key=KEYS.__getitem__)[:2],
    "max_by(id, k, 2 ORDER BY -id) OVER w": lambda rows: sorted(rows, key=KEYS.__getitem__)[:-3:-1],
}


@pytest.fixture(scope="module")
def host(shared_cluster, tmp_path_factory):
    rows = pa.table({"id": range(ROWS), "k": KEYS})
    publish_rows(shared_cluster, tmp_path_factory.mktemp("ties"), "framed", rows)
    return shared_cluster.host


@pytest.mark.parametrize("order", ["ORDER BY id // 4", ""])
@pytest.mark.parametrize("frame", FRAMES)
def test_a_frame_gives_the_first_of_its_ties(host, frame, order):
    sql = f"SELECT {', '.join(CALLS)} FROM framed WINDOW w AS ({order} ROWS BETWEEN {frame})"
    frames = [
        [j for j in FRAMES[frame](i) if 0 <= j < ROWS and KEYS[j] is not None] for i in range(ROWS)
    ]
    wrong = [
        call
        for (call, right), got in zip(CALLS.items(), ask(host, sql).columns, strict=True)
        if got.to_pylist() != [right(rows) if rows else None for rows in frames]
    ]
    assert wrong == []


def test_distinct_items_reach_a_qualify_and_an_outer_query(host):
    items = "string_agg(DISTINCT k) OVER (PARTITION BY id // 1100)"
    inner = f"SELECT {items} AS s FROM framed WHERE k < n QUALIFY {items} LIKE '0,1%'"
    sql = f"SELECT (SELECT max(s) FROM ({inner})) FROM range(1, 5) t(n) ORDER BY n"
    assert ask(host, sql)[0].to_pylist() == [None, "0,1", "0,1,2", "0,1,2,3"]


@pytest.mark.parametrize("window", ["", "OVER ()"])
def test_several_distinct_top_rows_are_refused(host, window):
    with pytest.raises(QueryFailed, match="SELECT DISTINCT"):
        ask(host, f"SELECT arg_max(DISTINCT k, k // 2, 2) {window} FROM framed")
    sql = f"SELECT arg_max(k, k // 2, 2) {window} FROM (SELECT DISTINCT k FROM framed)"
    assert sorted(ask(host, sql)[0][0].as_py()) == [2, 3]


@pytest.mark.parametrize(
    "window", ["", "OVER ()", "OVER (ORDER BY id % 2 ROWS BETWEEN 99 PRECEDING AND 99 FOLLOWING)"]
)
def test_distinct_items_that_tie_go_by_value(host, window):
    rows = "(SELECT id * 37 % 100 AS id FROM framed WHERE id < 100)"
    sql = f"SELECT list(DISTINCT id ORDER BY id % 2) {window} FROM {rows}"
    assert ask(host, sql)[0][0].as_py() == [*range(0, 100, 2), *range(1, 100, 2)]


@pytest.mark.parametrize("call", ["first(x ORDER BY x)", "arbitrary(x ORDER BY x)"])
def test_a_frame_without_keys_follows_the_groups_though_its_call_sorts(host, call):
    rows = "(SELECT id // 22 AS x, count(*) FROM framed GROUP BY 1, hash(id // 22))"
    sql = f"SELECT {call} OVER (ROWS 2 PRECEDING) FROM {rows} ORDER BY x"
    assert ask(host, sql)[0].to_pylist() == [0, 0, *range(98)]


def test_distinct_items_of_a_partition_go_by_value_after_a_sorted_subquery(host):
    call = "string_agg(DISTINCT k) FILTER (id < 2000) OVER (PARTITION BY id % 2)"
    sql = f"SELECT id, {call}, count(*) OVER () FROM (FROM framed ORDER BY id DESC)"
    texts = [",".join(map(str, sorted(set(KEYS[odd:2000:2]) - {None}))) for odd in (0, 1)]
    assert host.rows(sql) == [[i, texts[i % 2], ROWS] for i in reversed(range(ROWS))]


def test_a_running_mode_of_values_that_rise_and_fall_ends(shared_cluster):
    half = 500_000
    values = f"SELECT range AS i, least(range, {2 * half - 1} - range) AS x FROM range({2 * half})"
    modes = f"SELECT i, x, mode(x) OVER (ORDER BY i) AS m FROM ({values})"
    sql = f"SELECT count(*) FROM ({modes}) WHERE m = if(i < {half}, 0, x)"
    assert shared_cluster.host.rows(sql) == [[2 * half]]
