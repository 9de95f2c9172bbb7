"""LIMIT and UNION ALL inside other operators, against plain Python. DuckDB shares their faults."""

import os
import random
from typing import NamedTuple

import pyarrow as pa
import pytest

from support.sql import ask, publish_rows

SEEDS = int(os.environ.get("LACUNA_FUZZ_QUERIES", 300)) // 50
TABLES = {"a": range(30_000), "b": range(30_000, 35_000), "c": range(35_000, 35_070)}


class Run(NamedTuple):
    """Rows that come together. An id is None where a LIMIT was free to choose."""

    ids: list
    ordered: bool


@pytest.fixture(scope="module")
def host(shared_cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("parts")
    for name, ids in {**TABLES, "digits": range(10)}.items():
        publish_rows(shared_cluster, folder, name, pa.table({"id": ids}), row_group_size=3000)
    return shared_cluster.host


def ids_of(runs):
    return [one for run in runs for one in run.ids]


def limited(runs, count, offset):
    kept = []
    for ids, ordered in runs:
        part = ids[offset : offset + count]
        kept.append(Run(part if ordered or part == ids else [None] * len(part), ordered))
        offset, count = max(0, offset - len(ids)), count - len(part)
    return kept


# Each holds rows back, ends their order, and gives each of them this many times.
JOINS = [
    ("SELECT r.id FROM {} r JOIN digits d ON r.id % 10 = d.id", 1),
    ("SELECT r.id FROM {} r LEFT JOIN digits d ON r.id = d.id", 1),
    ("SELECT r.id FROM {} r ASOF JOIN digits d ON r.id >= d.id", 1),
    ("SELECT r.id FROM {} r JOIN digits d ON d.id BETWEEN r.id % 5 AND r.id % 5 + 1", 2),
    ("SELECT r.id FROM {} r, range(3)", 3),
    ("FROM {} WHERE id % 10 IN (FROM digits)", 1),
]


def relation(rng, depth):
    if depth == 0:
        name = rng.choice(list(TABLES))
        if rng.random() < 0.2:
            return f"(SELECT id FROM {name} GROUP BY id)", [Run(list(TABLES[name]), False)]
        return f"(FROM {name})", [Run(list(TABLES[name]), True)]
    sql, runs = relation(rng, depth - 1)
    ids, step = (
        ids_of(runs),
        rng.choice(["union", "union", "join", "lead", "filter", "sort", "cte", *"llll"]),
    )
    if step == "union":
        parts = [(sql, runs), relation(rng, rng.randrange(depth))]
        rng.shuffle(parts)
        return f"({parts[0][0]} UNION ALL {parts[1][0]})", parts[0][1] + parts[1][1]
    if step == "join" and len(ids) < 100_000:
        join, times = rng.choice(JOINS)
        return f"({join.format(sql)})", [Run(ids * times, False)]
    if step == "lead":
        ahead = rng.choice([1, 3, 2000])
        sql = f"(SELECT lead(id, {ahead}, 0) OVER () AS id FROM {sql})"
        if all(run.ordered for run in runs):
            return sql, [Run((ids + [0] * ahead)[ahead:], True)]
        return sql, [Run([None] * len(ids), False)]
    if step == "filter":
        each = 1 if None in ids else rng.choice([1, 2, 50])
        runs = [Run([i for i in r.ids if not i or i % each == 0], r.ordered) for r in runs]
        return f"(FROM {sql} WHERE (id + hash(id) % 1) % {each} = 0)", runs
    if step == "sort" and None not in ids:
        return f"(FROM {sql} ORDER BY id DESC)", [Run(sorted(ids, reverse=True), True)]
    if step == "cte":
        name = f"w{rng.getrandbits(32)}"
        return f"(WITH {name} AS MATERIALIZED {sql} FROM {name})", runs
    count, offset = rng.choice([10, 70, 2060, 12_000, 31_000]), rng.choice([0, 0, 0, 5, 4990])
    return f"(FROM {sql} LIMIT {count} OFFSET {offset})", limited(runs, count, offset)


def check(host, sql, runs):
    answer = ask(host, f"FROM {sql}")[0].to_pylist()
    assert len(answer) == len(ids_of(runs)), sql
    for ids, ordered in runs:
        part, answer = answer[: len(ids)], answer[len(ids) :]
        is_right = None in ids or (part == ids if ordered else sorted(part) == sorted(ids))
        assert is_right, sql


@pytest.mark.parametrize("seed", range(SEEDS))
def test_random_nests_keep_their_rows_and_their_order(host, seed):
    rng = random.Random(seed)
    for _ in range(50):
        check(host, *relation(rng, rng.randint(2, 5)))


@pytest.mark.parametrize("count", [10, 2060])
@pytest.mark.parametrize(
    ("after", "times"),
    [*JOINS, ("FROM {} WHERE hash(id) <> 1", 1), ("SELECT lead(id) OVER () FROM {}", 1)],
)
def test_no_operator_keeps_back_the_rows_of_a_limit(host, after, times, count):
    for rows in ("FROM a", "SELECT DISTINCT id FROM a"):
        assert len(ask(host, after.format(f"({rows} LIMIT {count})"))) == count * times


def test_the_parts_of_nested_unions_come_in_turn(host):
    for n in range(10):
        sql = f"(FROM a UNION ALL (FROM b UNION ALL FROM c WHERE id > {n}))"
        check(host, sql, [Run(list(range(35_070)), True)])


def test_a_joined_limit_takes_the_first_part_of_a_union(host):
    for count in range(20_000, 20_010):
        rows = f"(FROM a UNION ALL FROM b LIMIT {count})"
        check(host, f"({JOINS[0][0].format(rows)})", [Run(list(range(count)), False)])


def test_a_part_without_an_order_leaves_the_others_theirs(host):
    groups, ids = Run(list(TABLES["c"]), False), list(TABLES["a"])
    check(host, "(FROM c GROUP BY id UNION ALL FROM a)", [groups, Run(ids, True)])
    check(host, "(FROM a GROUP BY id UNION ALL FROM c GROUP BY id)", [Run(ids, False), groups])
