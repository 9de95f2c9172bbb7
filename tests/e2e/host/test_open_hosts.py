"""What hosts still get wrong. journal/bugs/hosts/host-limits-left-open.md says why."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor, wait
from datetime import UTC, datetime

import pytest

from harness import memory
from harness.program import wait_until
from support.hosts import (
    CHUNK_BYTES,
    GROUP_ROWS,
    SUM,
    drip_each_fill,
    numbers,
    publish,
    relay_for,
    sum_of,
)
from support.publishing import write
from support.workers import LIMIT_BYTES, call, running, start, worker_of

# A host asks only briefly whether a version has expired, so it can miss that.
TRIES = 5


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


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a proven filter's column is given up at the fetch limit",
)
def test_an_answer_at_the_fetch_limit_leaves_what_a_narrower_query_needs(make_cluster):
    cluster = make_cluster(follow=False)
    token = publish(cluster, numbers(100))
    cluster.host.rows(f"{SUM} WHERE id >= 0", f"--fetch-limit={110 * CHUNK_BYTES}")
    wait_until(lambda: cluster.host.status()["chunks_to_fetch_later"] == 0, "the later fill")
    cluster.origin.stop()
    assert "rows" in cluster.host.query(f"{SUM} WHERE id >= {GROUP_ROWS // 2}", at=token)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a merged file has no count for each part"
)
def test_rows_since_gives_the_file_that_a_rollback_past_a_merge_restored(shared_cluster, tmp_path):
    for x in (1, 2, 3):
        shared_cluster.publish("polled", write(tmp_path / f"{x}.parquet", x=[x, x + 10]))
    shared_cluster.run("compact", "polled")
    shared_cluster.publish("polled", "--delete-where=x = 13")
    shared_cluster.run("rollback", "polled", 3)
    sql = "FROM rows_since('polled', 5)"
    done = shared_cluster.host.run("query", sql, "--format=csv", check=False)
    assert done.stdout.split() == ["x", "3", "13"], done.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a name's last drop has a date")
def test_a_view_is_read_at_a_time_between_two_tables_of_its_name(cluster):
    host = cluster.host
    publish(cluster, numbers(1), table="other")
    publish(cluster, numbers(1))
    cluster.run("drop", "t", "--grace=0")
    time.sleep(0.01)
    between = datetime.now(UTC).isoformat(timespec="milliseconds")
    publish(cluster, numbers(1, seed=1))
    cluster.run("drop", "t", "--grace=0")
    assert "reason" not in call(
        host, "define", {"name": "a.sql", "sql": "CREATE VIEW t AS FROM other"}
    )
    assert call(host, "query", {"sql": SUM, "at": [between]}).get("rows") == sum_of(numbers(1))


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its spill has no other room")
def test_an_offline_query_of_a_pin_evicts_nothing(make_cluster):
    cluster = make_cluster(memory_limit="400M", threads=2, reuse=False, disk_budget="150M")
    host = cluster.host
    publish(cluster, numbers(180))
    publish(cluster, numbers(530, seed=1), table="u")
    host.run("fetch", "SELECT a FROM t", "--pin=kept")
    host.run("fetch", "FROM u")
    cluster.origin.stop()
    held = host.status()["held_chunks"]
    sort = "SELECT hash(a), k FROM t, range(5) r(k) ORDER BY ALL OFFSET 1"
    host.run("query", f"SELECT count(*) FROM ({sort})", "--at=kept")
    assert host.status()["held_chunks"] == held


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="newer answers wait only so long")
def test_a_slow_query_of_a_busy_table_is_answered(make_cluster):
    cluster = make_cluster(follow=False)
    publish(cluster, numbers(1))
    with ThreadPoolExecutor() as pool, relay_for(cluster) as relay:
        await_fill = drip_each_fill(relay)
        slow = pool.submit(cluster.host.query, SUM)
        for run in range(1, 5):
            await_fill(run)
            publish(cluster, numbers(1, seed=run))
            cluster.host.rows("SELECT count(*) FROM t")
            if run == 4:
                relay.spoil.clear()
            relay.resume()
        assert slow.result(60).get("reason") != "overtaken"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an expiry changes what it reads")
def test_pinned_changes_across_a_resort_outlast_their_versions(make_cluster, tmp_path):
    cluster = make_cluster(follow=False, reuse=False)

    def add(n):
        ids = range(n * 1000, (n + 1) * 1000)
        path = write(tmp_path / f"{n}.parquet", k=ids, v=[k * 7919 % 1013 for k in ids])
        return cluster.publish("t", path)

    since = add(0)
    add(1)
    cluster.run("compact", "t", "--sort-by=v")
    sql = f"SELECT _change, count(*), sum(v) FROM changes_since('t', '{since}') GROUP BY 1"
    cluster.host.run("fetch", sql, "--pin=kept")
    pinned = cluster.host.rows(sql, "--fetch-limit=0", at="kept")
    add(2)
    cluster.run("expire", "t", "--older-than=0", "--keep-last=1")
    for _ in range(TRIES):  # Without the limit, even a fill that is refused may bring the chunks.
        assert cluster.host.query(sql, "--fetch-limit=0", at="kept").get("rows") == pinned


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a fill does not name its version")
def test_the_latest_is_fetched_beside_a_pin_of_an_expired_version(make_cluster):
    cluster = make_cluster(follow=False, reuse=False)
    publish(cluster, numbers(4))
    cluster.host.run("fetch", "FROM t", "--pin=kept")
    publish(cluster, numbers(40, seed=1))
    cluster.run("expire", "t", "--older-than=0", "--keep-last=1")
    sql = (
        "SELECT (SELECT count(DISTINCT a) FROM t) > count(DISTINCT a) FROM t AT (VERSION => 'kept')"
    )
    with ThreadPoolExecutor() as pool, relay_for(cluster) as relay:
        for _ in range(TRIES):
            cluster.host.run("evict", "--all")
            relay.drip("ranges")  # Or the chunks may come before their fill is refused.
            query = pool.submit(cluster.host.query, sql)
            wait([query], 10)
            relay.resume()
            assert query.result().get("rows") == [[True]]


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each group's text stays in memory")
def test_the_greatest_long_text_of_many_groups_spills(make_cluster):
    host = make_cluster(memory_limit="400M", threads=1, disk_budget="2G").host
    groups = "SELECT max(repeat('a', 1000) || range) AS ref FROM range(500_000) GROUP BY range // 1"
    assert host.query(f"SELECT count(DISTINCT length(ref)) FROM ({groups})").get("rows") == [[6]]


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it makes a list for each row")
def test_a_window_of_few_distinct_texts_takes_little_memory(make_cluster):
    host = make_cluster(memory_limit="300M", threads=1).host
    venues = "string_agg(DISTINCT 'v' || range % 5, ',') OVER (PARTITION BY range % 3001)"
    sql = f"SELECT max(venues) FROM (SELECT {venues} AS venues FROM range(5_000_000))"
    assert host.query(sql).get("rows") == [["v0,v1,v2,v3,v4"]]
