"""changes_since() equals EXCEPT ALL in both directions, and reads only what changed.

LACUNA_SEEDS=100:200 runs other histories.
"""

import os
import random
from collections import Counter

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.host_client import HostConnection
from harness.program import wait_until
from harness.tokens import number_of
from support.publishing import names, write
from support.sql import QueryFailed, ask, rows_of
from support.sql_shapes import write_odd_table

SEEDS = range(*map(int, os.environ.get("LACUNA_SEEDS", "0:2").split(":")))


class Table:
    def __init__(self, cluster, folder, name):
        self.cluster, self.host, self.folder, self.name = cluster, cluster.host, folder, name
        self.files = 0

    def run(self, command, *arguments):
        return number_of(self.cluster.run(command, self.name, *arguments).stdout.strip())

    def append(self, *flags, rows=None):
        """By default 100 rows in 10 row groups, with ids that go on from the last."""
        ids = range(100 * self.files, 100 * self.files + 100)
        rows = pa.table(rows or {"id": ids, "x": [i * 7 % 13 for i in ids]})
        self.files += 1
        pq.write_table(rows, path := self.folder / f"{self.files}.parquet", row_group_size=10)
        return self.run("publish", path, *flags)

    def delete(self, condition, means="--mark"):
        return self.run("publish", "--delete-where", condition, means)

    def changes(self, since, **options):
        return rows_of(ask(self.host, f"FROM changes_since('{self.name}', {since})", **options))

    def ids(self, since):
        """Those that went, those that came, and how many row groups were read."""
        sql = f"SELECT id, _change FROM changes_since('{self.name}', {since})"
        rows = self.host.rows(sql)
        read = HostConnection(self.host.socket).call("/v1/explain", {"sql": sql})["tables"]
        went, came = ([i for i, kind in rows if kind == one] for one in ("delete", "insert"))
        return went, came, read[self.name]["row_groups"]


@pytest.fixture
def table(shared_cluster, tmp_path, request):
    return Table(shared_cluster, tmp_path, "".join(filter(str.isalnum, request.node.name))[-50:])


@pytest.mark.parametrize("flags", [[], ["--sort-by=x"]], ids=["plain", "sorted"])
def test_merges_cost_nothing(table, flags):
    table.append()
    since = table.append()
    table.append()
    merged = table.run("compact", *flags)
    table.append()
    table.run("compact", *flags)
    went, came, read = table.ids(since)
    assert (went, sorted(came), read) == ([], [*range(200, 400)], 11 if flags else 20)
    table.run("rollback", merged - 1)
    assert table.ids(merged) == ([], [], 0)


def test_deletions_cost_their_row_groups(table):
    table.append()
    since = table.append()
    table.delete("id IN (5, 150)")
    table.append()
    assert table.ids(since) == ([5, 150], [*range(200, 300)], 12)
    erased = table.run("erase")
    assert table.ids(since) == ([5, 150], [*range(200, 300)], 12)
    table.delete("id = 77", "--no-mark")
    assert table.ids(erased) == ([77], [], 2)
    table.run("rollback", since)
    assert table.ids(since + 1) == ([], [5, 150], 2)
    assert table.ids(since) == ([], [], 0)


def test_an_upsert_is_a_delete_and_then_an_insert(table):
    since = table.append()
    table.append("--by-values", "--upsert-by=id", rows={"id": [1, 2, 500], "x": [7, 99, 0]})
    first, *others = table.changes(since)
    assert first == [2, 1, "delete"] and sorted(others) == [[2, 99, "insert"], [500, 0, "insert"]]


def test_live_merges_and_a_correction(table):
    def feed(ids):
        paths = [write(table.folder / f"{i}.parquet", id=[i, i + 1]) for i in ids]
        return table.run("publish", *paths)

    feed([0])
    table.cluster.run("live", table.name, "--keep-versions=1h")
    since = feed(range(2, 20, 2))
    feed(range(20, 80, 2))
    wait_until(lambda: len(names(table.cluster, table.name)) < 10, "the origin merges the files")
    assert table.ids(since)[:2] == ([], [*range(20, 80)])
    table.delete("id IN (7, 70)")
    went, came, _ = table.ids(since)
    assert (went, sorted(came)) == ([7], [i for i in range(20, 80) if i != 70])


def test_values_of_every_type_are_compared(table):
    paths, _ = write_odd_table(random.Random(1), table.folder)
    since = table.run("publish", *paths, "--base", table.folder)
    expected = ask(
        table.host, f"SELECT *, 'delete' _change FROM {table.name} WHERE id % 9 = 0 ORDER BY id"
    )
    table.delete("id % 9 = 0", "--no-mark")
    found = ask(table.host, f"FROM changes_since('{table.name}', {since}) ORDER BY id")
    assert found.schema == expected.schema
    assert [c.to_string(window=999) for c in found.combine_chunks()] == [
        c.to_string(window=999) for c in expected.combine_chunks()
    ]


def test_rows_that_went_by_many_marks(table):
    pq.write_table(pa.table({"id": range(100_000)}), table.folder / "many.parquet")
    since = table.run("publish", table.folder / "many.parquet")
    table.delete("id % 9 = 0")
    assert table.changes(since) == [[i, "delete"] for i in range(0, 100_000, 9)]


def test_versions_in_between_may_have_expired(table):
    since = table.append()
    table.append()
    table.run("compact", "--sort-by=x")
    table.delete("id = 3")
    for number in (2, 3):  # The host has their roots.
        table.host.rows(f"SELECT count(*) FROM {table.name}", at=f"{table.name}@{number}")
    table.cluster.run("keep", table.name, since)
    table.cluster.run("expire", table.name, "--older-than=0", "--keep-last=1")
    went, came, read = table.ids(since)
    assert (went, sorted(came), read) == ([3], [*range(100, 200)], 11)


def test_rows_have_the_later_columns(table):
    since = table.append(rows={"a": pa.array([1, 2], pa.int8()), "b": ["x", "y"]})
    table.run("publish", "--rename-column=a=n", "--drop-column=b")
    assert table.changes(since) == []
    table.delete("n = 1")
    wide = table.append("--add-column=c", rows={"n": [2**40], "c": [True]})
    assert table.changes(since) == [[1, None, "delete"], [2**40, True, "insert"]]
    table.run("rollback", since)
    went = [[n, None, "delete"] for n in (2, 2**40)]
    assert table.changes(wide) == [*went, [1, "x", "insert"], [2, "y", "insert"]]
    narrow = table.append(rows={"a": pa.array([2, 3], pa.int8()), "b": ["y", "z"]})
    table.run("rollback", wide)
    went = [[n, None, "delete"] for n in (1, 2, 3)]
    assert sorted(table.changes(narrow)) == [*went, [2**40, True, "insert"]]


def test_columns_that_were_made_anew_are_matched_by_name(table):
    table.append(rows={"id": [1], "v": [5]})
    dropped = table.run("publish", "--drop-column=v")
    since = table.append("--add-column=v", rows={"id": [2], "v": ["five"]})
    assert table.changes(1) == [[1, "5", "delete"], [1, None, "insert"], [2, "five", "insert"]]
    table.run("rollback", 1)
    went = sorted(table.changes(since)[:-1])
    assert went == [[1, None, "delete"], [2, "five", "delete"]]
    assert table.changes(dropped) == [[1, None, "delete"], [1, 5, "insert"]]
    whole = table.append("--replace-all", rows={"v": [5, 6], "id": [1, 2]})
    assert table.changes(1) == [[6, 2, "insert"]]
    table.append("--replace-all", rows={"v": [6.0], "id": [2]})
    assert table.changes(whole) == [[5, 1, "delete"]]


def test_bad_calls_say_what_to_do(table):
    table.run("publish", write(table.folder / "a.parquet", _change=["old"]))
    table.run("publish", write(table.folder / "b.parquet", _change=["new"]))
    with pytest.raises(QueryFailed, match="change_column :="):
        table.changes(1)
    odd = 'it\'s "so"; --'
    sql = f"FROM changes_since('{table.name}', $1, change_column := $2)"
    found = ask(table.host, sql, params=[1, odd])
    assert found.to_pylist() == [{"_change": "new", odd: "insert"}]
    with pytest.raises(QueryFailed, match="was given version 2"):
        table.changes(2, at=[f"{table.name}@1"])
    table.cluster.run("drop", table.name)
    table.append()
    with pytest.raises(QueryFailed, match="dropped"):
        table.changes(1)


def random_rows(draw, serial):
    """With repeated rows, nulls, NaN and nested values, which only a comparison can cancel."""
    ids = [draw.randrange(12) + draw.choice([0, 20 * serial]) for _ in range(25)]
    return {
        "id": [*ids, 1000 + serial],
        "x": [*(draw.choice([None, float("nan"), 1.5]) for _ in ids), 0.0],
        "deep": [*(draw.choice([None, {"v": None}, {"v": [None]}]) for _ in ids), {"v": [1]}],
    }


@pytest.mark.parametrize("seed", SEEDS)
def test_any_two_versions_of_a_random_history(table, seed):
    draw = random.Random(seed)

    def some():
        return f"id % 7 = {draw.randrange(7)} AND id < 1000"

    def upsert():
        rows = {name: values[-2:] for name, values in random_rows(draw, table.files).items()}
        return table.append("--by-values", "--upsert-by=id", "--allow-duplicates", rows=rows)

    def roll_back():
        rollbacks.append(table.run("rollback", draw.randint(1, last)))
        return rollbacks[-1]

    def check_rows_since(since, until):
        sql = f"FROM rows_since('{table.name}', {since})"
        try:
            rows = rows_of(ask(table.host, sql, at=[f"{table.name}@{until}"]))
        except QueryFailed as failure:
            assert "rows_mixed" in str(failure)
            return
        found = Counter(map(repr, rows))
        assert versions[until] - versions[since] <= found <= versions[until], (since, until)
        if not any(since < number <= until for number in rollbacks):
            assert not [row for row in rows if row[0] >= 1000 and repr(row) in versions[since]]

    rollbacks = []
    steps = [
        *[lambda: table.append(rows=random_rows(draw, table.files))] * 3,
        *[lambda: table.delete(some())] * 2,
        lambda: table.delete(some(), "--no-mark"),
        upsert,
        lambda: table.run("compact"),
        lambda: table.run("compact", "--sort-by=x"),
        lambda: table.run("erase"),
        roll_back,
    ]
    last = max(steps[0](), steps[0]())
    for _ in range(14):
        last = max(last, draw.choice(steps)())
    versions = {
        n: Counter(map(repr, rows_of(ask(table.host, f"FROM {table.name} AT (VERSION => {n})"))))
        for n in range(1, last + 1)
    }
    for until, later in versions.items():
        for since in range(1, until + 1):
            check_rows_since(since, until)
            found = table.changes(since, at=[f"{table.name}@{until}"])
            went, came = versions[since] - later, later - versions[since]
            assert [row.pop() for row in found] == ["delete"] * went.total() + [
                "insert"
            ] * came.total()
            assert Counter(map(repr, found[: went.total()])) == went, (since, until)
            assert Counter(map(repr, found[went.total() :])) == came, (since, until)
