"""What 0.3.0 recorded of commands still tells their retries, on its origin and from its backup."""

import json
import shutil
import tarfile

import pytest

from support.interruptions import advised_flags, repeated
from support.kept import STORES
from support.kept.receipts import INTERRUPTED, INTERRUPTED_TABLES, NAMED
from support.kept.store import ORIGIN_SETTINGS
from support.publishing import heads, listing, refusal, values


@pytest.mark.parametrize("source", ["origin", "backup"])
def test_a_store_keeps_its_ids_runs_lists_notes_tags_and_drops(
    make_cluster, tmp_path, monkeypatch, source
):
    store = tmp_path / "store"
    with tarfile.open(STORES / "receipts/0e5dcde.tar.xz") as archive:
        archive.extractall(store, filter="data")
    seen = json.loads((store / "seen.json").read_text())
    cluster = make_cluster(origin_settings=ORIGIN_SETTINGS)
    monkeypatch.chdir(store)
    if source == "backup":
        cluster.run("restore", "backup")
    else:
        cluster.origin.destroy()
        shutil.move(store / "origin", cluster.origin.data)
        cluster.origin.start()
    assert heads(cluster) == seen["heads"]
    assert {table: values(cluster, table) for table in seen["heads"]} == seen["rows"]

    assert listing(cluster, "tags") == seen["tags"]
    assert values(cluster, "named", at="audited") == [2, 3]
    assert "never moved" in refusal(cluster, "tag", "withdrawn", "named")

    for command, tokens in zip(NAMED, seen["tokens"], strict=True):
        assert repeated(cluster, *command) == tokens.strip()
    assert "choose another --id" in refusal(cluster, "publish", "named", "1.parquet", "--id=fix")
    for table, command in zip(INTERRUPTED_TABLES, INTERRUPTED, strict=True):
        cluster.run("upgrade", table)
        _, retry = advised_flags(cluster, *command)
        assert repeated(cluster, *command, retry).startswith(f"{table}@2-")

    assert "[list_used]" in refusal(cluster, "commit", "trades.fresh", "quotes.used")
    assert repeated(cluster, "publish", "lake", "lake") == seen["heads"]["lake"]
    assert "has not been dropped" in refusal(cluster, "drop", "back", "--undo")
    if source == "origin":
        cluster.run("commit", "trades.fresh")
        assert "grace has ended" in refusal(cluster, "drop", "freed", "--undo")
        cluster.run("drop", "waiting", "--undo")
        cluster.publish("freed", "2.parquet", "--id=load")
        rows = [values(cluster, table) for table in ("trades", "waiting", "freed")]
        assert rows == [[1, 2], [1], [2]]
