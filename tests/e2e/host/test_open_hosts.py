"""What hosts still get wrong. journal/bugs/hosts/host-limits-left-open.md says why."""

import contextlib
import datetime as dt
import shutil
import subprocess
import time

import pyarrow as pa
import pytest

from harness import memory
from harness.program import run, wait_until
from harness.tier import OriginConnection, tls_context
from support.hosts import CHUNK_BYTES, GROUP_ROWS, SUM, numbers, publish, write
from support.workers import LIMIT_BYTES, running, start, worker_of


@pytest.mark.xfail(strict=True, reason="an offline host can't know of a later tag")
def test_a_pin_does_not_stand_for_a_tag_that_was_made_while_its_host_was_off(cluster):
    host = cluster.host
    pinned = publish(cluster, numbers(1))
    host.run("fetch", SUM, "--pin=eod")
    host.stop()
    publish(cluster, numbers(1, seed=1))
    cluster.run("tag", "eod", "t")
    cluster.origin.stop()
    host.start()
    assert host.query(SUM, at="eod").get("versions") != {"t": pinned}


@pytest.mark.xfail(strict=True, reason="no disk is left that knew of the version")
def test_a_host_that_lost_its_folder_refuses_origins_that_went_back(cluster, tmp_path):
    host, origin = cluster.host, cluster.origin
    publish(cluster, numbers(1))
    origin.stop()
    copy = shutil.copytree(origin.data, tmp_path / "copy")
    origin.start()
    publish(cluster, numbers(1, seed=1))
    host.rows(SUM)
    host.destroy()
    origin.destroy()
    shutil.copytree(copy, origin.data)
    origin.start()
    host.start()
    assert "refused" in host.query(SUM)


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


@pytest.mark.xfail(strict=True, reason="a proven filter's column is given up at the fetch limit")
def test_an_answer_at_the_fetch_limit_leaves_what_a_narrower_query_needs(make_cluster):
    cluster = make_cluster(follow=False)
    token = publish(cluster, numbers(100))
    cluster.host.rows(f"{SUM} WHERE id >= 0", f"--fetch-limit={110 * CHUNK_BYTES}")
    wait_until(lambda: cluster.host.status()["chunks_to_fetch_later"] == 0, "the later fill")
    cluster.origin.stop()
    assert "rows" in cluster.host.query(f"{SUM} WHERE id >= {GROUP_ROWS // 2}", at=token)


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


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="SQLite must make its log again")
def test_a_host_that_was_stopped_starts_where_it_can_make_no_file(cluster, tmp_path):
    if subprocess.run(["unshare", "-rm", "true"]).returncode != 0:
        pytest.skip("can't mount a small disk here")
    host = cluster.host
    token = publish(cluster, numbers(1))
    host.run("fetch", SUM, "--pin=p")
    host.stop()
    saved = shutil.copytree(host.data, tmp_path / "saved", ignore=shutil.ignore_patterns("*.sock"))
    script = """mount -t tmpfs -o nr_inodes=100,mode=700 disk "$0" && cp -a "$1/." "$0" || exit
        for n in $(seq 100); do touch "$0/other-$n" 2>/dev/null; done; shift; exec "$@" """
    host.argv = ["unshare", "-rm", "sh", "-c", script, str(host.data), str(saved), *host.argv]
    host.start()
    assert host.query(SUM, at="p")["versions"] == {"t": token}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a pin names hashes, not places")
@pytest.mark.parametrize("compacted", [False, True])
def test_a_pins_own_files_do_not_keep_every_copy_of_a_chunk(make_cluster, tmp_path, compacted):
    cluster = make_cluster(follow=False)
    host, repeated = cluster.host, numbers(1)["a"]
    for day in range(6):
        own = {name: numbers(1, seed=3 * day + n + 1)["a"] for n, name in enumerate("xyz")}
        rows = pa.table({"day": [day] * len(repeated), "a": repeated, **own})
        cluster.publish("t", write(tmp_path / f"{day}.parquet", rows))
    if compacted:
        cluster.run("compact", "t")
    else:
        host.run("fetch", "SELECT sum(x) FROM t", "--pin=all")
    host.run("fetch", "SELECT sum(a) FROM t WHERE day = 0", "--pin=one")
    pinned_bytes = host.status()["held_bytes"]
    for day in range(6):
        host.rows(f"SELECT sum(a), sum(y) FROM t WHERE day = {day}")
    host.run("evict", "--all")
    assert host.status()["held_bytes"] < pinned_bytes + CHUNK_BYTES
