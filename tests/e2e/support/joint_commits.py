"""Commits of several tables, and expiring what they left."""

from support.publishing import write

EXPIRE_ALL = ("--older-than=0", "--keep-last=1")


def commit_together(cluster, tmp_path, value):
    lists = [tmp_path / f"{table}{value}.staged" for table in "ab"]
    for table, staged in zip("ab", lists, strict=True):
        path = write(tmp_path / table / f"{value}.parquet", x=[value])
        cluster.run("publish", table, path, "--stage", staged)
    cluster.run("commit", *lists)
