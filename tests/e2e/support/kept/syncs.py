"""An origin's store with tables that an earlier release synced, most of them wrongly.

LACUNA_BIN=that/lacuna PYTHONPATH=.:python:tests/e2e python -m support.kept.syncs syncs/NAME.tar.xz
"""

import pyarrow as pa

from support.delta_log import Log, field
from support.kept.faults import keep
from support.publishing import write

MAPPED = {"features": ["columnMapping"], "delta.columnMapping.mode": "name"}


def sync_tables(cluster, lake):
    def commit(log, *actions):
        log.commit(*actions)
        cluster.run("sync", log.root.name, log.root)

    a, b = field("a", id=1), field("b", id=2)
    for name in ("restored", "merged"):
        log = Log(lake / name, a, **MAPPED)
        commit(log, *(log.add(f"{x}.parquet", {"col-1": [x], "col-2": [-x]}) for x in (1, 2)))
        commit(log, log.schema(a, b))
    cluster.run("compact", "merged")

    log = Log(lake / "returned", a, b, **MAPPED)
    commit(log, log.add("1.parquet", {"col-1": [1], "col-2": [-1]}))
    cluster.publish("returned", "--drop-column=b")
    commit(log, log.schema(a, field("c", id=2)))

    log = Log(lake / "readded", field("a"))
    for x in (1, 2):
        commit(log, log.add("1.parquet", {"a": [x]}, modificationTime=x))

    log = Log(lake / "narrow", field("a", "double"))
    commit(log, log.add("1.parquet", {"a": pa.array([2**24], pa.float32())}))

    for name in ("sound", "adopter"):
        log = Log(lake / name, field("a"))
        commit(log, *(log.add(f"{x}.parquet", {"a": [x]}) for x in (1, 2)))
        cluster.run("compact", name)
        commit(log, log.schema(field("a"), field("b")), log.add("3.parquet", {"a": [3], "b": [-3]}))

    cluster.run("sync", "folder", write(lake / "folder/1.parquet", a=[1]).parent)


if __name__ == "__main__":
    keep(sync_tables)
