"""An origin's store with misread files that are harder to publish again. It is run as
faults.py is.
"""

import json

import pyarrow as pa

from support import odd_files
from support.bare_files import SPARK_SCHEMA, write_bare
from support.kept.faults import keep
from support.publishing import write


def write_nat(path, x):
    path.parent.mkdir(parents=True, exist_ok=True)
    fields = [pa.field("t", pa.timestamp("ns"), False), pa.field("x", pa.int64(), False)]
    write_bare(path, pa.table([[5, -(2**63)], [x, x + 1]], schema=pa.schema(fields)), {})
    odd_files.rename_writer(path, b"fastparquet-python version 2025.12.0")


def write_variants(path, x):
    fields = [{"name": "v", "type": "variant"}, {"name": "x", "type": "long"}]
    rows = {"v": [{"value": b"\x0c\x07", "metadata": b"\x01\x00\x00"}] * 2, "x": [x, x + 1]}
    write_bare(path, rows, {SPARK_SCHEMA: json.dumps({"type": "struct", "fields": fields})})
    return path


def publish_remedies(cluster, lake):
    for day in (5, 6):
        write_nat(lake / f"day={day}/part.0.parquet", 10 * day)
    write_nat(lake / "day=6/part.1.parquet", 62)
    for table in ("plain", "merged"):
        cluster.publish(table, lake)
    cluster.run("compact", "merged")
    for x in (1, 2):
        cluster.publish("erased", write_variants(lake.parent / f"{x}.parquet", 10 * x))
    cluster.publish("erased", "--delete-where=x = 21")
    cluster.run("sync", "synced", lake)

    # A cut file, and then its whole double under a name that sorts earlier.
    folder = write(lake.parent / "doubled/day=1/p.parquet", x=[10, 11, 12]).parent
    for arguments in (folder.parent, "--delete-where=x = 11", "--rename-column=day=date"):
        cluster.publish("doubled", arguments)
    cluster.publish("doubled", folder.rename(folder.with_name("date=1")).parent)


if __name__ == "__main__":
    keep(publish_remedies)
