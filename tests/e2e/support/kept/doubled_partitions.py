"""An origin's store in which 0.2.0 took a table's own export. It is run as faults.py is."""

from support.kept.faults import keep
from support.publishing import write


def publish_own_export(cluster, lake):
    cluster.publish("t", write(lake / "first/k=1.5/a.parquet", x=[1]).parents[1])
    cluster.run("export", "t", lake / "export")
    cluster.publish("t", lake / "export")
    assert len(cluster.run("files", "t", "--names").stdout.split()) == 2


if __name__ == "__main__":
    keep(publish_own_export)
