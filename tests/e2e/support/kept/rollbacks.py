"""An origin's store with rollbacks that 0.1.2 made, for test_rows_since_upgrade.py. It is run as
faults.py is.
"""

from support.kept.faults import keep
from support.publishing import write


def publish_rollbacks(cluster, lake):
    # Version 2 lacks the row 1. Version 3 has it again, except in `plain` and `expired`.
    for table in ("kept", "merged", "thinned", "plain", "expired"):
        files = [write(lake / table / f"{n}.parquet", x=[n, n + 1, n + 2]) for n in (1, 11, 21)]
        cluster.publish(table, *files[:2])
        cluster.publish(table, "--delete-where=x = 1")
        if table in ("plain", "expired"):
            cluster.publish(table, files[2])
        else:
            cluster.run("rollback", table, 1)
    cluster.run("compact", "merged")
    cluster.publish("thinned", "--delete-where=x IN (2, 3)")
    for table in ("plain", "expired"):
        cluster.publish(table, "--delete-where=x = 11")


if __name__ == "__main__":
    keep(publish_rollbacks)
