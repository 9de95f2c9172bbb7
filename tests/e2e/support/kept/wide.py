"""An origin's store with wide files that 0.1.2 sealed, for test_footers_by_column.py. It is run as
faults.py is.
"""

import pyarrow as pa
import pyarrow.parquet as pq

from support.kept.faults import keep

GROUPS, COLUMNS = 16, 40


def write_wide(path, first):
    path.parent.mkdir(parents=True, exist_ok=True)
    columns = {f"c{i}": [first + i] * GROUPS for i in range(COLUMNS)}
    pq.write_table(pa.table({"key": range(GROUPS), **columns}), path, row_group_size=1)
    return path


def publish_wide(cluster, lake):
    cluster.publish("t", *(write_wide(lake / f"{n}.parquet", n) for n in (100, 200)))


if __name__ == "__main__":
    keep(publish_wide)
