"""An origin's store with tables that a release corrected, rewrote and exported.

It has each version's rows in their order, in `lake/rows.json`. It is run as faults.py is.
"""

import json
import os
from datetime import datetime

from support.kept.faults import keep
from support.publishing import listing, write

QUERY = "SELECT id, price, _file FROM {}"


def trades(path, ids, price):
    """Trade 21 is of day 2. A day's trades all have one time, so only their order tells ties."""
    times = [datetime(2027, 1, id // 10) for id in ids]
    return write(path, id=ids, ts=times, price=[price] * len(ids))


def publish_history(cluster, lake):
    lake.mkdir()
    os.chdir(lake)
    for day in (1, 2, 3):
        trades(lake / f"days/{day}.parquet", [10 * day + n for n in range(4)], 1)
    first = trades(lake / "first.parquet", [11, 23, 19], 2)
    second = trades(lake / "second.parquet", [11, 30, 31, 32, 33], 3)
    for table in ("upserted", "merged", "reloaded"):
        cluster.publish(table, "days")
        cluster.publish(table, first, "--upsert-by=id")
        cluster.publish(table, second, "--upsert-by=id")
    cluster.publish("upserted", "--delete-where=id = 21", "--mark")
    cluster.run("compact", "merged")
    cluster.publish("merged", trades(lake / "third.parquet", [12, 20], 4), "--upsert-by=id")
    again = trades(lake / "again/3.parquet", [30, 31, 34], 5)
    cluster.publish("reloaded", again, "--replace=3.parquet", "--remove=second.parquet")

    cluster.run("export", "upserted", "export")
    cluster.publish("copy", "export")

    for table in ("plain", "marked", "renamed", "rewritten"):
        cluster.publish(table, "days")
    cluster.publish("plain", trades(lake / "again/2.parquet", [20, 21], 6), "--replace=2.parquet")
    cluster.publish("marked", "--delete-where=id % 2 = 1", "--mark")
    cluster.publish("renamed", trades(lake / "fixed.parquet", [20, 21], 7), "--replace=2.parquet")
    both = trades(lake / "both.parquet", [10, 11, 12, 13, 20, 21, 22, 23], 1)
    cluster.publish("rewritten", both, "--replace=1.parquet", "--replace=2.parquet", "--based-on=1")

    rows = {
        version["token"]: cluster.host.rows(QUERY.format(table["table"]), at=version["token"])
        for table in listing(cluster, "tables")
        for version in listing(cluster, "log", table["table"])
    }
    (lake / "rows.json").write_text(json.dumps(rows))


if __name__ == "__main__":
    keep(publish_history)
