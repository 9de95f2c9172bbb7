"""A backup that ends before a damaged latest version forgets which times a restore had lost."""

import time
from datetime import UTC, datetime

import pytest

from harness.tier import blob_paths


def check_lost_time(cluster, append, vault, damages):
    origin = cluster.origin

    def restore_anew():
        origin.destroy()
        origin.start()
        cluster.run("restore", vault)

    append(cluster, "t", 1)
    cluster.run("backup", vault)
    append(cluster, "t", 2)
    time.sleep(0.01)
    with_two_rows = datetime.now(UTC).isoformat(timespec="milliseconds")
    restore_anew()
    append(cluster, "t", 3)
    sound = set(blob_paths(origin, "*.file"))
    append(cluster, "t", 4)
    if damages:
        origin.stop()
        (last,) = set(blob_paths(origin, "*.file")) - sound
        last.unlink()
        origin.start()
    cluster.run("backup", vault, check=not damages)
    restore_anew()
    answer = cluster.host.query("FROM t", at=with_two_rows)
    assert answer.get("reason") == "history_diverged", answer.get("rows")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cut drops the table's state")
def test_a_lost_time_stays_refused_through_a_cut_backup(make_cluster, append, tmp_path):
    check_lost_time(make_cluster(follow=False), append, tmp_path / "vault", damages=True)


def test_a_lost_time_stays_refused_through_a_whole_backup(make_cluster, append, tmp_path):
    check_lost_time(make_cluster(follow=False), append, tmp_path / "vault", damages=False)
