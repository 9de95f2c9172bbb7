"""What the tests of live tables' merges and expiry share."""

from harness.program import wait_until
from support.publishing import listing, names, write

MERGED_AT = 32  # files


def small_files(folder, numbers, rows=2):
    """File n has the `rows` values of x that follow those of file n - 1."""
    return [write(folder / f"{n:05}.parquet", x=range(n * rows, (n + 1) * rows)) for n in numbers]


def make_live(cluster, table, folder, keep="1h"):
    """With file 0, which is from before it was live."""
    cluster.publish(table, *small_files(folder, [0]))
    return cluster.run("live", table, "--keep-versions", keep).stdout.strip()


def in_order(cluster, source, **options):
    return cluster.host.arrow(f"SELECT x FROM {source}", **options)["x"].to_pylist()


def wait_for_files(cluster, table, most):
    wait_until(lambda: len(names(cluster, table)) <= most, "the merges", 240)


def unexpired(cluster, table):
    versions = listing(cluster, "log", table, "--limit", 10_000)
    return sorted(version["number"] for version in versions if not version["expired"])
