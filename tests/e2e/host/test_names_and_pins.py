"""A name gives one version however slow the origins are, and a pin works offline."""

import contextlib
import json
import shutil
import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest

from harness.host_client import HostConnection
from harness.program import run, wait_until
from harness.tier import blob_paths
from support.hosts import CHUNK_BYTES, GROUP_ROWS, SUM, numbers, publish, refusal, sum_of
from support.publishing import write
from support.workers import running


@contextlib.contextmanager
def later(seconds, action):
    timer = threading.Timer(seconds, action)
    timer.start()
    yield
    timer.join()


def copy_of(origin, path):
    origin.stop()
    shutil.copytree(origin.data, path)
    origin.start()
    return path


def commit(cluster, folder, value):
    """Adds a row to the tables a and b together, and returns their tokens."""
    lists = [folder / f"{table}{value}.list" for table in "ab"]
    for table, staged in zip("ab", lists, strict=True):
        file = write(staged.with_suffix(".parquet"), x=[value])
        cluster.run("publish", table, file, "--stage", staged)
    return cluster.run("commit", *lists).stdout.split()


def through_a_pause(cluster, call):
    """The result of a call to the host, for whose first 1.5 s the origin is paused. That is by the
    host's clock, so a stall of this test can't make the host give up."""
    host = cluster.host
    with ThreadPoolExecutor() as pool, host.controls.clock_at(0):
        cluster.origin.pause()
        slow = pool.submit(call)
        wait_until(lambda: slow.done() or running(host), "the call")
        host.controls.let_pass(1.5)
        cluster.origin.resume()
        return slow.result()


def put_back(origin, copy):
    origin.destroy()
    shutil.copytree(copy, origin.data)
    origin.start()


@pytest.mark.release_only
@pytest.mark.parametrize("fault", ["pause", "restart"])
def test_a_pin_named_like_a_tag_gets_its_version_through_a_short_silence(cluster, fault):
    host, origin = cluster.host, cluster.origin
    tagged = publish(cluster, numbers(1))
    cluster.run("tag", "eod", "t")
    publish(cluster, numbers(1, start=GROUP_ROWS))
    origin.pause() if fault == "pause" else origin.stop()
    with later(1.5, origin.resume) if fault == "pause" else later(0.5, origin.start):
        host.run("fetch", SUM, "--pin=eod")
    origin.stop()
    assert host.query(SUM, at="eod")["versions"] == {"t": tagged}


@pytest.mark.release_only
def test_a_number_means_what_a_slow_origin_says(make_cluster, tmp_path):
    cluster = make_cluster(clock=True)
    host, origin = cluster.host, cluster.origin
    publish(cluster, numbers(1))
    copy = copy_of(origin, tmp_path / "copy")
    lost = publish(cluster, numbers(1, seed=1))
    assert host.query(SUM, at="t@2")["versions"] == {"t": lost}
    put_back(origin, copy)
    second = publish(cluster, numbers(1, seed=2))
    assert through_a_pause(cluster, lambda: host.query(SUM, at="t@2"))["versions"] == {"t": second}


def test_a_pin_gets_no_name_that_reads_as_a_version(cluster):
    host = cluster.host
    token = publish(cluster, numbers(1))
    for name in ("t@1", "1", "2027-01-05T17:00:00+01:00", token, token.split("@")[1], "@a"):
        done = host.run("fetch", SUM, f"--pin={name}", check=False)
        assert done.returncode == 1 and "can't name a pin" in done.stderr, name
    assert host.status()["pins"] == []
    for name in ("2027-01-05", "20270105", "my trip", "desk/week"):
        host.run("fetch", SUM, f"--pin={name}")
        assert host.query(SUM, at=name)["versions"] == {"t": token}
    publish(cluster, numbers(1, seed=1))
    assert host.query(SUM, at="t@desk/week")["versions"] == {"t": token}
    assert host.query(f"{SUM} AT (VERSION => 'desk/week')")["versions"] == {"t": token}


def test_a_number_that_is_read_again_as_the_latest_is_known_offline_again(cluster, tmp_path):
    host, origin = cluster.host, cluster.origin
    publish(cluster, numbers(1))
    before = copy_of(origin, tmp_path / "before")
    token = publish(cluster, numbers(1, seed=1))
    after = copy_of(origin, tmp_path / "after")
    host.rows(SUM)
    put_back(origin, before)
    assert refusal(host.query(SUM)) == ("stale", "head_behind")
    put_back(origin, after)
    host.rows(SUM)
    origin.stop()
    assert host.query(SUM, at="t@2")["versions"] == {"t": token}


@pytest.mark.parametrize("by_hand", [False, True])
def test_an_acceptance_covers_no_loss_of_a_later_commit(cluster, tmp_path, by_hand):
    host, origin = cluster.host, cluster.origin
    first = commit(cluster, tmp_path, 1)
    cluster.run("cluster", "accept-history")
    copy = copy_of(origin, tmp_path / "copy")
    commit(cluster, tmp_path, 2)
    host.run("accept-history", "a") if by_hand else host.rows("FROM a")
    host.restart()
    put_back(origin, copy)
    for table in "ba":
        assert refusal(host.query(f"FROM {table}")) == ("stale", "head_behind")
    cluster.run("cluster", "accept-history")
    assert host.query("FROM a, b")["versions"] == dict(zip("ab", first, strict=True))


@pytest.mark.release_only
@pytest.mark.parametrize("form", ["json", "csv", "arrow"])
def test_an_answer_that_is_overtaken_before_its_first_byte_runs_again(make_cluster, form):
    cluster = make_cluster(controls=True, threads=1, follow=False, reuse=False)
    host = cluster.host
    first = publish(cluster, numbers(40))
    # A few rows come at once, and the last takes a while.
    last = "SELECT min(hash(i)) % 2 FROM range(300_000_000) r(i)"
    sql = f"SELECT id FROM t WHERE id < 3000 UNION ALL {last}"
    with contextlib.closing(HostConnection(host.socket)) as slow:
        with host.controls.holding("after_release") as await_arrival:
            slow.request("POST", "/v1/query", json.dumps({"sql": sql, "format": form}).encode())
            await_arrival()
            assert [each["floor"] for each in host.status()["tables"]] == [first]
            second = publish(cluster, numbers(1, start=10**6))
            assert host.query(SUM)["versions"] == {"t": second}
        assert json.loads(slow.getresponse().headers["Lacuna-Versions"]) == {"t": second}


def test_a_pin_on_a_full_host_keeps_the_footers_that_ruled_files_out(make_cluster):
    cluster = make_cluster(disk_budget=70 * CHUNK_BYTES, follow=False, reuse=False)
    host = cluster.host
    publish(cluster, numbers(48), table="hot")
    for seed in range(3):
        around = pa.array(np.repeat([1, 9], GROUP_ROWS))
        publish(cluster, numbers(2, seed=seed).set_column(0, "id", around))
    wanted = numbers(20).set_column(0, "id", pa.array(np.full(20 * GROUP_ROWS, 5)))
    publish(cluster, wanted)
    for _ in range(5):
        host.rows("SELECT sum(a) FROM hot")
    host.run("fetch", f"{SUM} WHERE id = 5", "--pin=trip")
    cluster.origin.stop()
    host.restart()
    assert host.rows(f"{SUM} WHERE id = 5", at="trip") == sum_of(wanted)


def test_a_pin_keeps_the_root_that_was_evicted_during_its_fetch(make_cluster):
    cluster = make_cluster(origin_settings={"send_rate": "1M"}, follow=False)
    host, data = cluster.host, numbers(30)
    publish(cluster, data)
    with later(0, lambda: host.run("fetch", SUM, "--pin=trip")):
        wait_until(lambda: host.chunk_bytes_fetched() > 0, "its first chunk")
        host.run("evict", "--all")
    cluster.origin.stop()
    host.restart()
    assert host.rows(SUM, at="trip") == sum_of(data)


def test_a_query_that_is_refused_offline_evicts_nothing(make_cluster):
    cluster = make_cluster(disk_budget=70 * CHUNK_BYTES, follow=False, reuse=False)
    host, data = cluster.host, numbers(44)
    token = publish(cluster, data)
    half = data.num_rows // 2
    # The unproven filter has both halves read `id` too.
    sql = "SELECT sum(a), count(*) FROM t WHERE id % 7 < 9 AND id {} " + str(half)
    assert host.rows(sql.format("<"), at=token) == sum_of(data[:half])
    cluster.origin.stop()
    reply = host.query(sql.format(">="), at=token)
    assert refusal(reply) == ("missing", "origins_unreachable")
    assert host.status()["chunk_bytes_evicted"] == 0
    assert host.rows(sql.format("<"), at=token) == sum_of(data[:half])


@pytest.mark.parametrize("rows", ["t", "rows_since('t', 1)"])
def test_a_pin_is_fetched_again_after_its_database_is_lost(make_cluster, rows):
    cluster = make_cluster(follow=False)
    host, parts = cluster.host, [numbers(1, start=i * GROUP_ROWS) for i in range(3)]
    for part in parts:
        publish(cluster, part)
    cluster.run("compact", "t")
    sql = f"SELECT sum(a), count(*) FROM {rows}"
    host.run("fetch", sql, "--pin=trip")
    held = host.status()["held_chunks"]
    cluster.origin.stop()
    host.stop()
    for path in [*host.data.glob("presence.db*"), host.data / "pinned"]:
        path.unlink()
    host.start()
    wait_until(lambda: "incomplete" in host.run("status").stdout, "the loss to show")
    cluster.origin.start()
    wait_until(lambda: not host.status()["pins"][0]["incomplete"], "the pin to be whole")
    cluster.origin.stop()
    host.kill()
    host.start()
    assert host.rows(sql, at="trip") == sum_of(*parts[rows != "t" :])
    assert host.status()["held_chunks"] == held


def test_a_pin_gets_back_a_column_that_only_its_older_version_has(make_cluster, tmp_path):
    cluster = make_cluster(follow=False)
    host = cluster.host
    columns = {f"c{i}": [row * (i + 3) for row in range(5000)] for i in range(62)}
    cluster.publish("t", write(tmp_path / "1.parquet", **columns))
    cluster.publish("t", "--drop-column=c1")
    sql = "SELECT (SELECT max(c0) FROM t), (SELECT max(c1) FROM t AT (VERSION => 1))"
    host.run("fetch", sql, "--pin=trip")
    cluster.origin.stop()
    host.stop()
    for path in [*host.data.glob("presence.db*"), host.data / "pinned"]:
        path.unlink()
    host.start()
    wait_until(lambda: host.status()["pins"][0]["incomplete"], "the loss to show")
    cluster.origin.start()
    wait_until(lambda: not host.status()["pins"][0]["incomplete"], "the pin to be whole")
    cluster.origin.stop()
    assert host.rows(sql, at="trip") == [[4999 * 3, 4999 * 4]]


def test_a_pin_that_knew_no_partners_learns_that_it_has_half_a_commit(cluster, tmp_path):
    """A fetch with no origin leaves such a pin, as every fetch of 0.1.2 did."""
    host = cluster.host
    (old_a, _), (_, new_b) = commit(cluster, tmp_path, 1), commit(cluster, tmp_path, 2)
    host.rows("FROM a, b", at=[old_a, new_b])
    cluster.origin.stop()
    host.run("fetch", "FROM a, b", "--pin=trip", "--at", old_a, "--at", new_b)
    cluster.origin.start()
    assert refusal(host.query("FROM a, b", at="trip")) == ("stale", "pin_torn")
    cluster.origin.stop()
    host.restart()
    assert refusal(host.query("FROM a, b", at="trip")) == ("stale", "pin_torn")
    assert host.rows("FROM a", at="trip") == [[1]]


def test_rows_since_names_an_expired_version_in_between(make_cluster, append):
    cluster = make_cluster(follow=False)
    host = cluster.host
    append(cluster, "t", 1)
    cluster.run("tag", "first", "t")
    append(cluster, "t", 2)
    host.rows("SELECT count(*) FROM t", at="t@2")
    cluster.run("compact", "t")
    append(cluster, "t", 4)
    files = len(blob_paths(cluster.origin, "*.file"))
    cluster.run("expire", "t", "--keep-last=2", "--older-than=0s")
    wait_until(lambda: len(blob_paths(cluster.origin, "*.file")) < files, "the collection")
    assert refusal(host.query("FROM rows_since('t', 1)")) == ("stale", "version_expired")


def test_rows_since_a_dropped_table_fetches_the_new_ones_rows(make_cluster):
    cluster, data = make_cluster(follow=False), numbers(seed=1)
    old = publish(cluster, numbers(1))
    cluster.host.rows(SUM)
    cluster.run("drop", "t")
    publish(cluster, data)
    reply = cluster.host.query(f"SELECT sum(a), count(*) FROM rows_since('t', '{old}')")
    assert (reply["rows"], reply["stats"]["attempts"]) == (sum_of(data), 1)


@pytest.mark.release_only
def test_a_fetch_into_a_pin_waits_for_silent_origins_only_once(cluster):
    publish(cluster, numbers(1))
    cluster.origin.pause()
    with contextlib.closing(HostConnection(cluster.host.socket)) as link:
        began = time.monotonic()
        reply = link.call("/v1/fetch", {"sql": SUM, "pin": "trip"})
    assert refusal(reply) == ("stale", "latest_unconfirmed")
    assert time.monotonic() - began < 9.5


@pytest.mark.parametrize("name", ["trip", "t@1"])
def test_queries_that_time_out_sooner_also_learn_that_the_origins_are_silent(cluster, name):
    host, data = cluster.host, numbers(1)
    publish(cluster, data)
    host.run("fetch", SUM, "--pin=trip")
    cluster.origin.pause()
    line = ("query", SUM, "--timeout=3s", f"--at={name}")
    wait_until(lambda: host.run(*line, check=False).returncode == 0, "an answer in time")
    assert host.rows(SUM, at=name) == sum_of(data)


def test_a_pin_remembers_every_tag_of_its_version(cluster):
    token = publish(cluster, numbers(1))
    for name in ("one", "two"):
        cluster.run("tag", name, "t")
    cluster.host.run("fetch", SUM, "--pin=trip")
    cluster.origin.stop()
    cluster.host.restart()
    for name in ("one", "two"):
        assert cluster.host.query(SUM, at=name)["versions"] == {"t": token}


def test_a_pinned_rows_since_outlasts_its_versions_and_never_compares_one_with_itself(make_cluster):
    cluster = make_cluster(follow=False, reuse=False)
    host, parts = cluster.host, [numbers(1, start=i * GROUP_ROWS) for i in range(4)]
    for part in parts[:3]:
        publish(cluster, part)
    cluster.run("compact", "t")
    sql = "SELECT sum({}), count(*) FROM rows_since('t', 1)"
    host.run("fetch", sql.format("a"), "--pin=week")
    publish(cluster, parts[3])
    cluster.run("expire", "t", "--keep-last=1", "--older-than=0s")
    assert host.rows(sql.format("a"), at="week") == sum_of(*parts[1:3])
    cluster.origin.stop()
    assert host.rows(sql.format("a"), at="week") == sum_of(*parts[1:3])
    assert host.query(sql.format("b"), at="week").get("refused") == "missing"


def test_a_pin_that_has_lost_its_later_root_gives_no_rows_since_nothing(make_cluster):
    cluster = make_cluster(follow=False)
    host, sql = cluster.host, "SELECT count(*) FROM rows_since('t', 1)"
    for seed in range(2):
        publish(cluster, numbers(1, seed=seed))
    host.run("fetch", sql, "--pin=week")
    host.stop()
    cluster.origin.stop()
    with contextlib.closing(sqlite3.connect(host.data / "presence.db")) as database, database:
        assert database.execute("DELETE FROM pages WHERE number = 2").rowcount == 1
    (host.data / "pinned").unlink()
    host.start()
    assert host.query(sql, at="week").get("refused") == "missing"


def knows_offline(cluster, name):
    """The version that the name has for a host that starts with no origin, or the refusal."""
    cluster.origin.stop()
    cluster.host.restart()
    reply = cluster.host.query(SUM, at=name)
    return reply["versions"]["t"] if "rows" in reply else reply["reason"]


@pytest.mark.parametrize("removed", ["alpha", "beta"])
def test_a_tag_is_known_while_any_pin_has_its_version(cluster, removed):
    host = cluster.host
    token = publish(cluster, numbers(1))
    for pin in ("alpha", "beta"):
        host.run("fetch", SUM, f"--pin={pin}")
    cluster.run("tag", "eod", "t")
    host.restart()
    wait_until(lambda: b"eod" in (host.data / "pins.a").read_bytes(), "the host to learn the tag")
    cluster.origin.stop()
    host.run("unpin", removed)
    assert knows_offline(cluster, "eod") == token


def tag_a_version_that_is_then_lost(cluster, tmp_path):
    """The pin `trip` has that version. Returns the token of the one before, which is tagged too."""
    first = publish(cluster, numbers(1))
    cluster.run("tag", "first", "t")
    cluster.host.run("fetch", SUM, "--pin=early")
    copy = copy_of(cluster.origin, tmp_path / "copy")
    publish(cluster, numbers(1, seed=1))
    cluster.run("tag", "eod", "t")
    cluster.host.run("fetch", SUM, "--pin=trip")
    put_back(cluster.origin, copy)
    cluster.run("cluster", "accept-history")
    return first


@pytest.mark.parametrize("seen_by", ["a latest query", "a query of the tag", "a fetch of the tag"])
def test_a_tag_of_a_discarded_history_is_forgotten(cluster, tmp_path, seen_by):
    host = cluster.host
    tag_a_version_that_is_then_lost(cluster, tmp_path)
    token = publish(cluster, numbers(1, seed=2))
    cluster.run("tag", "eod", "t")
    if seen_by == "a fetch of the tag":
        host.run("fetch", SUM, "--at=eod", "--pin=new")
        assert knows_offline(cluster, "eod") == token
    else:
        assert host.query(SUM, at="eod" if "tag" in seen_by else ())["versions"] == {"t": token}
        assert knows_offline(cluster, "eod") == "origins_unreachable"


def test_a_tag_that_outlasted_a_loss_is_learnt_again(cluster, tmp_path):
    first = tag_a_version_that_is_then_lost(cluster, tmp_path)
    cluster.host.rows(SUM)
    wait_until(lambda: b"first" in (cluster.host.data / "pins.a").read_bytes(), "the tag")
    assert knows_offline(cluster, "first") == first
    assert knows_offline(cluster, "eod") == "origins_unreachable"


def test_a_tag_means_what_a_slow_origin_says(make_cluster, tmp_path):
    cluster = make_cluster(clock=True)
    tag_a_version_that_is_then_lost(cluster, tmp_path)
    token = publish(cluster, numbers(1, seed=2))
    cluster.run("tag", "eod", "t")
    reply = through_a_pause(cluster, lambda: cluster.host.query(SUM, at="eod"))
    assert reply["versions"] == {"t": token}


def test_a_host_that_is_shut_out_answers_the_tag_of_a_pin(cluster):
    host, authority = cluster.host, cluster.directory / "authority"
    token = publish(cluster, numbers(1))
    cluster.run("tag", "eod", "t")
    host.run("fetch", SUM, "--pin=trip")
    run("cert", "revoke", host.name, "--authority", authority)
    shutil.copy(authority / "revoked.pem", cluster.origin.config.parent)
    wait_until(lambda: host.run("query", SUM, check=False).returncode != 0, "the revocation")
    assert host.query(SUM, at="eod")["versions"] == {"t": token}


def test_logins_that_differ_only_in_case_share_no_pin(cluster):
    host = cluster.host
    token = publish(cluster, numbers(1))
    host.run("fetch", SUM, "--pin=Bob/week")
    publish(cluster, numbers(1, seed=1))
    assert "pins of two users" in host.run("fetch", SUM, "--pin=bob/week", check=False).stderr
    assert host.query(SUM, at="Bob/week")["versions"] == {"t": token}
    for pin in ("bob/day", "Bob/week"):
        host.run("fetch", SUM, f"--pin={pin}")


@pytest.mark.parametrize(("pin", "other"), [("Week", "week"), ("Bob/week", "Bob/Week")])
def test_a_pin_does_not_move_another_whose_name_differs_only_in_case(cluster, pin, other):
    host = cluster.host
    first = publish(cluster, numbers(1))
    host.run("fetch", SUM, f"--pin={pin}")
    second = publish(cluster, numbers(1, seed=1))
    refused = host.run("fetch", SUM, f"--pin={other}", check=False)
    assert host.query(SUM, at=pin)["versions"] == {"t": first}
    assert refused.returncode != 0 and f"there is a pin '{pin}'" in refused.stderr
    host.run("unpin", pin)
    host.run("fetch", SUM, f"--pin={other}")
    assert host.query(SUM, at=pin)["versions"] == {"t": second}


def test_a_pin_that_is_named_like_a_removed_tag_gets_the_latest(cluster):
    host = cluster.host
    publish(cluster, numbers(1))
    cluster.run("tag", "eod", "t")
    host.run("fetch", SUM, "--pin=other")
    cluster.run("tag", "eod", "--remove")
    token = publish(cluster, numbers(1, seed=1))
    host.run("fetch", SUM, "--pin=eod")
    assert host.query(SUM, at="eod")["versions"] == {"t": token}


def test_a_query_of_a_dropped_table_leaves_the_tag_of_the_others(cluster):
    token = publish(cluster, numbers(1))
    publish(cluster, numbers(1, seed=1), table="u")
    cluster.run("tag", "eod", "t", "u")
    cluster.host.run("fetch", f"{SUM} UNION ALL SELECT sum(a), 0 FROM u", "--at=eod", "--pin=trip")
    cluster.run("drop", "u", "--force")
    assert cluster.host.run("query", "FROM u", "--at=eod", check=False).returncode != 0
    assert knows_offline(cluster, "eod") == token
