"""Parts of a snapshot have each row once, wherever they are read."""

import json
import os
import pickle
import subprocess
from collections import Counter
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import lacuna
from harness.program import ROOT

ROWS = 300_000


def write_ticks(path):
    draws = np.random.default_rng(1)
    price = draws.normal(size=ROWS).astype("float32")
    price[::50] = np.nan
    table = pa.table(
        {
            "id": np.arange(ROWS),
            "ts": pa.array(np.cumsum(draws.zipf(2, ROWS) % 999), pa.timestamp("ns", "UTC")),
            'the "key"': pa.array([f"it's {n % 40}" if n % 9 else None for n in range(ROWS)]),
            "price": pa.array(price, mask=np.arange(ROWS) % 77 == 0),
            "day": pa.array((np.arange(ROWS) % 300).astype("int32"), pa.date32()),
            "exact": [Decimal(n % 500) / 100 for n in range(ROWS)],
            "heavy": np.where(np.arange(ROWS) % 2, np.arange(ROWS), np.arange(ROWS) % 40),
            "noise": draws.integers(0, 2**40, ROWS),
        }
    )
    pq.write_table(table, path, row_group_size=5000)
    return table


@pytest.fixture(scope="module")
def snapshot(shared_cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("splits") / "ticks.parquet"
    write_ticks(path)
    shared_cluster.publish("split_up", path)
    fixed = lacuna.connect(shared_cluster.host.config).snapshot("split_up")
    shared_cluster.publish("split_up", "--remove=ticks.parquet")
    return fixed


def ids(part):
    return pickle.loads(pickle.dumps(part)).sql().to_arrow()["id"].to_pylist()


@pytest.mark.parametrize("by", ["id", "ts", 'the "key"', "price", "day", "exact", "heavy"])
def test_parts_are_even_and_have_each_row_once(snapshot, by):
    parts = snapshot.split("split_up", 5, by=by, columns=["id", "noise"])
    found = list(map(ids, parts))
    assert sorted(row for part in found for row in part) == list(range(ROWS))
    assert len(found) == 5
    assert all(0.17 < len(part) / ROWS < 0.23 for part in found)
    assert snapshot.split("split_up", 5, by=by, columns=["id", "noise"]) == parts


@pytest.mark.parametrize("count", [0, 1, 3, 100])
def test_a_condition_narrows_the_scan_before_it_is_divided(snapshot, count):
    parts = snapshot.split("split_up", 4, by="ts", where="id < $n -- few", params={"n": count})
    query = "SELECT count(*) FROM part WHERE id >= $low;"
    sizes = [part.sql(query, {"low": 0}).to_arrow()[0][0].as_py() for part in parts]
    assert sizes == {0: [0], 1: [1], 3: [1, 1, 1], 100: [25] * 4}[count]


def test_shuffled_batches_repeat_by_seed(snapshot):
    part = snapshot.split("split_up", 2, by="ts")[1]

    def read(seed):
        return [batch["id"].to_pylist() for batch in part.batches(7000, seed=seed)]

    first = read(1)
    assert first == read(1) != read(2)
    assert {len(batch) for batch in first[:-1]} == {7000}
    assert [row for batch in read(None) for row in batch] == ids(part)
    assert sorted(row for batch in first for row in batch) == ids(part)


def test_few_parts_move_when_a_place_leaves(snapshot):
    parts = snapshot.split("split_up", 100, by="id")
    places = [f"machine-{number}" for number in range(10)]
    before, after = ([part.place(some) for part in parts] for some in (places, places[1:]))
    assert set(Counter(before).values()) == {10}
    assert set(Counter(after).values()) == {11, 12}
    assert sum(map(str.__ne__, before, after)) <= 25


@pytest.mark.release_only
def test_dask_workers_fetch_only_their_parts_and_find_them_again(make_cluster, tmp_path):
    cluster = make_cluster(hosts=4)
    table = write_ticks(tmp_path / "ticks.parquet")
    cluster.publish("t", tmp_path / "ticks.parquet")
    script = [ROOT / ".conda-dask/bin/python", Path(__file__).with_name("dask_study.py")]
    output = subprocess.check_output(
        [*script, *(host.config for host in cluster.hosts)],
        env=os.environ
        | {"PYTHONPATH": str(ROOT / "python"), "DASK_TEMPORARY_DIRECTORY": str(tmp_path)},
    )
    cold, warm = (
        [sum(column) for column in zip(*json.loads(line), strict=True)]
        for line in output.splitlines()
    )
    total = sum(table["noise"].to_pylist())
    assert (cold[0], warm) == (total, [total, 0])
    whole = lacuna.connect(cluster.host.config).explain("FROM t")["tables"]["t"]["bytes_needed"]
    for host in cluster.hosts[1:]:
        assert 0.25 < host.status()["held_bytes"] / whole < 0.42
