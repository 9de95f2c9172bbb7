"""An origin's store in which 0.2.0 sorted a real lowest 64-bit time. It is run as faults.py is."""

import pyarrow as pa
import pyarrow.parquet as pq

from support.kept.faults import keep


def sort_lowest_time(cluster, lake):
    lake.mkdir()
    schema = pa.schema([pa.field("t", pa.timestamp("ns"), False)])
    pq.write_table(pa.table({"t": [5, -(2**63)]}, schema=schema), lake / "a.parquet")
    cluster.publish("sorted", lake, "--sort-by=t")


if __name__ == "__main__":
    keep(sort_lowest_time)
