"""Aggregates with ORDER BY, which group their rows by sorting them."""

import collections
import random

import pyarrow as pa
import pytest

from support.sql import ask, publish_rows, rows_of

ROWS = 30_000
# Groups of one row, of a few, that end with a chunk, and that span several.
KEYS = {
    "id": lambda row: row["id"],
    "id // 3": lambda row: row["id"] // 3,
    "id // 2048": lambda row: row["id"] // 2048,
    "name": lambda row: row["name"],
    "[name, name]": lambda row: row["name"],
    "{'a': name}, id % 2": lambda row: (row["name"], row["id"] % 2),
    "(id % 2 - 0.5::DOUBLE) * 0": lambda _: 0.0,
}


@pytest.fixture(scope="module")
def rows(shared_cluster, tmp_path_factory):
    draw = random.Random(1)
    names = [None, "", *(f"a name of some length, {n}" for n in range(9))]
    rows = [
        {"id": n, "name": draw.choice(names), "rank": rank, "size": draw.choice([None, 1, 2, 3])}
        for n, rank in enumerate(draw.sample(range(ROWS), ROWS))
    ]
    folder = tmp_path_factory.mktemp("groups")
    publish_rows(shared_cluster, folder, "ranked", pa.Table.from_pylist(rows))
    return rows


@pytest.mark.parametrize("key", KEYS)
@pytest.mark.parametrize("beside", ["count(*)", "list(id ORDER BY id DESC)", "first(id)"])
@pytest.mark.parametrize("filtered", ["list", "string_agg"])
def test_each_group_gets_its_own_rows_in_order(shared_cluster, rows, key, beside, filtered):
    groups = collections.defaultdict(list)
    for row in sorted(rows, key=lambda row: row["rank"]):
        groups[KEYS[key](row)].append(row)
    expected = []
    for group in groups.values():
        ids = [row["id"] for row in group]
        large = [row["id"] for row in group if row["size"] in (2, 3)]
        other = {"c": len(ids), "l": sorted(ids, reverse=True), "f": min(ids)}[beside[0]]
        if filtered == "list":
            expected.append(("-".join(map(str, ids)), large or None, other))
        else:
            expected.append((ids, "-".join(map(str, large)) or None, other))
    text, items = "string_agg(id, '-' ORDER BY rank)", "list(id ORDER BY rank)"
    both = f"{text}, {items}" if filtered == "list" else f"{items}, {text}"
    sql = f"SELECT {both} FILTER (size > 1), {beside} FROM ranked GROUP BY {key} ORDER BY 1"
    answer = ask(shared_cluster.host, sql)
    assert list(zip(*(column.to_pylist() for column in answer), strict=True)) == sorted(expected)


def test_a_group_keeps_its_key(shared_cluster, rows):
    sql = "SELECT name, id // 700, max(id), list(id ORDER BY -id)[1] FROM ranked GROUP BY ALL"
    last = {(row["name"], row["id"] // 700): row["id"] for row in rows}
    answer = rows_of(ask(shared_cluster.host, sql))
    assert len(answer) == len(last)
    assert {tuple(row) for row in answer} == {(*key, n, n) for key, n in last.items()}


LISTS = "(SELECT i, [i, i + 1, i + 2] AS l FROM range(1_500_000) r(i))"
ITEMS = f"(SELECT i, unnest(l) AS x FROM {LISTS})"


@pytest.fixture
def small_host(make_cluster):
    return make_cluster(memory_limit="400M", threads=2).host


@pytest.mark.release_only
@pytest.mark.parametrize(
    "lists",
    [
        f"SELECT (SELECT list(x * 2) FROM unnest(l) q(x)) AS l FROM {LISTS}",
        f"SELECT list(x * 2 ORDER BY x) AS l FROM {ITEMS} GROUP BY i",
        "SELECT list(DISTINCT i ORDER BY i) AS l FROM range(4_500_000) r(i) GROUP BY i // 100",
    ],
    ids=["own values", "many groups", "distinct"],
)
def test_many_sorted_lists_fit_in_memory(small_host, lists):
    assert small_host.rows(f"SELECT sum(len(l)) FROM ({lists})") == [[4_500_000]]


@pytest.mark.release_only
def test_states_that_do_not_fit_crash_no_worker(small_host):
    lists = f"SELECT list(x * 2 ORDER BY x) AS l FROM {ITEMS} GROUP BY GROUPING SETS (i, x < 0)"
    reply = small_host.query(f"SELECT sum(len(l)) FROM ({lists})")
    assert reply.get("rows") == [[9_000_000]] or reply["reason"] == "out_of_memory"


@pytest.mark.release_only
def test_sorted_lists_beside_a_distinct_aggregate_take_little_room(small_host):
    groups = "FROM range(1_000_000) r(i) GROUP BY i // 50 HAVING count(DISTINCT i % 2) = 2"
    sql = f"SELECT sum(len(l)) FROM (SELECT list(i ORDER BY -i) AS l {groups})"
    assert small_host.rows(sql) == [[1_000_000]]


@pytest.mark.parametrize(
    ("lists", "sorts"),
    [
        ("list(text ORDER BY i), count(*)", True),
        ("list(text ORDER BY i) FILTER (i < 10), count(*)", False),
        ("list(i ORDER BY i), max(text)", False),
    ],
)
def test_text_that_no_aggregate_keeps_is_not_sorted(shared_cluster, lists, sorts):
    rows = "(SELECT i, repeat('x', i) AS text FROM range(50) r(i))"
    plan = shared_cluster.host.rows(f"EXPLAIN SELECT {lists} FROM {rows} GROUP BY i % 5")
    assert ("SORTED_GROUP_BY" in str(plan)) == sorts
