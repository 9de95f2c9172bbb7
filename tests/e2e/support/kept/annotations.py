"""An origin's store with files that 0.5.0 misread, for test_annotations_and_ranges.py, and with one
that stores a dropped column, for test_dropped_columns.py. It is run as faults.py is.
"""

from support.annotated_files import MISREAD
from support.kept.faults import keep
from support.publishing import write


def publish_misread(cluster, lake):
    for kind, make in MISREAD.items():
        make(lake / kind / "a.parquet")
        cluster.publish(kind, lake / kind)
    write(lake / "dropped/a.parquet", x=[1], broker=["licensed-1"])
    cluster.publish("dropped", lake / "dropped", "--drop-column=broker")


if __name__ == "__main__":
    keep(publish_misread)
