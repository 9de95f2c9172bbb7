"""An origin's store with values that 0.2.0 kept its own way. It is run as faults.py is."""

import pyarrow as pa

from harness.minio import BUCKET, Minio
from support.kept.faults import keep
from support.kept.misreadings import WRITERS
from support.publishing import write

# An object's stamp is made of its bytes, so unlike a file's it outlives the store's unpacking.
SYNCED = ("nat", "nat_and_duration", "variant", "maps")
SYNCED_URL = f"s3://{BUCKET}/kept"


def widen_floats(cluster, lake):
    """A folder's value lies below its FLOAT, or above. No other value widens the bounds."""
    for table, text in (("below", "97.3"), ("above", "97.1")):
        for name, columns in {
            "old": {"x": [1], "strike": pa.array([None], pa.float32())},
            "stored": {"x": [2], "strike": pa.array([float("nan")], pa.float32())},
            f"strike={text}/a": {"x": [3]},
            "new": {"x": [4], "strike": [float("nan")]},
        }.items():
            path = write(lake / table / f"{name}.parquet", columns)
            cluster.publish(table, path, "--base", lake / table)


def sort_doubles(cluster, lake):
    """A cut file, and then its whole double under a name that sorts earlier."""
    folder = write(lake / "doubled/day=1/p.parquet", x=[10, 11, 12]).parent
    for arguments in (folder.parent, "--delete-where=x = 11", "--rename-column=day=date"):
        cluster.publish("doubled", arguments)
    cluster.publish("doubled", folder.rename(folder.with_name("date=1")).parent)
    cluster.run("compact", "doubled", "--sort-by=x DESC")


def double_by_exports(cluster, lake):
    """Each table is replaced by its export, and then takes its first files again."""
    for table, flags in (
        ("merged", []),
        ("rebased", []),
        ("sorted", ["--sort-by=x"]),
        ("days", []),
    ):
        inner = "day=1" if table == "days" else "raw"
        folder = write(lake / table / inner / "a.parquet", x=[2, 1]).parent
        write(folder / "b.parquet", x=[3])
        cluster.publish(table, folder.parent, *flags)
        if not flags:
            cluster.run("compact", table)
        cluster.run("export", table, lake / f"{table}_export")
        cluster.publish(table, lake / f"{table}_export", "--replace-all")
        if table == "days":  # Equal bytes of another day are other rows.
            folder.rename(folder.with_name("day=2"))
        cluster.publish(table, folder if table in ("rebased", "sorted") else folder.parent)


def sync_misreadings(cluster, lake):
    with Minio(lake.parent / "minio") as minio:
        for table in SYNCED:
            WRITERS[table](path := lake / f"{table}.parquet")
            minio.put(f"{SYNCED_URL}/{table}/a.parquet", path.read_bytes())
            cluster.run("sync", table, f"{SYNCED_URL}/{table}", env=minio.environment())
        for source, name in (("nat", "t"), ("variant", "v")):
            table = f"reused_{source}"
            cluster.run("sync", table, f"{SYNCED_URL}/{source}", env=minio.environment())
            cluster.publish(table, f"--rename-column={name}=old")
            cluster.publish(table, f"--add-column={name}")


def publish_values(cluster, lake):
    for step in (widen_floats, sort_doubles, double_by_exports, sync_misreadings):
        step(cluster, lake)


if __name__ == "__main__":
    keep(publish_values)
