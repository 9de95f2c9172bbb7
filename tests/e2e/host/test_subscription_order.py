"""New rows come in the order in which they were written."""

import numpy as np
import pyarrow as pa
import pytest

import lacuna
from harness.program import wait_until
from support.feeding import open_writer
from support.hosts import publish

ROWS = 240_000


def update_after(cluster, sql, token):
    return next(lacuna.connect(cluster.host.config).subscribe(sql, new_rows=True, after=token))


@pytest.fixture(scope="module")
def before_ticks(shared_cluster):
    token = publish(shared_cluster, pa.table({"seq": [-1]}), table="watched")
    for batch in np.arange(ROWS).reshape(6, -1):
        publish(shared_cluster, pa.table({"seq": batch}), table="watched")
    return token


@pytest.mark.parametrize(
    "rest",
    [
        "WHERE (seq % 8)::VARCHAR IN ('0', '1', '2', '3', '4')",
        "WHERE (seq % 8, 1) IN ((0, 1), (1, 1), (2, 1), (3, 1), (4, 1))",
        "WHERE seq % 8 IN (FROM range(5))",
        "JOIN range(5) ON range = seq % 8",
    ],
)
def test_a_watchlist_keeps_the_order(shared_cluster, before_ticks, rest):
    right = np.flatnonzero(np.arange(ROWS) % 8 < 5)
    for _ in range(3):
        update = update_after(shared_cluster, f"SELECT seq FROM watched {rest}", before_ticks)
        assert np.array_equal(update.to_arrow()["seq"].to_numpy(), right)


@pytest.mark.parametrize("change", ["added", "widened"])
def test_a_column_that_a_feed_brings_makes_no_correction(shared_cluster, change):
    table, states, tokens = f"grown_{change}", [(i * i + i // 3) % 3 for i in range(70)], []

    def is_merged():
        return len(shared_cluster.run("files", table).stdout.splitlines()) < 10

    with open_writer(shared_cluster, table) as out:
        for i, state in enumerate(states):
            row = {"x": pa.array([state], "int64" if change == "widened" and i > 25 else "int32")}
            if change == "added" and i > 25:
                row["note"] = pa.nulls(1, "string")
            out.write(row)
            tokens.append(out.flush())
            if i == 33:
                wait_until(is_merged, "the merge", 120)
    changes = shared_cluster.host.rows(f"SELECT x FROM changes_since('{table}', '{tokens[15]}')")
    assert changes == [[state] for state in states[16:]]
    assert not update_after(shared_cluster, f"FROM {table}", tokens[15]).correction


@pytest.mark.parametrize("flags", [[], ["--mark"]])
@pytest.mark.parametrize("gone", [0, 4, 9])
def test_a_deletion_from_a_compacted_file_moves_no_new_row(shared_cluster, gone, flags):
    table = f"busted_{gone}_{len(flags)}"
    tokens = [
        publish(shared_cluster, pa.table({"id": [n, n + 1]}), table=table) for n in range(0, 10, 2)
    ]
    shared_cluster.run("compact", table)
    shared_cluster.run("publish", table, "--delete-where", f"id = {gone}", *flags)
    publish(shared_cluster, pa.table({"id": [10]}), table=table)
    found = update_after(shared_cluster, f"FROM {table}", tokens[0]).to_arrow()["id"].to_pylist()
    assert found == [n for n in range(2, 11) if n != gone]
