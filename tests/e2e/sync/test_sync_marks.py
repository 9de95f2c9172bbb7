"""A source's deletions become marks, so that no file is copied again."""

import json
import os
import random

import pytest

from support.delta_log import Log, Thinning, field
from support.kept.faults import cluster_of, unpack
from support.publishing import listing, refusal, values, write

SEEDS = range(*map(int, os.environ.get("LACUNA_SEEDS", "0:3").split(":")))


def stored(cluster, table):
    return [(file["name"], file["id"]) for file in listing(cluster, "files", table)["files"]]


class Source:
    """A Delta table whose file N.parquet has the 100 numbers from N."""

    def __init__(self, cluster, root, table):
        self.cluster, self.table, self.lost = cluster, table, {}
        self.log = Log(root, field("x"), features=["deletionVectors"])
        self.vectors = Thinning(self.log)

    def append(self):
        first = 100 * len(self.lost)
        self.log.commit(self.log.add(f"{first}.parquet", {"x": range(first, first + 100)}))
        self.lost[first] = set()

    def lose(self, first, rows):
        if self.lost[first] != set(rows):
            self.vectors.set(f"{first}.parquet", rows)
        self.lost[first] = set(rows)

    def rows(self):
        return [n + row for n, lost in self.lost.items() for row in range(100) if row not in lost]

    def sync(self, *flags):
        return self.cluster.run("sync", self.table, self.log.root, *flags).stdout.strip()

    def since(self, function, token):
        return self.cluster.host.rows(f"FROM {function}('{self.table}', '{token}') ORDER BY x")


@pytest.fixture
def source(shared_cluster, tmp_path, request):
    source = Source(shared_cluster, tmp_path, "".join(filter(str.isalnum, request.node.name))[-50:])
    source.append()
    source.append()
    return source


def test_no_file_is_copied_again(source):
    cluster, table = source.cluster, source.table
    source.lose(0, [5])
    first, files = source.sync(), stored(cluster, table)
    source.lose(0, [5, 6])
    source.lose(100, [0, 99])
    preview = json.loads(source.sync("--dry-run", "--json"))
    assert (preview["files_added"], preview["files_removed"], preview["rows_removed"]) == (0, 0, 3)
    second = source.sync()
    assert source.sync() == second and stored(cluster, table) == files
    assert values(cluster, table) == source.rows()
    assert source.since("changes_since", first) == [[x, "delete"] for x in (6, 100, 199)]
    assert source.since("rows_since", first) == []

    cluster.run("rollback", table, first)
    source.lose(0, [7])
    source.sync()
    assert stored(cluster, table) == files and values(cluster, table) == source.rows()
    assert [5] in source.since("rows_since", first)
    source.lose(0, [100])
    assert "0.parquet" in refusal(cluster, "sync", table, source.log.root)


@pytest.mark.parametrize("seed", SEEDS)
def test_the_table_equals_its_source_whatever_was_done_to_its_files(source, seed):
    draw, cluster, table = random.Random(seed), source.cluster, source.table
    is_sorted = seed % 3 == 2
    token = source.sync(*["--sort-by=x DESC"] * is_sorted)
    for _ in range(14):
        before = set(source.rows())
        if upkeep := draw.choice(["compact", "erase", "", "", ""]):
            cluster.run(upkeep, table)
        if draw.random() < 0.3:
            source.append()
        first = draw.choice(list(source.lost))
        more = draw.sample(range(100), draw.choice([0, 1, 1, 3, 3, 40, 100]))
        source.lose(first, {*more, *draw.choice([[], source.lost[first]])})
        earlier, token = token, source.sync()
        found = [x for (x,) in cluster.host.rows(f"FROM {table}")]
        assert (sorted(found) if is_sorted else found) == source.rows()
        changes = [[x, "delete" if x in before else "insert"] for x in sorted(before ^ {*found})]
        assert source.since("changes_since", earlier) == changes
    assert source.sync() == token


def test_a_table_that_has_copies_without_the_rows_goes_on(tmp_path):
    lake = unpack("0e5dcde-vectors", tmp_path) / "lake"
    with cluster_of(tmp_path) as cluster:
        states = [stored(cluster, "t")]
        assert cluster.run("sync", "t", lake).stdout.startswith("t@1-")
        for last, commit in enumerate(sorted(lake.glob("*.json")), 2):
            commit.rename(lake / "_delta_log" / commit.name)
            cluster.run("sync", "t", lake)
            assert cluster.host.rows("FROM t") == [
                [x] for x in range(200) if not 0 < x <= last and x != 101
            ]
            states.append(stored(cluster, "t"))
        old, copied_once_more, marked = states
        assert copied_once_more == marked and marked[0][0] == "0.parquet" and marked[1] == old[1]


def test_a_reader_of_such_a_table_does_not_miss_a_deletion_in_silence(tmp_path):
    lake = unpack("0e5dcde-vectors", tmp_path) / "lake"
    with cluster_of(tmp_path) as cluster:
        for commit in sorted(lake.glob("*.json")):
            commit.rename(lake / "_delta_log" / commit.name)
            cluster.run("sync", "t", lake)
        done = cluster.host.run("query", "FROM rows_since('t', 2)", check=False)
        assert done.returncode == 1 and "changes_since('t', 2)" in done.stderr
        assert cluster.host.rows("FROM changes_since('t', 2)") == [[3, "delete"]]
        assert cluster.host.rows("FROM rows_since('t', 3)") == []


@pytest.mark.parametrize("is_merged", [False, True])
def test_a_file_that_is_copied_again_for_its_deletions_has_no_new_rows(source, is_merged):
    first = source.sync()
    for lost in (1, 2, 30, 40):
        if is_merged:
            source.cluster.run("compact", source.table)
        source.lose(0, range(lost))
        last = source.sync()
        assert source.since("rows_since", first) == []
    source.lose(0, range(39))
    source.sync()
    assert [39] in source.since("rows_since", last)


def test_a_file_that_was_replaced_by_hand_is_looked_at_again(source, tmp_path_factory):
    source.lose(0, [5])
    source.sync()
    copy = tmp_path_factory.mktemp("hand") / "0.parquet"
    copy.write_bytes((source.log.root / "0.parquet").read_bytes())
    source.cluster.publish(source.table, copy, "--replace=0.parquet")
    source.sync()
    assert values(source.cluster, source.table) == source.rows()
    source.cluster.publish(source.table, write(copy, x=[-1]), "--replace=0.parquet")
    assert "--take-over" in refusal(source.cluster, "sync", source.table, source.log.root)
