"""An origin's store in which 0.2.0 published two days, and in one table a correction too. It is run
as kept_faults.py is.
"""

from datetime import datetime

from kept_faults import keep
from publishing import write


def day(path, number, x):
    return write(path.with_suffix(".parquet"), ts=[datetime(2027, 1, number)], x=[x])


def publish_days(cluster, lake):
    day(lake / "1", 1, 1), day(lake / "2", 2, 2)
    for table in ("plain", "corrected"):
        cluster.publish(table, lake)
    cluster.publish("corrected", fixed := day(lake / "fixed", 1, 10))
    fixed.unlink()


if __name__ == "__main__":
    keep(publish_days)
