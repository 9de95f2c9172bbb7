"""What comes with a head check, and what a query does while its check is out."""

import json
from functools import partial

import pyarrow as pa
import pytest

from harness.program import wait_until
from harness.relay import Reply
from harness.tier import OriginConnection, tls_context, wait_settled
from support.hosts import CHUNK_BYTES, SUM, numbers, publish, refusal, relay_for, sum_of
from support.sql import publish_rows
from support.tiers import wait_for_head
from support.traffic import QUICK_QUERIES, reading_only_chunks, rounds_until_quick

ENDLESS = "SELECT sum(hash(a, range)) FROM t, range(1000000000000)"


def preview(cluster, origin, since, table="t"):
    link = OriginConnection(origin, tls_context(cluster.host.config))
    wanted = {"tables": [{"table": table, "preview_since": since}]}
    _, body = link.call("POST", "/v1/heads", json.dumps(wanted).encode())
    reply, _, items = body.partition(b"\0")
    assert json.loads(reply)["tables"][0]["table"] == table
    return items


def await_previews(cluster, since, table="t"):
    for origin in cluster.origins:
        wait_until(lambda origin=origin: preview(cluster, origin, since, table), "a preview")


@pytest.mark.parametrize("origins", [1, 5])
@pytest.mark.parametrize("quick", QUICK_QUERIES)
def test_a_join_after_appends_asks_for_nothing_but_heads_and_chunks(make_cluster, origins, quick):
    cluster = make_cluster(origins=origins, follow=False)
    join = "SELECT sum(t.a), count(*) FROM t JOIN u USING (id) WHERE id >= {}"

    def one_round(version):
        rows = numbers(1, start=version * 10_000)
        for table in "tu":
            publish(cluster, rows, table=table)
            await_previews(cluster, version, table)
        ask = partial(cluster.host.query, join.format(version * 10_000))
        reply = reading_only_chunks(cluster, ask, spare_bytes=50)
        assert reply["rows"] == sum_of(rows)
        return reply | {"sql": ask.args[0]}

    reply = rounds_until_quick(one_round, quick)

    # What came in a preview is as durable as what was fetched.
    for origin in cluster.origins:
        origin.kill()
    cluster.host.kill()
    cluster.host.start()
    assert cluster.host.rows(reply["sql"], at=reply["versions"].values()) == reply["rows"]


def test_a_preview_has_only_what_is_new_and_is_bounded(cluster, tmp_path):
    publish(cluster, numbers(1))
    publish(cluster, numbers(1, start=10_000))
    publish(cluster, numbers(1, start=20_000))
    await_previews(cluster, 2)
    sizes = [len(preview(cluster, cluster.origin, since)) for since in (1, 2, 3, None)]
    assert sizes[0] > sizes[1] > sizes[2] == sizes[3] == 0

    wide = pa.table({f"c{column}": range(column, column + 400) for column in range(40)})
    publish_rows(cluster, tmp_path, "wide", wide, row_group_size=1)
    await_previews(cluster, 0, "wide")
    assert len(preview(cluster, cluster.origin, 0, "wide")) < 20_000
    assert cluster.host.rows("SELECT sum(c0) FROM wide") == [[79800]]


def test_a_damaged_preview_changes_no_answer(make_cluster):
    cluster = make_cluster(follow=False)
    parts, spoiled = [], []

    def spoil(reply):
        heads, mark, items = reply.body.partition(b"\0")
        items = bytearray(items)
        if items:
            items[(len(items) - 1) * (len(parts) - 1) // 7] ^= 1
            spoiled.append(len(parts))
        return Reply(reply.status, heads + mark + items)

    with relay_for(cluster) as relay:
        relay.spoil["heads"] = spoil
        for version in range(8):
            parts.append(numbers(1, start=version * 10_000))
            publish(cluster, parts[-1])
            await_previews(cluster, version)
            assert cluster.host.rows(SUM) == sum_of(*parts)
    assert spoiled and "No damage" in cluster.host.run("verify").stdout


def test_a_previewed_footer_that_no_query_needs_is_not_stored(make_cluster):
    cluster = make_cluster(follow=False)
    first = numbers(1)
    publish(cluster, first)
    assert cluster.host.rows(SUM) == sum_of(first)
    stored = cluster.host.status()["footer_bytes"]
    publish(cluster, numbers(1, start=10_000))
    await_previews(cluster, 1)
    assert cluster.host.rows(SUM + " WHERE id < 10000 AND a > 0") == sum_of(first)
    assert cluster.host.status()["footer_bytes"] == stored


def test_nothing_of_a_wrong_guess_shows(make_cluster, make_proxy, tmp_path):
    cluster = make_cluster(follow=False)
    host = cluster.host
    host.restart(origins=[make_proxy(cluster.origin.address, 0.1).address])
    first, second = numbers(), numbers(seed=1)
    publish(cluster, first)
    assert host.rows(SUM) == sum_of(first)

    token = publish(cluster, second, "--replace-all")
    reply = host.query(SUM)
    assert (reply["rows"], reply["versions"]) == (sum_of(second), {"t": token})
    assert (reply["stats"]["attempts"], len(reply["stats"]["fills"])) == (1, 1)

    # The guessed version would give an error, and then would never end.
    publish(cluster, first, "--replace-all")
    failing = f"SELECT count(CASE WHEN a = {second['a'][0]} THEN error('old') END) FROM t"
    assert host.rows(failing) == [[0]]
    publish(cluster, first.slice(0, 0), "--replace-all")
    assert host.rows(ENDLESS) == [[None]]


def test_nothing_is_fetched_for_a_version_that_is_only_assumed(make_cluster, make_proxy):
    cluster = make_cluster(follow=False)
    host = cluster.host
    host.restart(origins=[make_proxy(cluster.origin.address, 0.1).address])
    publish(cluster, numbers())
    host.rows("SELECT sum(b) FROM t")
    fetched = host.chunk_bytes_fetched()
    second = numbers(1, seed=1)
    publish(cluster, second, "--replace-all")
    assert host.rows(SUM) == sum_of(second)
    assert host.chunk_bytes_fetched() - fetched < 2 * CHUNK_BYTES


def test_a_query_that_runs_on_a_guess_is_refused_when_no_origin_vouches(cluster):
    publish(cluster, numbers())
    cluster.host.rows(SUM)
    cluster.origin.pause()
    assert refusal(cluster.host.query(ENDLESS)) == ("stale", "latest_unconfirmed")
    cluster.origin.resume()


def test_a_host_fetches_while_the_catalog_pauses_but_answers_nothing(make_cluster):
    cluster = make_cluster(origins=3, follow=False)
    host = cluster.host
    first, second = numbers(), numbers(start=80_000)
    old = publish(cluster, first)
    assert host.rows(SUM) == sum_of(first)
    new = publish(cluster, second)
    wait_settled(cluster)
    await_previews(cluster, 1)
    fetched = host.chunk_bytes_fetched()

    for member in cluster.catalogs:
        member.pause()
    reply = host.query(SUM)
    assert refusal(reply) == ("stale", "latest_unconfirmed")
    assert reply["last_confirmed"]["t"]["token"] == old
    assert host.status()["tables"][0]["floor"] == old
    assert host.chunk_bytes_fetched() - fetched >= 8 * CHUNK_BYTES

    for member in cluster.catalogs:
        member.resume()
    wait_for_head(cluster, new)
    reply = host.query(SUM)
    assert (reply["rows"], reply["stats"]["bytes_fetched"]) == (sum_of(first, second), 0)
