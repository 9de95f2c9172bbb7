"""An origin's store with files that 0.2.0 read otherwise than later releases do, and a synced table
whose column it emptied. It is run as faults.py is.
"""

import json
import shutil

import pandas as pd
import pyarrow as pa

from support import odd_files
from support.bare_files import SPARK_SCHEMA, write_bare, write_two_level_list
from support.delta_log import Log, field
from support.kept.faults import keep
from support.publishing import write


def narrow_a_column_again(cluster, table, folder):
    log = Log(folder, field("x"), features=["typeWidening"])
    log.commit(log.add("a.parquet", {"x": [1]}))
    log.commit(log.add("b.parquet", {"x": [2], "qty": pa.array([100], pa.int32())}))
    for kind in ("integer", "long", "integer"):
        log.commit(log.schema(field("x"), field("qty", kind)))
        cluster.run("sync", table, folder)


def write_nat(path, durations=()):
    fields = [pa.field("t", pa.timestamp("ns"), False), pa.field("d", pa.int64(), False)]
    pandas = {"columns": [{"name": name, "numpy_type": "timedelta64[us]"} for name in durations]}
    rows = pa.table([[5, -(2**63)], [1, 2]], schema=pa.schema(fields))
    write_bare(path, rows, {"pandas": json.dumps(pandas)})
    odd_files.rename_writer(path, b"fastparquet-python version 2025.12.0")


def write_variant(path):
    schema = {"type": "struct", "fields": [{"name": "v", "type": "variant"}]}
    rows = {"v": [{"value": b"\x0c\x07", "metadata": b"\x01\x00\x00"}]}
    write_bare(path, rows, {SPARK_SCHEMA: json.dumps(schema)})


WRITERS = {
    "nat": write_nat,
    "nat_and_duration": lambda path: write_nat(path, ["d"]),
    "variant": write_variant,
    "maps": lambda path: write_two_level_list(
        path, [[[("a", 1)]]], pa.map_(pa.string(), pa.int32())
    ),
    "longest": lambda path: write(path, d=pa.array([pd.Timedelta.max.value], pa.duration("ns"))),
}


def publish_misreadings(cluster, lake):
    narrow_a_column_again(cluster, "narrowed", lake / "narrowed")
    for table, writer in WRITERS.items():
        first = lake / table / "day=1"
        first.mkdir(parents=True)
        writer(first / "a.parquet")
        for day in (2, 3):
            shutil.copytree(first, lake / table / f"day={day}")
        cluster.publish(table, lake / table)
        cluster.publish(table, "--remove=day=1/")
        cluster.publish(table, "--delete-where=day = 2")


if __name__ == "__main__":
    keep(publish_misreadings)
