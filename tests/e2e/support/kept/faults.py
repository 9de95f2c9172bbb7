"""An origin's store with tables that an earlier release took in wrongly, for `check` to find.

LACUNA_BIN=that/lacuna PYTHONPATH=.:python:tests/e2e python -m support.kept.faults faults/NAME.tar.xz
"""

import contextlib
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster
from support.kept import STORES
from support.publishing import write


def publish_faults(cluster, lake):
    # The folder after one of its files. The double is then merged with other files.
    for x in (1, 2, 3):
        write(lake / f"doubled/sym=A/{x}.parquet", x=[x])
    cluster.publish("doubled", lake / "doubled/sym=A/1.parquet", "--base", lake / "doubled")
    cluster.publish("doubled", lake / "doubled/sym=A/2.parquet")
    cluster.publish("doubled", lake / "doubled")
    cluster.run("compact", "doubled")

    hours = [write(lake / f"replayed/{x}.parquet", x=[x]) for x in (1, 2)]
    cluster.publish("replayed", *hours)
    basis = cluster.run("compact", "replayed").stdout.strip()
    merged = cluster.run("files", "replayed", "--names").stdout.strip()
    output = write(lake / "sorted.parquet", x=[2, 1])
    cluster.publish("replayed", output, "--remove", merged, "--based-on", basis)
    cluster.publish("replayed", hours[0])

    for x, code in enumerate(("600519", "000001")):
        write(lake / f"folders/code={code}/strike={97.5 + 100 * x}/a.parquet", x=[x])
        cluster.publish("folders", lake / "folders")

    cluster.publish("twins", write(lake / "twins.parquet", b=[1.0], B=[2.0]))
    cluster.publish("lags", write(lake / "lags.parquet", lag=pa.array([1500], pa.duration("ms"))))
    rows = pa.table({"x": [1]}).replace_schema_metadata({"iceberg.schema": "{}"})
    pq.write_table(rows, lake / "iceberg.parquet")
    cluster.publish("iceberg", lake / "iceberg.parquet")

    # Equal bytes in two partitions, and a correction that was taken back.
    for day in (1, 2):
        write(lake / f"sound/day={day}/a.parquet", x=[1])
    cluster.publish("sound", lake / "sound")
    for x in (2, 1):
        write(lake / "sound/day=2/a.parquet", x=[x])
        cluster.publish("sound", lake / "sound", "--remove=day=2/a.parquet")


def keep(publish):
    with tempfile.TemporaryDirectory() as scratch, Cluster(Path(scratch, "cluster")) as cluster:
        publish(cluster, Path(scratch, "lake"))
        cluster.origin.kill()
        (cluster.origin.data / "spare-room").unlink(missing_ok=True)  # 2 MiB that don't compress
        with tarfile.open(STORES / sys.argv[1], "w:xz") as archive:
            archive.add(cluster.origin.data, "origin")
            archive.add(Path(scratch, "lake"), "lake")


def unpack(name, folder):
    with tarfile.open(STORES / f"faults/{name}.tar.xz") as archive:
        archive.extractall(folder, filter="data")
    return folder


@contextlib.contextmanager
def cluster_of(unpacked):
    with Cluster(unpacked / "cluster") as cluster:
        cluster.origin.destroy()
        shutil.move(unpacked / "origin", cluster.origin.data)
        cluster.origin.start()
        yield cluster


if __name__ == "__main__":
    keep(publish_faults)
