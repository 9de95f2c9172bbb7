"""A synced table's columns, where the source's changes meet the user's."""

import pytest

from support.delta_log import Log, field
from support.kept.faults import cluster_of, unpack
from support.kept.misreadings import narrow_a_column_again
from support.publishing import listing, refusal
from support.sql import ask


class Followed(Log):
    """A Delta table with column mapping. The column with the id N has the value 10 * N."""

    def __init__(self, cluster, root, table):
        super().__init__(root, field("a", id=1), **{"delta.columnMapping.mode": "name"})
        self.cluster, self.table = cluster, table
        self.commit(self.add("0.parquet", {f"col-{id}": [10 * id] for id in (1, 2, 3)}))

    def become(self, **ids):
        self.commit(self.schema(*(field(name, id=id) for name, id in ids.items())))
        return self.synced()

    def synced(self):
        first, second = (self.cluster.run("sync", self.table, self.root) for _ in range(2))
        assert first.stdout == second.stdout
        return ask(self.cluster.host, f"FROM {self.table}").to_pylist()[0]

    def edit(self, *flags):
        self.cluster.publish(self.table, *flags)
        return self.synced()


@pytest.fixture
def log(shared_cluster, tmp_path, request):
    table = "".join(filter(str.isalnum, request.node.name.lower()))
    return Followed(shared_cluster, tmp_path, table)


def test_a_dropped_column_stays_out_under_any_name(log):
    log.become(a=1, secret=2)
    assert log.edit("--drop-column=secret") == {"a": 10}
    assert log.become(a=1, renamed=2) == {"a": 10}
    assert log.become(renamed=1, a=2) == {"renamed": 10}
    assert log.become(renamed=1) == {"renamed": 10}
    assert log.become(renamed=1, restored=2, secret=3) == {"renamed": 10}
    assert log.edit("--add-column=restored") == {"renamed": 10, "restored": 20}


def test_a_column_that_the_files_had_before_the_schema(log):
    assert log.become(a=1) == {"a": 10}
    assert log.become(a=1, c=3, d=4) == {"a": 10, "c": 30, "d": None}


def test_the_same_for_a_file_that_an_interrupted_sync_had_copied(log, tmp_path):
    log.commit(log.add("1.parquet", {"col-1": [11]}, modificationTime=1))
    (log.root / "1.parquet").rename(log.root / "away")
    refusal(log.cluster, "sync", log.table, log.root, "--jobs=1")
    (log.root / "away").rename(log.root / "1.parquet")
    assert "resuming: 1 of 2" in log.cluster.run("sync", log.table, log.root).stderr
    assert log.become(a=1, b=2) == {"a": 10, "b": 20}


def test_columns_that_were_renamed_by_hand_get_their_names_back(log):
    log.become(a=1, b=2)
    for rename in ("a=x", "b=a", "x=b"):
        log.cluster.publish(log.table, "--rename-column", rename)
    assert log.synced() == {"a": 10, "b": 20}


def test_column_mapping_is_turned_off_and_on(log):
    log.become(a=1, secret=2)
    log.edit("--drop-column=secret")
    mapped, log.settings = log.settings, {}
    plain = log.add("1.parquet", {"a": [5], "secret": [6]})
    log.commit({"remove": {"path": "0.parquet"}}, plain)
    assert log.become(a=None, secret=None) == {"a": 5}

    files = listing(log.cluster, "files", log.table)["files"]
    (log.root / "1.parquet").unlink()  # Nothing needs it again.
    log.settings, fields = mapped, [field("b", id=1), field("shown", id=2)]
    for known, name in zip(fields, ("a", "secret"), strict=True):
        known["metadata"]["delta.columnMapping.physicalName"] = name
    log.commit(log.schema(*fields))
    assert log.synced() == {"b": 5}
    assert listing(log.cluster, "files", log.table)["files"] == files


def test_a_file_that_is_added_again_under_its_name(log):
    log.become(a=1)
    rows = {f"col-{id}": [7] for id in (1, 2, 3)}
    size = (log.root / "0.parquet").stat().st_size
    log.commit({"remove": {"path": "0.parquet"}})
    log.commit(log.add("0.parquet", rows, modificationTime=1))
    assert (log.root / "0.parquet").stat().st_size == size and log.synced() == {"a": 7}


def test_a_column_that_narrows_again_keeps_its_values(shared_cluster, tmp_path):
    narrow_a_column_again(shared_cluster, "narrowed", tmp_path)
    assert shared_cluster.host.rows("FROM narrowed ORDER BY x") == [[1, None], [2, 100]]


def test_a_column_that_an_earlier_release_emptied_gets_its_values_back(tmp_path):
    lake = unpack("4b03eac-misreadings", tmp_path) / "lake"
    with cluster_of(tmp_path) as cluster:
        assert cluster.host.rows("FROM narrowed ORDER BY x") == [[1, None], [2, None]]
        first, second = (cluster.run("sync", "narrowed", lake / "narrowed") for _ in range(2))
        assert first.stdout == second.stdout
        assert cluster.host.rows("FROM narrowed ORDER BY x") == [[1, None], [2, 100]]
