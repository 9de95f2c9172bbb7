"""Hourly files for the tests of reuse, and a pair of hosts of which only one reuses."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

ROW_GROUP_ROWS = 17_000  # Each has a partial of its own.
FIRST_HOUR = 499_752  # 2027-01-05 00:00 UTC
SYMBOLS = ["A", "B", "C", "D", "E", "F", "a symbol with a long name", None]


def hour_of_ticks(hour, seed=0, rows=2 * ROW_GROUP_ROWS, unit="ms"):
    random = np.random.default_rng([hour, seed])
    micros = (FIRST_HOUR + hour) * 3600 * 10**6 + np.arange(rows) * (3600 * 10**6 // rows)
    return pa.table(
        {
            "ts": pa.array(micros * 1000, pa.timestamp("ns", "UTC")),
            "sym": pa.array(SYMBOLS).take(random.integers(len(SYMBOLS), size=rows)),
            "price": pa.array(random.random(rows) * 100, mask=random.random(rows) < 0.01),
            "size": random.integers(1, 1000, size=rows),
            "seen": pa.array(random.integers(10**12, size=rows), pa.timestamp(unit)),
        }
    )


def save(path, table, row_group_rows=ROW_GROUP_ROWS):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(table, path, row_group_size=row_group_rows)
    return path


def reusing_and_afresh(make_cluster, **settings):
    cluster = make_cluster(hosts=2, threads=4, follow=False, **settings)
    cluster.hosts[1].restart(reuse=False, threads=1)
    return cluster, *cluster.hosts
