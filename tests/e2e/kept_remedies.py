"""An origin's store with misread files that are harder to publish again. It is run as
kept_faults.py is.
"""

import odd_files
import pyarrow as pa
from kept_faults import keep
from test_mending import write_bare


def write_nat(path, x):
    path.parent.mkdir(parents=True, exist_ok=True)
    fields = [pa.field("t", pa.timestamp("ns"), False), pa.field("x", pa.int64(), False)]
    write_bare(path, pa.table([[5, -(2**63)], [x, x + 1]], schema=pa.schema(fields)), {})
    odd_files.rename_writer(path, b"fastparquet-python version 2025.12.0")


def publish_remedies(cluster, lake):
    for day in (5, 6):
        write_nat(lake / f"day={day}/part.0.parquet", 10 * day)
    write_nat(lake / "day=6/part.1.parquet", 62)
    for table in ("plain", "merged"):
        cluster.publish(table, lake)
    cluster.run("compact", "merged")
    cluster.publish("erased", lake, "--keep-encoding")
    cluster.run("compact", "erased")
    cluster.publish("erased", "--delete-where=x IN (62, 63)")
    cluster.run("sync", "synced", lake)


if __name__ == "__main__":
    keep(publish_remedies)
