"""An origin's store with what c472ea5 took in silence, for test_check_mistakes.py. It is run as
faults.py is.
"""

from support.kept.faults import keep
from support.publishing import write


def publish_mistakes(cluster, lake):
    cluster.publish("renamed", write(lake / "renamed/09.parquet", price=[100.0], size=[1]))
    cluster.publish("renamed", write(lake / "renamed/10.parquet", px=[101.0], size=[1]))
    cluster.publish("differing", lake / "renamed")

    for day in (5, 6):
        file = write(lake / f"dated/date=2026-03-0{day}/{day}.parquet", x=[day])
        cluster.publish("dated", file, *["--base", lake / "dated"] * (day == 6))
        cluster.publish("undated", file)

    for table in ("moved", "moved_and_merged", "sound"):
        hours = [write(lake / f"{table}/{h}.parquet", hour=[h], price=[1.0]) for h in (10, 11, 12)]
        cluster.publish(table, *hours, "--sort-by=hour")
        if table != "sound":
            cluster.run("compact", table)
        write(hours[1], hour=[11], price=[2.0])
        cluster.publish(table, hours[1], "--remove=11.parquet", "--split-compacted")
    cluster.run("compact", "moved_and_merged")
    cluster.publish("sound", "--remove=10.parquet")
    cluster.publish("sound", write(lake / "env=prod/13.parquet", hour=[13], price=[1.0], n=[1]))


if __name__ == "__main__":
    keep(publish_mistakes)
