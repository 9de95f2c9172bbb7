"""What a host shows of its tables through its socket, with origins and without."""

import json
from datetime import UTC, datetime

import pyarrow as pa
import pytest

import lacuna
from harness.config import write_config
from harness.host_client import HostConnection
from harness.program import run
from support.hosts import SUM, numbers, publish, refusal, sum_of
from support.publishing import listing
from support.sql import publish_rows

LISTINGS = [
    ["tables"],
    ["log", "t"],
    ["log", "T", "-n1"],
    ["schema", "t", "--at=1"],
    ["files", "t"],
    ["files", "t", "--at=t@2", "--prefix=b"],
    ["files", "t", "--where=id < 5"],
]


@pytest.fixture
def analyst(cluster, tmp_path):
    """Runs commands with a config that has only the host's socket."""
    write_config(tmp_path / "analyst.toml", {"socket": cluster.host.socket})
    return lambda *line, **options: run(*line, config=tmp_path / "analyst.toml", **options)


def test_listings_need_no_certificate(cluster, analyst):
    publish(cluster, numbers(1), name="a.parquet")
    publish(cluster, numbers(1, start=10**6), name="b.parquet")
    for line in LISTINGS:
        ours, theirs = analyst(*line), cluster.run(*line)
        assert (ours.stdout, ours.stderr) == (theirs.stdout, theirs.stderr) and ours.stdout
    host = lacuna.connect(cluster.host.config)
    assert host.tables() == listing(cluster, "tables")
    assert host.log("t", limit=None) == listing(cluster, "log", "t")
    assert host.schema("t")["columns"] == listing(cluster, "schema", "t")["columns"]
    assert [file["name"] for file in host.files("t", at="t@1")["files"]] == ["a.parquet"]
    for command in ("log", "schema", "files"):
        done = analyst(command, "tt", check=False)
        assert done.returncode == 1 and "no table 'tt'" in done.stderr

    cluster.host.stop()
    assert cluster.host.run("log", "t").stdout == cluster.run("log", "t").stdout
    assert "start `lacuna host`" in analyst("tables", check=False).stderr


def test_offline_listings_show_what_the_host_knows_and_its_age(cluster, analyst):
    tokens = []
    for start in range(3):
        tokens.append(publish(cluster, numbers(1, start=start)))
        if start != 1:
            cluster.host.rows(SUM)
    publish(cluster, numbers(1, start=9))
    publish(cluster, numbers(1), table="unread")
    cluster.origin.kill()
    cluster.host.restart()

    [table] = json.loads(analyst("tables", "--json").stdout)
    assert table["token"] == tokens[2] and 0 < table["confirmed_age_seconds"] < 600
    assert " ago" in analyst("tables").stdout
    log = json.loads(analyst("log", "t", "--json").stdout)
    assert [version["token"] for version in log] == [tokens[2], tokens[0]]
    for command, shown in (("log", tokens[0]), ("schema", "BIGINT"), ("files", ".parquet")):
        done = cluster.host.run(command, "t")
        assert shown in done.stdout and "only what the host knows; last confirmed" in done.stderr
    assert analyst("log", "unread", check=False).returncode == 4


def test_a_pin_answers_offline_after_a_resort_and_later_queries(cluster):
    host, data = cluster.host, numbers(4)
    pinned = publish(cluster, data)
    host.run("fetch", SUM, "--pin=Week 1")
    latest = publish(cluster, data.sort_by("b"), "--replace-all")
    host.rows("SELECT sum(b) FROM t")
    cluster.run("expire", "t", "--older-than=0", "--keep-last=1")
    host.run("evict", "--all")
    cluster.origin.kill()
    host.restart()

    assert host.status()["pins"][0]["versions"] == [pinned] and pinned in host.run("status").stdout
    reply = host.query(SUM)
    assert refusal(reply) == ("stale", "latest_unconfirmed") and "--at Week 1" in reply["message"]
    offer = reply["last_confirmed"]["t"]
    assert (offer["token"], offer["pins"]) == (latest, {"Week 1": pinned})
    reply = host.query(SUM, at="Week 1")
    assert (reply["rows"], reply["versions"]) == (sum_of(data), {"t": pinned})
    assert host.rows("SHOW TABLES", at="Week 1") == [["t"]]
    assert "has no version of 'u'" in host.run("query", "FROM u", "--at=Week 1", check=False).stderr
    with pytest.raises(lacuna.Stale) as stale:
        lacuna.connect(host.config).sql(SUM)
    assert stale.value.last_confirmed["t"].pins == {"Week 1": pinned}


@pytest.mark.parametrize("sql", ["SELECT max(x) FROM t WHERE {}", "SELECT x FROM t WHERE {} ORDER BY x DESC LIMIT 1"])  # fmt: skip
def test_a_pinned_maximum_with_a_proven_filter_answers_offline(cluster, tmp_path, sql):
    ids = range(40_000)
    rows = pa.table(
        {"id": ids, "odd": [n % 2 for n in ids], "x": [n % 2500 * 100 + n // 2500 for n in ids]}
    )
    publish_rows(cluster, tmp_path, "t", rows, row_group_size=2500)
    sql = sql.format("odd = 0 AND id >= 5000")
    cluster.host.run("fetch", sql, "--pin", "trip")
    cluster.origin.stop()
    assert cluster.host.query(sql, at="trip").get("rows") == [[249_815]]


def test_a_pin_that_was_added_to_keeps_its_older_version_under_its_token(cluster):
    host, data, later = cluster.host, numbers(2), numbers(2, seed=1)
    of_b = "SELECT sum(b), count(*) FROM t"
    first = publish(cluster, data)
    host.run("fetch", SUM, "--pin=week")
    second = publish(cluster, later, "--replace-all")
    host.run("fetch", of_b, "--pin=week")
    assert host.status()["pins"][0]["versions"] == [second, first]
    cluster.origin.kill()
    assert host.rows(of_b, at="week") == sum_of(later, column="b")
    assert f"--at {first}" in host.query(SUM, at="t@week")["message"]
    assert host.rows(SUM, at=first) == sum_of(data)
    assert host.query("SELECT sum(id) FROM t", at="week")["refused"] == "missing"


@pytest.mark.release_only
def test_a_query_that_runs_out_of_memory_does_not_go_back_to_a_pins_older_version(make_cluster):
    cluster = make_cluster(threads=2, memory_limit="400M")
    sql = "SELECT len(list(repeat(a::TEXT, 1000))) FROM t"
    for data in (numbers(1).slice(0, 10), numbers(20)):
        publish(cluster, data)
        cluster.host.run("fetch", sql, "--pin=week")
    assert refusal(cluster.host.query(sql, at="week")) == ("missing", "out_of_memory")


@pytest.mark.parametrize("flags", [[], ["--replace-all"]], ids=["append", "re-sort"])
def test_the_picture_shows_what_is_held_of_whichever_version(cluster, flags):
    host = cluster.host
    publish(cluster, numbers(4))
    host.rows(SUM)
    title = next(line for line in host.run("status").stdout.splitlines() if "row groups x" in line)
    publish(cluster, numbers(1, seed=1), *flags)
    host.rows("SELECT count(*) FROM t")
    assert "320 KB held" in title and title in host.run("status").stdout
    assert "320 KB of other versions" in host.run("status", "t@2").stdout


def test_the_pages_call_gives_nothing_but_pages(cluster):
    root = publish(cluster, numbers(1)).split("-")[1]
    link = HostConnection(cluster.host.socket)
    for ids in ([root], ["0" * 64], ["junk"], [root] * 2000):
        assert "reason" in link.call("/v1/pages", {"table": "t", "ids": ids})
    assert cluster.host.rows("SELECT count(*) FROM t") == [[10_000]]


def test_a_tag_or_a_time_that_was_read_answers_offline_until_a_restart(cluster):
    host, data = cluster.host, numbers(1)
    publish(cluster, data)
    cluster.run("tag", "eod", "t")
    moment = datetime.now(UTC).isoformat(timespec="milliseconds")
    publish(cluster, numbers(1, seed=1))
    for name in ("eod", moment):
        assert host.rows(SUM, at=name) == sum_of(data)
    cluster.origin.kill()
    for name in ("eod", "EOD", moment):
        assert host.rows(SUM, at=name) == sum_of(data)
    host.restart()
    assert "refused" in host.query(SUM, at="eod")
    assert host.rows(SUM, at="t@1") == sum_of(data)
