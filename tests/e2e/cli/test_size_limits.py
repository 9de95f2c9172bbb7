"""The sizes in docs/limits.md: the limit itself works, and one more fails and changes nothing."""

import pytest

from harness.program import run
from support.publishing import heads, names, refusal, values, write


def test_a_tables_name(cluster, tmp_path):
    file = write(tmp_path / "a.parquet", x=[1])
    assert "128" in refusal(cluster, "publish", "t" * 129, file)
    cluster.publish("t" * 128, file)
    assert values(cluster, "t" * 128) == [1]


def test_a_files_name(cluster, tmp_path):
    def lake(length):
        name = ("d" * 199 + "/") * 5 + "f" * (length - 1008) + ".parquet"
        write(tmp_path / str(length) / name, x=[1])
        return tmp_path / str(length)

    assert "1024" in refusal(cluster, "publish", "t", lake(1025))
    cluster.publish("t", lake(1024))
    assert list(map(len, names(cluster, "t"))) == [1024]


def test_a_commits_id(cluster, tmp_path):
    file = write(tmp_path / "a.parquet", x=[1])
    assert "256" in refusal(cluster, "publish", "t", file, "--id", "i" * 257)
    assert cluster.publish("t", file, "--id", "i" * 256).startswith("t@1-")


@pytest.mark.release_only
def test_tables_in_one_commit_or_tag(make_cluster, tmp_path):
    cluster = make_cluster(origins=3)  # etcd limits the size of a transaction.
    file = write(tmp_path / "a.parquet", x=[1])
    tables = [f"t{number}" for number in range(41)]
    lists = [tmp_path / table for table in tables]
    for table, staged in zip(tables, lists, strict=True):
        cluster.run("publish", table, file, "--stage", staged)
    assert "40" in refusal(cluster, "commit", *lists)
    cluster.run("commit", *lists[:40])
    cluster.run("commit", lists[40])
    assert len(heads(cluster)) == 41
    assert "40" in refusal(cluster, "tag", "all", *tables)
    cluster.run("tag", "all", *tables[:40])
    total = " + ".join(f"(FROM {table})" for table in tables[:40])
    assert cluster.host.rows(f"SELECT {total}", at="all") == [[40]]


def test_tables_in_one_certificate(cluster, tmp_path):
    tables = [f"t{number:0127}" for number in range(501)]

    def issue(count, **options):
        flags = ["--authority", cluster.directory / "authority", "--out", tmp_path / "many"]
        grants = (f"--read={table}" for table in tables[:count])
        return run("cert", "issue", "many", "--role=host", *grants, *flags, **options)

    too_many = issue(501, check=False)
    assert too_many.returncode != 0 and "500" in too_many.stderr
    issue(500)
    cluster.host.restart(cert=tmp_path / "many/cert.pem", key=tmp_path / "many/key.pem")
    cluster.publish(tables[499], write(tmp_path / "a.parquet", x=[1]))
    assert values(cluster, tables[499]) == [1]
