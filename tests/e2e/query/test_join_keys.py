"""A join's keys drop rows inside the scan, and ASOF joins use an index. Python is the judge."""

import bisect
import random

import pyarrow as pa
import pytest

from support.sql import ask, publish_rows, rows_of

ROWS = 30_000
WORDS = [None, "", "a", "a word that is too long to be inlined"]


@pytest.fixture(scope="module")
def events(shared_cluster, tmp_path_factory):
    rng = random.Random(3)

    def column(make):
        return [None if rng.random() < 0.05 else make(i) for i in range(ROWS)]

    columns = {
        "id": list(range(ROWS)),
        "tiny": pa.array(column(lambda i: rng.randrange(-128, 128)), pa.int8()),
        "dense": pa.array(column(lambda i: rng.randrange(-9000, 9000)), pa.int32()),
        "sparse": column(lambda i: rng.choice([-(2**63), 2**63 - 1, rng.getrandbits(62)])),
        "rising": [i * 10**9 for i in range(ROWS)],
        "shuffled": rng.sample(range(0, 2 * ROWS, 2), ROWS),
        "word": column(lambda i: f"{rng.choice(WORDS[1:])}{i % 7}"),
        "note": [rng.choice(WORDS) for _ in range(ROWS)],
    }
    rows = pa.table(columns)
    options = {"row_group_size": 10_000, "data_page_size": 2000}
    publish_rows(shared_cluster, tmp_path_factory.mktemp("events"), "events", rows, **options)
    return rows.to_pylist()


@pytest.mark.parametrize("key", ["tiny", "dense", "sparse", "rising", "word"])
@pytest.mark.parametrize("every", [3, 2999, 10**6])
def test_a_join_keeps_just_the_rows_that_match(shared_cluster, events, key, every):
    keys = {row[key] for row in events if row["id"] % every == every - 1}
    few = f"(SELECT DISTINCT {key} AS k FROM events WHERE id % {every} = {every - 1} LIMIT 10000)"
    for comparison, wanted in [("=", keys - {None}), ("IS NOT DISTINCT FROM", keys)]:
        sql = f"SELECT id, note, dense FROM events JOIN {few} ON {key} {comparison} k ORDER BY id"
        assert rows_of(ask(shared_cluster.host, sql)) == [
            [row["id"], row["note"], row["dense"]] for row in events if row[key] in wanted
        ]


@pytest.mark.parametrize("comparison", [">=", ">", "<=", "<"])
@pytest.mark.parametrize(
    ("keys", "time"), [([], "shuffled"), (["word"], "id"), (["tiny", "word"], "shuffled")]
)
def test_an_asof_join_finds_the_nearest_row(shared_cluster, events, keys, time, comparison):
    groups = {}
    for row in sorted(events, key=lambda row: row[time]):
        if all(row[key] is not None for key in keys):
            groups.setdefault(tuple(row[key] for key in keys), []).append(row)

    def match(row):
        group = groups.get(tuple(row[key] for key in keys), [])
        if row["dense"] is None:
            return None
        search = bisect.bisect_right if comparison in (">=", "<") else bisect.bisect_left
        place = search(group, row["dense"], key=lambda row: row[time]) - (comparison[0] == ">")
        return group[place] if 0 <= place < len(group) else None

    on = " AND ".join([f"a.dense {comparison} b.{time}", *(f"a.{key} = b.{key}" for key in keys)])
    sql = f"SELECT a.id, b.id, b.note, b.tiny FROM events a ASOF {{}} JOIN events b ON {on} ORDER BY 1"
    expected = [
        [row["id"], *((match(row) or {}).get(name) for name in ("id", "note", "tiny"))]
        for row in events
    ]
    assert rows_of(ask(shared_cluster.host, sql.format("LEFT"))) == expected
    assert rows_of(ask(shared_cluster.host, sql.format(""))) == [
        row for row in expected if row[1] is not None
    ]
    assert (
        "INDEXED_ASOF_JOIN" in ask(shared_cluster.host, "EXPLAIN " + sql.format(""))[1][0].as_py()
    )


def test_rows_as_values_are_fetched_only_where_an_expression_wins(shared_cluster, events, tmp_path):
    rows = pa.Table.from_pylist(events)
    publish_rows(shared_cluster, tmp_path, "fine_events", rows, row_group_size=1000)
    reply = shared_cluster.host.query("FROM fine_events ORDER BY id * shuffled DESC, id LIMIT 2")
    best = sorted(events, key=lambda row: -row["id"] * row["shuffled"])[:2]
    assert reply["rows"] == [list(row.values()) for row in best]
    assert reply["stats"]["chunks_fetched"] <= 30 * 2 + 2 * 6


def test_a_filtered_cte_is_scanned_once_only_if_its_uses_need_all_of_it(shared_cluster, events):
    def scans(uses):
        sql = f"EXPLAIN WITH c AS (SELECT id, rising FROM events WHERE tiny > 0) {uses}"
        return ask(shared_cluster.host, sql)[1][0].as_py().count("LACUNA_SCAN")

    assert scans("SELECT sum(id) FROM c UNION ALL SELECT max(rising) FROM c") == 1
    assert scans("SELECT sum(id) FROM c UNION ALL SELECT max(id) FROM c") == 2
    assert scans("SELECT sum(id) FROM c WHERE rising = (SELECT max(rising) FROM c)") == 2
