"""An origin's store with tables that 0.2.0 made from its own exports, for
test_exports_published.py. It is run as faults.py is.
"""

from datetime import datetime

from support.kept.faults import keep
from support.publishing import write

# By table: the folder of its files, and whether the copy was compacted again.
KINDS = {"flat": ("", False), "dated": ("day=2027-01-05", False), "twice": ("", True), "untold": ("v=1.5", False)}  # fmt: skip


def write_hour(lake, table, hour):
    times = [datetime(2027, 1, 5, hour, minute) for minute in (10, 50)]
    return write(lake / table / KINDS[table][0] / f"{hour}.parquet", ts=times, x=[hour] * 2)


def publish_exports(cluster, lake):
    for table, (_, again) in KINDS.items():
        for hour in (1, 2):
            write_hour(lake, table, hour)
        cluster.publish(f"{table}_first", lake / table)
        cluster.run("compact", f"{table}_first")
        cluster.run("export", f"{table}_first", lake / f"{table}_export")
        cluster.publish(table, lake / f"{table}_export")
        if again:
            cluster.publish(table, write_hour(lake, table, 3))
            cluster.run("compact", table)


if __name__ == "__main__":
    keep(publish_exports)
