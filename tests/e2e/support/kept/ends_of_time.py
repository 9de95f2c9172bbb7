"""An origin's store with a file that 0.2.0 took and later releases refuse, for
test_writers_values.py. It is run as faults.py is.
"""

import pandas as pd
import pyarrow as pa

from support.kept.faults import keep
from support.publishing import write


def write_row(path, x, until):
    return write(path, x=[x], until=pa.array([until], pa.timestamp("ns")))


def publish_ends(cluster, lake):
    write_row(lake / "1.parquet", 1, pd.Timestamp.max.value)
    cluster.publish("t", lake)


if __name__ == "__main__":
    keep(publish_ends)
