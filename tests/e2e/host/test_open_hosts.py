"""What hosts still get wrong. journal/bugs/hosts/host-limits-left-open.md says why."""

import contextlib
import datetime as dt
import shutil
import time

import pytest

from harness import memory
from harness.program import run, wait_until
from harness.tier import OriginConnection, tls_context
from support.hosts import SUM, numbers, publish
from support.workers import LIMIT_BYTES, running, start, worker_of


@pytest.mark.xfail(strict=True, reason="etcd checks its list only for new connections")
def test_a_revoked_origin_loses_its_open_connection_to_etcd(make_cluster):
    cluster = make_cluster(origins=3)
    outcast, member = cluster.origins[0], cluster.catalogs[0]
    authority = cluster.directory / "authority"
    with contextlib.closing(OriginConnection(member, tls_context(outcast.config))) as link:
        assert link.call("GET", "/version")[0].status == 200
        run("cert", "revoke", outcast.name, "--authority", authority)
        shutil.copy(authority / "revoked.pem", member.config.parent)
        with pytest.raises(OSError):
            link.call("GET", "/version")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the grace's end redates the drop")
def test_a_view_stands_for_a_freed_table_at_a_time_in_its_grace(cluster, tmp_path):
    publish(cluster, numbers(1), table="other")
    publish(cluster, numbers(1, seed=1))
    cluster.run("drop", "t")
    (tmp_path / "views.sql").write_text("CREATE VIEW t AS FROM other")
    cluster.host.run("define", tmp_path / "views.sql")
    then = dt.datetime.now(dt.UTC).isoformat(timespec="milliseconds")
    cluster.run("drop", "t", "--grace=0")
    assert cluster.host.run("query", SUM, "--at", then, check=False).returncode == 0


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a begun answer can't be run again")
def test_no_answer_is_cut_for_the_memory_of_another(make_cluster):
    host = make_cluster(memory_limit=LIMIT_BYTES, threads=1).host
    # After its first rows, it holds over half of the limit for good.
    text = "repeat('a', 12_000_000 + range)"
    sql = f"FROM range(2_000_000) UNION ALL SELECT levenshtein({text}, 'b' || {text}) FROM range(1)"
    with contextlib.closing(start(host, sql, format="csv")) as first:
        first.getresponse().read(10**7)
        worker = worker_of(host)
        wait_until(lambda: memory.private_bytes(worker) > LIMIT_BYTES / 2, "the first to grow")
        with contextlib.closing(start(host, sql, format="csv")) as second:
            second.getresponse().read(10**7)
            deadline = time.monotonic() + 60
            while time.monotonic() < deadline:
                assert [bool(each["worker"]) for each in running(host)] == [True, True]
                time.sleep(0.1)
