"""An origin's store whose versions record no time zones, for test_kept_zones.py. Release 0.5.0
wrote it, and it is run as faults.py is.
"""

from datetime import datetime
from zoneinfo import ZoneInfo

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from support.feeding import open_writer
from support.kept.faults import keep
from support.publishing import write

NEW_YORK, TOKYO = "America/New_York", "Asia/Tokyo"
# Each of these tables has the rows of lake/plain, which came in that way.
WAYS = ("plain", "sorted", "merged", "resorted", "deleted", "synced", "written", "renamed")


def times(zone, day=5):
    local = [datetime(2027, 1, day, hour, 45, tzinfo=ZoneInfo(zone)) for hour in (4, 9, 19)]
    return pa.array(local, pa.timestamp("us", zone))


def rows_of(day):
    xs = [3 * day, 3 * day + 1, 3 * day + 2]
    return pa.table({"x": xs, "ts": times(NEW_YORK, day), "sent": times(TOKYO, day)})


def publish_zones(cluster, lake):
    for day in (5, 6):
        write(lake / f"plain/{day}.parquet", rows_of(day))
    for way in ("plain", "merged", "resorted", "deleted"):
        cluster.publish(way, lake / "plain")
    cluster.publish("sorted", lake / "plain", "--sort-by=x")
    cluster.run("compact", "merged")
    cluster.run("compact", "resorted", "--sort-by=x")
    cluster.publish("deleted", "--delete-where=x = 15")
    cluster.run("sync", "synced", lake / "plain")
    with open_writer(cluster, "written") as writer:
        for day in (5, 6):
            writer.write(rows_of(day))
    for day in (5, 6):
        write(lake / f"renamed/{day}.parquet", rows_of(day).rename_columns(["x", "at", "sent"]))
    cluster.publish("renamed", lake / "renamed")
    cluster.publish("renamed", "--rename-column=at=ts")

    # The zoned columns come only after many files, and one of them is in a list.
    for x in range(150):
        write(lake / f"late/{x:03}.parquet", x=[x])
    cluster.publish("late", lake / "late")
    fills = pa.ListArray.from_arrays(pa.array([0, 1, 2, 3], pa.int32()), times(TOKYO))
    late = write(lake / "late.parquet", x=[0, 1, 2], ts=times(NEW_YORK), fills=fills)
    cluster.publish("late", late, "--append")

    # Its footer has an outline, so queries fetch only excerpts.
    wide = {"ts": pa.concat_arrays([times(NEW_YORK)] * 6)} | {f"c{n}": [n] * 18 for n in range(40)}
    pq.write_table(pa.table(wide), lake / "wide.parquet", row_group_size=1)
    cluster.publish("wide", lake / "wide.parquet")

    converted = rows_of(5).append_column("day", pa.array([0, 0, 0], pa.date64()))
    converted = converted.append_column("lag", pa.array([1, 2, 3], pa.duration("ms")))
    cluster.publish("converted", write(lake / "converted.parquet", converted))

    (lake / "duck").mkdir()
    (lake / "stripped").mkdir()
    for day in (5, 6):
        duckdb.from_arrow(rows_of(day)).write_parquet(str(lake / f"duck/{day}.parquet"))
        # Their merge is like one of two pandas frames by release 0.3.0.
        pq.write_table(rows_of(day), lake / f"stripped/{day}.parquet", store_schema=False)
    for table in ("duck", "stripped"):
        cluster.publish(table, lake / table)
        cluster.run("compact", table)


if __name__ == "__main__":
    keep(publish_zones)
