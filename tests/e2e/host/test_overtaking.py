"""What becomes of a query that is overtaken by an answer from a newer version."""

import contextlib
import io
import itertools
import json
import os
import select
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.host_client import HostConnection
from harness.program import wait_until
from support.hosts import SUM, drip_each_fill, numbers, publish, refusal, relay_for, sum_of
from support.workers import running

COUNT = "SELECT count(*) FROM t"
OLD = "id < 500_000"
INLINED = "WITH h AS NOT MATERIALIZED (FROM t)"
UNCHANGED = [
    f"SELECT median(a) FROM t WHERE {OLD}",
    f"SELECT a FROM t WHERE {OLD} AND a % 100 = 0 ORDER BY b LIMIT 3",
    f"WITH h AS (FROM t WHERE {OLD}) SELECT sum(x.a), count(*) FROM h x JOIN h y USING (id)",
    f"SELECT sum(a) FROM (SELECT a, id FROM t) WHERE {OLD} OR id = 999_999",
]
CHANGED = [
    SUM,
    # The first version's bounds leave nothing of the second scan in these plans.
    f"SELECT sum(a), (SELECT count(*) FROM t WHERE id >= 1_000_000) FROM t WHERE {OLD}",
    f"SELECT sum(a), (SELECT count(*) FROM t) FROM t WHERE {OLD}",
    f"{INLINED} SELECT sum(a), (SELECT max(id) FROM h) FROM h WHERE {OLD}",
    f"{INLINED} SELECT sum(a), (SELECT max(id) FROM h WHERE {OLD}) FROM h",
    f"SELECT sum(n + a) FROM (SELECT id, a, count(*) OVER () n FROM t) WHERE {OLD}",
]


def overtaken(cluster, relay, sql, commit, table="t", **options):
    """The reply, and the token that an answer had while the query waited for its chunks."""
    with ThreadPoolExecutor() as pool:
        relay.calls.clear()
        relay.drip("ranges")  # A host gives a silent origin up after 10 seconds.
        slow = pool.submit(cluster.host.query, sql, **options)
        try:
            wait_until(lambda: "ranges" in relay.calls, "its fill")
            token = commit()
            assert cluster.host.query(f"SELECT count(*) FROM {table}")["versions"] == {table: token}
        finally:
            relay.resume()
        return slow.result(), token


def test_a_query_runs_again_only_if_the_new_rows_may_change_its_answer(make_cluster):
    cluster = make_cluster(follow=False)
    with relay_for(cluster) as relay:
        for number, text in enumerate(UNCHANGED + CHANGED):
            table = f"t{number}"
            sql = text.replace("FROM t", f"FROM {table}")
            publish(cluster, numbers(1, seed=number), table=table)

            def append(table=table):
                return publish(cluster, numbers(1, start=1_000_000), table=table)

            reply, token = overtaken(cluster, relay, sql, append, table)
            assert reply["versions"] == {table: token}, sql
            assert reply["rows"] == cluster.host.query(sql, at=token)["rows"], sql
            assert reply["stats"]["attempts"] == (1 if text in UNCHANGED else 2), sql


def test_a_correction_or_a_new_column_makes_a_query_of_old_rows_run_again(make_cluster):
    cluster = make_cluster(follow=False)
    corrected = numbers(1, seed=1)
    wider = numbers(1, start=1_000_000)
    publish(cluster, numbers(1), name="day.parquet")
    with relay_for(cluster) as relay:
        reply, _ = overtaken(
            cluster,
            relay,
            f"{SUM} WHERE {OLD}",
            lambda: publish(cluster, corrected, "--remove=day.parquet", name="day.parquet"),
        )
        assert reply["rows"] == sum_of(corrected)
        reply, _ = overtaken(
            cluster,
            relay,
            "FROM t WHERE id = 3",
            lambda: publish(cluster, wider.append_column("c", wider["a"])),
        )
        assert reply["columns"] == ["id", "a", "b", "c"]


def test_a_query_at_its_start_is_never_overtaken(cluster):
    old = numbers(1)
    first = publish(cluster, old)
    with relay_for(cluster) as relay:
        reply, second = overtaken(
            cluster, relay, SUM, lambda: publish(cluster, numbers(1, seed=1)), at=":start"
        )
        assert (reply["versions"], reply["rows"]) == ({"t": first}, sum_of(old))
        assert (reply["releases"], reply["stats"]["attempts"]) == ({}, 1)
        assert cluster.host.query(SUM, at=":start")["versions"] == {"t": second}
        assert cluster.host.query(SUM, at=[":start", first])["versions"] == {"t": first}
        assert (
            "give one"
            in cluster.host.run("query", SUM, "--at=:start", "--at=eod", check=False).stderr
        )


def test_a_query_that_is_always_overtaken_ends_as_stale(make_cluster):
    cluster = make_cluster(follow=False)
    publish(cluster, numbers(1))
    with ThreadPoolExecutor() as pool, relay_for(cluster) as relay:
        await_fill = drip_each_fill(relay)
        slow = pool.submit(cluster.host.query, SUM)
        for run in range(1, 5):
            await_fill(run)
            publish(cluster, numbers(1, seed=run))
            cluster.host.rows(COUNT)
            relay.resume()
        assert refusal(slow.result(60)) == ("stale", "overtaken")
    assert cluster.host.status()["queries"]["rerun"] == 3


def test_newer_answers_wait_for_a_query_that_runs_again(make_cluster):
    cluster = make_cluster(follow=False)
    parts = [numbers(1, seed=seed) for seed in range(3)]
    publish(cluster, parts[0])

    def is_held_back():
        with contextlib.closing(HostConnection(cluster.host.socket)) as link:
            running = link.call("/v1/ps", {})["running"]
        return any(each["time"]["queue"] > 0.2 and each["sql"] != SUM for each in running)

    with ThreadPoolExecutor() as pool, relay_for(cluster) as relay:
        await_fill = drip_each_fill(relay)
        began = time.monotonic()
        asked = pool.submit(cluster.host.query, SUM)
        await_fill(1)
        publish(cluster, parts[1])
        overtaking = cluster.host.query(COUNT)
        relay.resume()
        await_fill(2)
        relay.spoil.clear()
        least_hold_s = 5 if time.monotonic() - began < 4 else 1
        publish(cluster, parts[2])
        quick = pool.submit(cluster.host.query, COUNT)
        wait_until(lambda: quick.done() or is_held_back(), "a quick query")
        relay.resume()
        answers = [slow := asked.result(), overtaking, quick.result()]
    assert refusal(slow) == (None, None)
    answers.sort(key=lambda answer: answer["releases"]["t"])
    versions = [int(answer["versions"]["t"][2]) for answer in answers]
    assert versions == sorted(versions)
    assert slow["rows"] == sum_of(*parts[: int(slow["versions"]["t"][2])])
    # Either it went first, or the other had waited for as long as any answer does.
    waited_s = quick.result()["stats"]["time"]["queue"]
    assert slow["stats"]["attempts"] == 2 or waited_s > least_hold_s - 0.1


@pytest.mark.release_only
@pytest.mark.release_only
def test_answers_that_wait_give_their_workers_to_named_versions(make_cluster):
    cluster = make_cluster(follow=False, memory_limit="400M")
    parts = [numbers(1, seed=seed) for seed in range(5)]
    first = publish(cluster, parts[0])
    counted = cluster.host.rows(COUNT)

    with ThreadPoolExecutor(41) as pool, relay_for(cluster) as relay:
        await_fill = drip_each_fill(relay)
        slow = pool.submit(cluster.host.query, SUM)
        for run in range(1, 5):  # The last has the longest hold.
            await_fill(run)
            last = publish(cluster, parts[run])
            if run < 4:
                cluster.host.rows(COUNT)
                relay.resume()
        held = [pool.submit(cluster.host.query, f"{COUNT} HAVING {n} >= 0") for n in range(40)]
        wait_until(lambda: len(running(cluster.host)) > len(held), "the newer queries")
        assert cluster.host.rows(COUNT, at=[first]) == counted
        assert not any(each.done() for each in held)
        relay.spoil.clear()
        relay.resume()
        assert slow.result()["rows"] == sum_of(*parts[:4])
        for each in held:
            assert each.result()["versions"] == {"t": last}
            assert each.result()["rows"] == [[5 * counted[0][0]]]


def test_an_answer_that_has_some_rows_still_moves_on_to_the_newer_version(make_cluster):
    cluster = make_cluster(threads=1, follow=False, reuse=False)
    host = cluster.host
    readers = {
        "json": lambda body: json.loads(body)["versions"],
        "table": lambda body: {"t": next(x for x in body.decode().split() if x.startswith("t@"))},
        "arrow": lambda body: json.loads(
            pa.ipc.open_stream(body).schema.metadata[b"lacuna.versions"]
        ),
        "parquet": lambda body: json.loads(
            pq.read_schema(io.BytesIO(body)).metadata[b"lacuna.versions"]
        ),
    }
    publish(cluster, numbers(1))
    host.rows(SUM)
    # A few rows come at once, and the last takes a while.
    last = "SELECT min(hash(i)) % 2 FROM range(300_000_000) r(i)"
    sql = f"SELECT id FROM t WHERE id < 3000 UNION ALL {last}"
    seeds = itertools.count()

    def moves_on(form):
        """False if the query ended before it could be overtaken."""
        first = publish(cluster, numbers(1, start=10**6, seed=next(seeds)))
        with (
            contextlib.closing(HostConnection(host.socket)) as slow,
            contextlib.closing(HostConnection(host.socket)) as link,
        ):
            slow.request("POST", "/v1/query", json.dumps({"sql": sql, "format": form}).encode())
            wait_until(lambda: link.call("/v1/status")["tables"][0]["floor"] == first, "a release")
            running = link.call("/v1/ps", {})["running"]
            workers = [query["worker"] for query in running if query.get("worker")]
            for worker in workers:
                os.kill(worker, signal.SIGSTOP)
            second = publish(cluster, numbers(1, start=10**6, seed=next(seeds)))
            with ThreadPoolExecutor() as pool:
                # If the slow query has ended, this one may be given the worker that is stopped.
                wait([newer := pool.submit(host.query, SUM)], timeout=20)
                is_overtaken = newer.done() and not select.select([slow.sock], [], [], 0)[0]
                for worker in workers:
                    with contextlib.suppress(ProcessLookupError):  # The host may have ended it.
                        os.kill(worker, signal.SIGCONT)
            response = slow.getresponse()
            versions = json.loads(response.headers["Lacuna-Versions"])
            assert readers[form](response.read()) == versions
        assert newer.result()["versions"] == {"t": second}
        assert versions == {"t": second} or not is_overtaken
        return is_overtaken

    for form in readers:
        assert any(moves_on(form) for _ in range(5)), form
    assert host.status()["queries"]["rerun"] == 0
