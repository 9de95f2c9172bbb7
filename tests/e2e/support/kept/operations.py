"""A store with what 0.3.0 noted of a folder's files, and lists that it staged beside removals.

LACUNA_BIN=that/lacuna PYTHONPATH=.:python:tests/e2e python -m support.kept.operations \
    faults/NAME.tar.xz
"""

import sys
import tarfile
import tempfile
from datetime import datetime
from pathlib import Path

from harness.cluster import Cluster
from support.kept import STORES
from support.kept.store import ORIGIN_SETTINGS
from support.publishing import write


def day(folder, number, x=None):
    return write(folder / f"{number}.parquet", ts=[datetime(2027, 1, number)], x=[x or number])


def publish_jobs(cluster, lake):
    """Day 1 is removed, 2 erased, 3 rewritten and 4 corrected from elsewhere."""
    days = lake / "days"
    cluster.publish("t", *(day(days, number) for number in range(1, 7)))
    cluster.publish("t", "--remove=1.parquet")
    basis = cluster.publish("t", "--delete-where=x = 2")
    output = day(lake, 3, 30).rename(lake / "sorted.parquet")
    cluster.publish("t", output, "--remove=3.parquet", "--based-on", basis)
    cluster.publish("t", day(lake, 4, 40), "--remove=4.parquet")
    for name, given in (("clear", day(days, 7)), ("unclear", days)):
        cluster.run("publish", "t", given, "--remove=5.parquet", "--stage", lake / name)


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as scratch,
        Cluster(Path(scratch, "cluster"), origin_settings=ORIGIN_SETTINGS) as cluster,
    ):
        publish_jobs(cluster, Path(scratch, "lake"))
        cluster.origin.kill()
        (cluster.origin.data / "spare-room").unlink()
        with tarfile.open(STORES / sys.argv[1], "w:xz") as archive:
            archive.add(cluster.origin.data, "origin")
            archive.add(Path(scratch, "lake"), "lake")
