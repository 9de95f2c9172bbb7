"""An origin's store in which 0.2.0 wrote fastparquet's NaT again. It is run as faults.py is."""

from support.kept.faults import keep
from support.kept.misreadings import write_nat


def rewrite_nats(cluster, lake):
    lake.mkdir()
    write_nat(lake / "a.parquet")
    cluster.publish("sorted", lake, "--sort-by=d DESC")
    cluster.publish("cut", lake)
    cluster.publish("cut", "--delete-where=d = 1")
    cluster.publish("sound", lake)
    cluster.publish("sound", "--delete-where=d = 2")


if __name__ == "__main__":
    keep(rewrite_nats)
