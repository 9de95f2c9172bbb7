"""After any changes to a source, a table that has followed it equals one that is synced afresh, and
both equal what the source's own reader gives. LACUNA_SYNC_SEEDS=200 runs a longer search."""

import copy
import itertools
import os
import random
from collections import Counter

import pytest

from support.delta_log import Log, field, roaring, z85
from support.lakes import on_disk, running_writer
from support.publishing import columns

pytest_plugins = ["support.lakes"]

SEEDS = range(int(os.environ.get("LACUNA_SYNC_SEEDS", "2")))
STEPS = 24
NAMES = "abcde"  # So few that they are used again.


class Source:
    """Its changes are the methods in WEIGHTS. Each row has its own `k`, and each value is new."""

    def __init__(self, lake, writer, chance):
        self.url, self.writer, self.chance = lake.url, writer, chance
        self.serial = itertools.count(1)
        writer.run(f"url = '{lake.url}'")
        self.create()

    def change(self):
        (name,) = self.chance.choices(list(self.WEIGHTS), list(self.WEIGHTS.values()))
        getattr(self, name)()
        return name

    def address(self):
        return self.url

    def numbers(self):
        return [next(self.serial) for _ in range(3)]

    def unused(self, names):
        return [name for name in NAMES if name not in names]


class Deltalake(Source):
    """What deltalake itself can write."""

    WEIGHTS = Counter(append=4, delete=1, optimize=2, checkpoint=1, restore=2, overwrite=1)

    def create(self):
        self.overwrite()

    def write(self, options):
        rows = {name: self.numbers() for name in ["k", *self.chance.sample(NAMES, 2)]}
        rows["p"] = [self.chance.choice("xy") for _ in range(3)]
        self.writer.run(f"write_deltalake(url, pa.table({rows}), partition_by=['p'], {options})")

    def append(self):
        self.write("mode='append', schema_mode='merge'")

    def overwrite(self):
        self.write("mode='overwrite', schema_mode='overwrite'")

    def delete(self):
        self.writer.run(f"DeltaTable(url).delete('k % 4 = {self.chance.randrange(4)}')")

    def optimize(self):
        self.writer.run("DeltaTable(url).optimize.compact()")

    def checkpoint(self):
        self.writer.run("DeltaTable(url).create_checkpoint()")

    def restore(self):
        self.writer.run(f"""
            t = DeltaTable(url)
            if t.version(): t.restore({self.chance.randrange(1000)} % t.version())
        """)

    def read(self):
        return self.writer.table("DeltaTable(url).to_pyarrow_table()")


class MappedDelta(Source):
    """What only Spark writes: column mapping and deletion vectors. `s` is a struct."""

    WEIGHTS = Counter(append=3, add=3, drop=3, rename=3, swap=1, thin=1, add_again=1, restore=3)

    def create(self):
        self.ids = itertools.count(3)
        # `top` and `s` have the ids of their columns and fields, by name.
        self.state = {"top": {"a": next(self.ids)}, "s": {"a": next(self.ids)}, "files": {}}
        self.states, self.live = [], {}
        settings = {"delta.columnMapping.mode": "name"}
        features = ["columnMapping", "deletionVectors"]
        self.log = Log(self.url, field("k", id=1), features=features, **settings)
        self.append()

    def commit(self):
        def fields(scope):
            return [field(name, id=id) for name, id in self.state[scope].items()]

        inner = field("s", {"type": "struct", "fields": fields("s")}, 2)
        actions = [self.log.schema(field("k", id=1), inner, *fields("top"))]
        files = self.state["files"]
        for name, add in self.live.items():
            if name not in files or files[name].get("deletionVector") != add.get("deletionVector"):
                actions.append({"remove": add})
        actions += [{"add": add} for name, add in files.items() if self.live.get(name) != add]
        self.log.commit(*actions)
        self.states.append(copy.deepcopy(self.state))
        self.live = self.states[-1]["files"]

    def write(self, name):
        def stored(scope):
            return {f"col-{id}": self.numbers() for id in self.state[scope].values()}

        inner = stored("s")
        structs = [{key: inner[key][row] for key in inner} for row in range(3)]
        rows = {"col-1": self.numbers(), "col-2": structs} | stored("top")
        add = self.log.add(name, rows, modificationTime=self.log.version)
        self.state["files"][name] = add["add"]

    def append(self):
        self.write(f"{self.log.version}.parquet")
        self.commit()

    def add_again(self):
        name = self.chance.choice(sorted(self.state["files"]))
        self.states = [state for state in self.states if name not in state["files"]]
        self.write(name)
        self.commit()

    def scope(self):
        return self.state[self.chance.choice(["top", "top", "s"])]

    def add(self):
        scope = self.scope()
        if free := self.unused(scope):
            scope[self.chance.choice(free)] = next(self.ids)
            self.commit()

    def drop(self):
        scope = self.scope()
        # deltalake can't read a struct of which a file has no field, so the first stays.
        if names := [name for name, id in scope.items() if id != 4]:
            del scope[self.chance.choice(names)]
            self.commit()

    def rename(self):
        scope = self.scope()
        if scope and (free := self.unused(scope)):
            scope[self.chance.choice(free)] = scope.pop(self.chance.choice(list(scope)))
            self.commit()

    def swap(self):
        scope = self.scope()
        if len(scope) > 1:
            a, b = self.chance.sample(list(scope), 2)
            scope[a], scope[b] = scope[b], scope[a]
            self.commit()

    def thin(self):
        data, count = roaring([self.chance.randrange(3)])
        vector = {"storageType": "i", "pathOrInlineDv": z85(data)}
        vector |= {"sizeInBytes": len(data), "cardinality": count}
        files = self.state["files"]
        files[self.chance.choice(sorted(files))]["deletionVector"] = vector
        self.commit()

    def restore(self):
        self.state = copy.deepcopy(self.chance.choice(self.states))
        self.commit()

    def read(self):
        query = "QueryBuilder().register('t', DeltaTable(url)).execute('SELECT * FROM t')"
        return self.writer.table(query + ".read_all()")


class Iceberg(Source):
    WEIGHTS = Counter(append=2, add_file=3, add=3, drop=2, rename=3, widen=1, delete=1, roll_back=1)

    def create(self):
        self.mapped = set()
        self.writer.run("""
            schema = pa.schema({"k": pa.int64(), "a": pa.int32()})
            t = catalog.create_table(f"n.{uuid.uuid4().hex}", schema, location=url)
        """)
        self.append()

    def names(self):
        return self.writer.table("t.schema().as_arrow().empty_table()").column_names[1:]

    def rows(self):
        rows = {name: self.numbers() for name in ["k", *self.names()]}
        return f"pa.table({rows}, pa.schema((f.name, f.type) for f in t.schema().as_arrow()))"

    def append(self):
        self.writer.run(f"t.append({self.rows()})")

    def add_file(self):
        """It has no ids, and so goes by the table's name mapping."""
        path = f"{self.url}/{next(self.serial)}.parquet"
        self.writer.run(f"pq.write_table({self.rows()}, '{path}')")
        self.mapped.update(self.names())
        # pyiceberg's search for duplicates fails on the bounds of a widened column.
        self.writer.run(f"t.add_files(['{path}'], check_duplicate_files=False)")

    def alter(self, call, *choices):
        if all(choices):
            call = call.format(*(repr(self.chance.choice(names)) for names in choices))
            self.writer.run(f"t.update_schema().{call}.commit()")

    def add(self):
        self.alter("add_column({}, types.LongType())", self.unused(self.names()))

    def drop(self):
        self.alter("delete_column({})", self.names())

    def rename(self):
        # Otherwise the mapping could give one column two of a file's.
        free = [name for name in NAMES + "fghij" if name not in {*self.names(), *self.mapped}]
        self.alter("rename_column({}, {})", self.names(), free)

    def widen(self):
        self.alter("update_column({}, types.LongType())", self.names())

    def delete(self):
        self.writer.run(f"t.delete('k = {self.chance.choice([0, *self.read()['k'].to_pylist()])}')")

    def roll_back(self):
        self.writer.run("""
            if parent := t.current_snapshot().parent_snapshot_id:
                t.manage_snapshots().rollback_to_snapshot(parent).commit()
        """)

    def address(self):
        return self.writer.table("{'url': [t.metadata_location]}")["url"][0].as_py()

    def read(self):
        return self.writer.table("t.scan().to_arrow()")


@pytest.fixture(scope="module")
def delta(minio, tmp_path_factory):
    prelude = "from deltalake import DeltaTable, QueryBuilder, write_deltalake"
    with running_writer("delta", minio, tmp_path_factory.mktemp("out"), prelude) as made:
        yield made


@pytest.fixture(scope="module")
def iceberg(minio, tmp_path_factory):
    prelude = "import uuid; from pyiceberg import types"
    with running_writer("iceberg", minio, tmp_path_factory.mktemp("out"), prelude) as made:
        yield made


@on_disk
@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("kind", [Deltalake, MappedDelta, Iceberg])
def test_a_table_is_a_function_of_its_sources_snapshot(lake, request, kind, seed):
    chance = random.Random(seed)
    source = kind(lake, request.getfixturevalue("iceberg" if kind is Iceberg else "delta"), chance)
    cluster, follower, tokens = lake.cluster, lake.name, []
    for step in range(STEPS):
        print(step, source.change())
        if chance.random() < 0.4:
            continue
        lake.url, expected = source.address(), source.read()
        for lake.name in (f"{follower}_{step}", follower):
            token = lake.sync()
            lake.assert_equals(expected)
        assert columns(cluster, follower) == columns(cluster, f"{follower}_{step}")
        assert lake.sync() == token
        tokens.append(token)
        upkeep = chance.choice([None, None, None, ["compact"], ["rollback", chance.choice(tokens)]])
        if upkeep:
            print(upkeep)
            cluster.run(upkeep[0], follower, *upkeep[1:])
