"""A store with all that 0.3.0 recorded of commands: ids, interrupted runs, lists, tags and drops.

LACUNA_BIN=that/lacuna PYTHONPATH=.:python:tests/e2e python -m support.kept.receipts NAME.tar.xz
"""

import json
import os
import sys
import tarfile
import tempfile
from pathlib import Path

from harness.cluster import Cluster
from support.kept import STORES
from support.kept.store import ORIGIN_SETTINGS
from support.publishing import heads, listing, lose_token, values, write

# Their paths are relative to the store.
NAMED = [
    ("publish", "named", "1.parquet", "2.parquet", "--id=load"),
    ("publish", "named", "3.parquet", "--remove=1.parquet", "--based-on=1", "--id=fix"),
    ("publish", "named", "--delete-where=x = 2", "--id=delete"),
    ("publish", "named", "--rename-column=y=z", "--id=rename"),
    ("rollback", "named", "2", "--id=back"),
    ("commit", "trades.used", "quotes.used", "--id=joint"),
]
# Each is the second version of its table, and has been undone.
INTERRUPTED = [
    ("publish", "appended", "2.parquet"),
    ("publish", "corrected", "2.parquet", "--remove=1.parquet"),
    ("rollback", "rolled", "1"),
    ("commit", "listed.used"),
]
INTERRUPTED_TABLES = ("appended", "corrected", "rolled", "listed")


def use_ids(cluster):
    for table in ("trades", "quotes"):
        cluster.run("publish", table, "1.parquet", "--stage", f"{table}.used")
    tokens = [cluster.run(*command).stdout for command in NAMED]
    cluster.run("publish", "trades", "2.parquet", "--stage", "trades.fresh")
    cluster.run("tag", "audited", "named@2", "trades")
    cluster.run("tag", "withdrawn", "named@3")
    cluster.run("tag", "withdrawn", "--remove")
    cluster.run("expire", "named", "--older-than=0", "--keep-last=1")
    return tokens


def interrupt(cluster):
    for table in INTERRUPTED_TABLES:
        cluster.publish(table, "1.parquet")
    cluster.run("publish", "listed", "2.parquet", "--stage", "listed.used")
    for table, command in zip(INTERRUPTED_TABLES, INTERRUPTED, strict=True):
        lose_token(cluster, *command)
        if table == "rolled":
            cluster.publish(table, "3.parquet")
        else:
            cluster.run("rollback", table, 1)


def leave_notes(cluster):
    for x in (1, 2, 3, 4):
        write(Path(f"lake/day={x}/a.parquet"), x=[x, 10 * x])
        write(Path(f"lake/day={x}/b.parquet"), x=[100 * x])
    cluster.publish("lake", "lake")
    cluster.publish("lake", "--remove=day=1/")
    cluster.publish("lake", "--delete-where=x IN (20, 300)")
    cluster.run("compact", "lake")


def drop_tables(cluster):
    for table, grace in (("waiting", "36000d"), ("freed", "0"), ("back", "1d")):
        cluster.publish(table, "1.parquet", "--id=load")
        cluster.run("drop", table, "--grace", grace)
    cluster.run("drop", "back", "--undo")


def write_store(cluster, store):
    os.chdir(store)
    for x in (1, 2, 3):
        write(Path(f"{x}.parquet"), x=[x], y=[x])
    seen = {"tokens": use_ids(cluster)}
    interrupt(cluster)
    leave_notes(cluster)
    drop_tables(cluster)
    seen["heads"] = heads(cluster)
    seen["rows"] = {table: values(cluster, table) for table in seen["heads"]}
    seen["tags"] = listing(cluster, "tags")
    (store / "seen.json").write_text(json.dumps(seen))
    cluster.run("backup", "backup")
    cluster.origin.kill()
    cluster.origin.data.rename(store / "origin")


if __name__ == "__main__":
    target = (STORES / "receipts" / sys.argv[1]).absolute()
    with tempfile.TemporaryDirectory() as scratch:
        store = Path(scratch, "store")
        store.mkdir()
        with Cluster(Path(scratch, "cluster"), origin_settings=ORIGIN_SETTINGS) as cluster:
            write_store(cluster, store)
        with tarfile.open(target, "w:xz") as archive:
            archive.add(store, ".")
