"""Hosts fetch and store only the columns of a footer that they read."""

import contextlib
import json
import sqlite3
from datetime import datetime, timedelta
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.program import wait_until
from harness.relay import Reply
from harness.tier import OriginConnection, tls_context
from support.hosts import GROUP_ROWS, SUM, publish, relay_for, sparse_files, started
from support.kept.faults import cluster_of, unpack
from support.kept.wide import GROUPS, write_wide
from support.traffic import QUICK_QUERIES, reading_only_chunks, rounds_until_quick

ROWS = 64


def hour(number):
    """120 columns. Each row is a row group."""
    random = np.random.default_rng(number)
    start = datetime(2027, 1, 4) + timedelta(hours=number)
    columns = {f"c{i}": random.integers(0, 1 << 40, ROWS) for i in range(119)}
    return pa.table({**columns, "ts": [start + timedelta(seconds=s) for s in range(ROWS)]})


def append(cluster, number, *flags):
    path = cluster.directory.parent / f"{number}.parquet"
    pq.write_table(hour(number), path, row_group_size=1)
    return cluster.publish("t", path, *flags)


def check(host, hours, *columns, **options):
    sums = ", ".join(f"sum(c{i})" for i in columns)
    reply = host.query(f"SELECT {sums} FROM t WHERE ts >= '2027-01-04 {hours[0]:02}:00'", **options)
    truth = [sum(int(hour(n)[f"c{i}"].to_numpy().sum()) for n in hours) for i in columns]
    assert reply.get("rows") == [truth], reply
    return reply


def metadata(host):
    status = host.status()
    return status["metadata_bytes_fetched"], status["footer_bytes"]


def test_four_of_120_columns_cost_a_fifteenth_and_whole_footers_still_serve(make_cluster):
    cluster = make_cluster(hosts=3, follow=False, peers=False)
    tokens = [append(cluster, number) for number in range(3)]
    with relay_for(cluster) as relay:
        relay.by_column = relay.previews = False
        check(cluster.host, [0, 1, 2], 1, 7, 50, 118)
        whole = metadata(cluster.host)
        check(cluster.host, [0, 1, 2], 8)
        assert metadata(cluster.host)[0] < whole[0] + 1000

    # The origin takes the footers apart for the first who asks. Under a sanitizer that can be so
    # slow that the host asks again, and counts both replies.
    check(cluster.hosts[2], [0, 1, 2], 2)
    host = cluster.hosts[1]
    check(host, [0, 1, 2], 1, 7, 50, 118)
    fetched, stored = metadata(host)
    assert fetched * 15 < whole[0] and stored * 15 < whole[1]
    # Only the new column's parts come, and they outlast a crash.
    check(host, [0, 1, 2], 7, 50, 99)
    assert metadata(host)[0] - fetched < fetched / 2
    cluster.origin.kill()
    host.kill()
    host.start()
    check(host, [0, 1, 2], 1, 7, 50, 99, 118, at=tokens[-1])
    assert host.query("SELECT sum(c3) FROM t", at=tokens[-1])["refused"] == "missing"
    assert json.loads(host.run("verify", "--json").stdout)["damaged_files"] == 0


def await_previews(cluster, since):
    def preview_bytes(origin, columns):
        wanted = {"table": "t", "preview_since": since, "preview_columns": columns}
        link = OriginConnection(origin, tls_context(cluster.host.config))
        _, body = link.call("POST", "/v1/heads", json.dumps({"tables": [wanted]}).encode())
        return len(body.partition(b"\0")[2])

    def has_columns(origin):
        # The larger is asked for first, so the footer was apart by then.
        return preview_bytes(origin, ["c1", "c2"]) > preview_bytes(origin, ["c1"])

    for origin in cluster.origins:
        wait_until(partial(has_columns, origin), "a preview")


@pytest.mark.parametrize("quick", QUICK_QUERIES)
def test_a_head_check_brings_the_columns_that_the_query_names(make_cluster, quick):
    cluster = make_cluster(origins=4, follow=False)

    def one_round(number):
        append(cluster, number)
        await_previews(cluster, number)
        ask = partial(check, cluster.host, [number], number, 100)
        return reading_only_chunks(cluster, ask, spare_bytes=1000)

    rounds_until_quick(one_round, quick)


def test_so_does_the_question_that_follows_a_late_head_check(make_cluster):
    cluster = make_cluster(follow=False)
    append(cluster, 0)
    await_previews(cluster, 0)
    with relay_for(cluster) as relay:
        relay.hold("heads")
        with started(cluster.host, "query", "SELECT sum(c1) FROM t"):
            wait_until(lambda: "ranges" in relay.calls, "its fill")
        assert "announced" in relay.calls and "metadata" not in relay.calls


def test_a_damaged_proof_is_never_used(make_cluster):
    cluster = make_cluster(follow=False)
    append(cluster, 0)
    with relay_for(cluster) as relay:
        relay.previews = False
        check(cluster.host, [0], 1)
        replies = []
        relay.spoil["metadata"] = lambda reply: replies.append(reply) or reply
        check(cluster.host, [0], 2)
        # A true proof, of another column.
        relay.spoil["metadata"] = lambda reply: Reply(reply.status, replies[0].body)
        assert cluster.host.query("SELECT sum(c3) FROM t")["refused"] == "missing"
        del relay.spoil["metadata"]
        check(cluster.host, [0], 3)


def test_a_compaction_and_a_rename_cost_no_chunk_and_no_whole_footer(make_cluster):
    cluster = make_cluster(follow=False)
    for number in range(2):
        append(cluster, number)
    host = cluster.host
    total = check(host, [0, 1], 5)["rows"]
    held = host.status()["held_chunks"]
    cluster.run("compact", "t", "--max-row-groups=128")
    assert check(host, [0, 1], 5)["stats"]["bytes_fetched"] == 0
    cluster.publish("t", "--rename-column=c5=price")
    reply = host.query("SELECT sum(price) FROM t")
    assert (reply["rows"], reply["stats"]["bytes_fetched"]) == (total, 0)
    host.run("evict", "t", "--superseded")
    assert len(sparse_files(host)) == 1 and host.status()["held_chunks"] == held
    assert metadata(host)[0] < 150_000


@pytest.mark.parametrize("flag", ["--spread", "--no-spread"])
def test_a_follower_fetches_only_the_columns_that_it_follows(cluster, flag):
    host = cluster.host
    for number in range(3):
        append(cluster, number, flag)
        check(host, [number], 1, 2)
    held = host.status()["held_chunks"]
    append(cluster, 3, flag)
    wait_until(lambda: host.status()["held_chunks"] >= held + 3 * ROWS, "the hour to be followed")
    assert check(host, [3], 1, 2)["stats"]["bytes_fetched"] == 0
    assert metadata(host)[1] < 150_000


def test_index_converts_what_an_earlier_release_sealed_and_no_chunk_moves(tmp_path):
    lake = unpack("c472ea5-wide", tmp_path) / "lake"
    with cluster_of(tmp_path) as cluster:
        host = cluster.host
        sql, rows = "SELECT sum(c1), sum(c2) FROM t", [[GROUPS * 302, GROUPS * 304]]
        reply = host.query(sql)
        whole = metadata(host)[1]
        assert reply["rows"] == rows
        done = json.loads(cluster.run("index", "t", "--json").stdout)
        assert done["indexed"] == 2 and done["token"] != reply["versions"]["t"]
        again = host.query(sql)
        assert (again["rows"], again["stats"]["bytes_fetched"]) == (rows, 0)
        assert host.rows("SELECT count(*) FROM rows_since('t', 1)") == [[0]]
        # Neither makes a version.
        assert cluster.run("index", "t").stdout.strip() == done["token"]
        assert cluster.publish("t", lake / "100.parquet") == done["token"]

        host.run("evict", "--all")
        host.restart()
        assert host.rows(sql) == rows and metadata(host)[1] * 10 < whole
        cluster.publish("t", write_wide(lake / "300.parquet", 300))
        cluster.run("rollback", "t", 1)
        assert host.rows("SELECT sum(c3) FROM t") == [[GROUPS * 306]]


def test_a_damaged_excerpt_costs_no_chunk(make_cluster):
    cluster = make_cluster(reuse=False, follow=False)
    host, random = cluster.host, np.random.default_rng(0)
    names = ["a", *(f"c{number}" for number in range(60))]
    publish(cluster, pa.table({name: random.integers(0, 9, 40 * GROUP_ROWS) for name in names}))
    host.rows(SUM)
    host.stop()
    with contextlib.closing(sqlite3.connect(host.data / "presence.db")) as database, database:
        database.execute("UPDATE maps SET map = zeroblob(length(map)) WHERE key < 0")
    host.start()
    assert host.query(SUM)["stats"]["bytes_fetched"] == 0


def test_a_damaged_excerpt_costs_no_chunk_of_another_column_or_of_a_pin(make_cluster):
    cluster = make_cluster(reuse=False, follow=False)
    host = cluster.host
    append(cluster, 0)
    token = append(cluster, 1)
    check(host, [0, 1], 3, 4)
    host.run("fetch", "SELECT c5 FROM t WHERE ts >= '2027-01-04 01:00'", "--pin=late")
    host.stop()
    with contextlib.closing(sqlite3.connect(host.data / "presence.db")) as database, database:
        database.execute("UPDATE maps SET map = zeroblob(length(map)) WHERE key < 0")
    host.start()
    check(host, [0, 1], 3)
    assert host.chunk_bytes_fetched() == 0
    cluster.origin.stop()
    host.kill()
    host.start()
    check(host, [0, 1], 4, at=token)
    check(host, [1], 5, at="late")
