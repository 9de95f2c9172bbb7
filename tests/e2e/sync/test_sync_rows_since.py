"""rows_since() gives no old rows after a synced table's source has compacted itself."""

import itertools
import random

import pytest

from support.delta_log import Log, Thinning, field, roaring, z85
from support.publishing import write


class Source:
    """A Delta table of distinct values, which its table follows."""

    def __init__(self, cluster, root, table):
        self.cluster, self.table = cluster, table
        self.log = Log(root, field("x", id=1), **{"delta.columnMapping.mode": "name"})
        self.files, self.serial, self.versions = {}, itertools.count(), {}

    def add(self, rows, **more):
        name = f"{next(self.serial)}.parquet"
        self.files[name] = rows
        return self.log.add(name, {"col-1": rows}, **more)

    def append(self):
        self.log.commit(self.add([next(self.serial), next(self.serial)]))
        return list(self.files)[-1]

    def optimize(self, names=None, outputs=1):
        names = names or list(self.files)
        rows = [row for name in names for row in self.files.pop(name)]
        self.log.commit(
            *({"remove": {"path": name, "dataChange": False}} for name in names),
            *(self.add(rows[i::outputs], dataChange=False) for i in range(outputs)),
        )

    def remove(self, name):
        del self.files[name]
        self.log.commit({"remove": {"path": name, "dataChange": True}})

    def sync(self, *command):
        command = command or ("sync", self.table, self.log.root)
        token = self.cluster.run(*command).stdout.strip()
        self.versions[token] = {row for rows in self.files.values() for row in rows}
        return token

    def since(self, token):
        sql = f"FROM rows_since('{self.table}', '{token}') ORDER BY 1"
        done = self.cluster.host.run("query", sql, "--format=csv", check=False)
        if done.returncode != 0:
            assert "EXCEPT ALL" in done.stderr
            return None
        return [int(line) for line in done.stdout.split()[1:]]

    def new_since(self, token):
        return sorted({row for rows in self.files.values() for row in rows} - self.versions[token])


@pytest.fixture
def source(shared_cluster, tmp_path, request):
    table = "".join(filter(str.isalnum, request.node.name.lower()))
    return Source(shared_cluster, tmp_path, table)


@pytest.mark.parametrize("seed", range(3))
def test_it_is_exact_if_each_commit_was_synced(source, seed):
    chance = random.Random(seed)
    source.append()
    source.sync()
    for _ in range(14):
        step = chance.choice(["append", "append", "optimize", "optimize", "compact"])
        if step == "append":
            source.append()
        elif step == "optimize":
            names = chance.sample(list(source.files), chance.randint(1, len(source.files)))
            source.optimize(names, 1 + (sum(len(source.files[name]) for name in names) > 3))
        source.sync(*["compact", source.table] * (step == "compact"))
    for token in source.versions:
        assert source.since(token) == source.new_since(token), token


def test_rows_that_were_rewritten_before_any_sync_saw_them(source):
    empty = source.sync()
    source.append()
    first = source.sync()
    source.optimize([source.append(), source.append()])
    second = source.sync()
    assert source.since(first) == source.new_since(first) != []
    source.append()
    source.optimize()
    third = source.sync()
    assert source.since(first) is None and source.since(second) is None
    source.append()
    source.sync()
    for token in (empty, third):
        assert source.since(token) == source.new_since(token) != []


def test_rows_that_left_after_the_rewrite_do_not_return(source):
    source.append()
    first = source.sync()
    source.append()
    second = source.sync()
    source.optimize(outputs=2)
    source.sync()
    source.remove(list(source.files)[0])
    source.sync()
    assert source.since(first) is None and source.since(second) == []


def test_a_rewrite_that_applies_a_deletion_vector(source):
    name = source.append()
    data, count = roaring([0])
    vector = {"storageType": "i", "pathOrInlineDv": z85(data)}
    vector |= {"sizeInBytes": len(data), "cardinality": count}
    source.append()
    first = source.sync()
    source.log.commit({"remove": {"path": name}}, source.log.add(name, deletionVector=vector))
    rows = source.files.pop(name)[1:]
    removal = {"path": name, "deletionVector": vector, "dataChange": False}
    source.log.commit({"remove": removal}, source.add(rows, dataChange=False))
    source.sync()
    assert source.since(first) == []


@pytest.mark.parametrize("cleaned_up", [False, True])
def test_a_rewrite_behind_a_checkpoint(source, cleaned_up):
    source.append()
    first = source.sync()
    source.optimize()
    log = source.log
    adds = [log.add(name, dataChange=False) for name in source.files]
    head = [log.protocol, log.schema(field("x", id=1))]
    log.write(f"{log.version - 1:020}.checkpoint.{log.id}.json", *head, *adds)
    if cleaned_up:
        (log.root / f"_delta_log/{log.version - 1:020}.json").unlink()
    source.sync()
    assert source.since(first) == (None if cleaned_up else [])


def test_files_that_were_merged_with_one_that_leaves_are_not_new(source):
    gone = source.append()
    source.append()
    first = source.sync()
    source.sync("compact", source.table)
    source.log.commit(source.log.schema(field("renamed", id=1)))
    source.remove(gone)
    source.append()
    source.sync()
    assert source.since(first) == source.new_since(first) != []


def test_nor_are_they_in_a_plain_folder(source, tmp_path_factory):
    tokens, folder = [], tmp_path_factory.mktemp("folder")
    for x in range(3):
        write(folder / f"{x}.parquet", x=[x])
        tokens.append(source.sync("sync", source.table, folder))
    source.sync("compact", source.table)
    (folder / "0.parquet").unlink()
    source.sync("sync", source.table, folder)
    assert [source.since(token) for token in tokens] == [[1, 2], [2], []]


def test_a_synced_deletion_shows_only_in_changes_since(source):
    name = source.append()
    gone, first = source.files[name][0], source.sync()
    Thinning(source.log).set(name, [0])
    source.sync()
    assert source.since(first) == []
    changes = source.cluster.host.rows(f"FROM changes_since('{source.table}', '{first}')")
    assert changes == [[gone, "delete"]]
