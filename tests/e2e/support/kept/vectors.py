"""An origin's store with a table whose deletion vectors 0.3.0 synced, for test_sync_marks.py. It is
run as faults.py is.
"""

from support.delta_log import Log, Thinning, field
from support.kept.faults import keep


def sync_vectors(cluster, lake):
    log = Log(lake, field("x"), features=["deletionVectors"])
    log.commit(*(log.add(f"{n}.parquet", {"x": range(n, n + 100)}) for n in (0, 100)))
    vectors = Thinning(log)
    for name in ("0.parquet", "100.parquet"):
        vectors.set(name, [1])
    cluster.run("sync", "t", lake)
    # The test puts these commits back, one at a time.
    for rows in ([1, 2], [1, 2, 3]):
        vectors.set("0.parquet", rows)
        commit = lake / f"_delta_log/{log.version - 1:020}.json"
        commit.rename(lake / commit.name)


if __name__ == "__main__":
    keep(sync_vectors)
