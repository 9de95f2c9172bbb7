"""Promise 9 on a host: commits across tables, and versions by tag and by time."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta, timezone

import pytest

import lacuna
from harness.program import run, wait_until
from support.hosts import refusal, relay_for, sparse_files
from support.publishing import listing, write

BOTH = "SELECT (SELECT max(x) FROM trades), (SELECT max(x) FROM {})"


class Pair:
    """Two tables whose largest value is the number of commits that they have had together."""

    def __init__(self, cluster, folder):
        self.cluster, self.folder = cluster, folder
        self.commits = 0
        self.commit()

    def stage(self):
        self.commits += 1
        source = write(self.folder / f"{self.commits}.parquet", x=[self.commits])
        lists = [self.folder / f"{table}.{self.commits}" for table in ("trades", "quotes")]
        for staged in lists:
            self.cluster.run("publish", staged.stem, source, "--stage", staged)
        return lists

    def commit(self, lists=None):
        return self.cluster.run("commit", *(lists or self.stage())).stdout.split()


@pytest.fixture
def pair(cluster, tmp_path):
    return Pair(cluster, tmp_path / "files")


def after_first_reply(relay, call, act):
    """Runs `act` once the origin has answered the call, before the host hears the answer."""
    once = threading.Lock()

    def delay(reply):
        if once.acquire(blocking=False):
            act()
        return reply

    relay.spoil[call] = delay


@pytest.mark.parametrize("warm", [False, True])
@pytest.mark.parametrize(
    "quotes", ["quotes", "query_table('quotes')", "query('FROM ' || 'quotes')", "rows_since"]
)
def test_a_commit_during_the_head_check_is_seen_whole_or_not_at_all(cluster, pair, quotes, warm):
    pair.commit()
    sql = BOTH.format(quotes.replace("rows_since", "rows_since('quotes', 1)"))
    with relay_for(cluster) as relay:
        if warm:
            cluster.host.rows(sql)
        staged = pair.stage()  # The head check waits only so long.
        after_first_reply(relay, "heads", lambda: pair.commit(staged))
        assert cluster.host.rows(sql) == [[2, 2] if quotes == "quotes" else [3, 3]]


def test_a_table_that_changes_all_the_time_does_not_starve_a_late_one(cluster, pair):
    staged = [pair.stage() for _ in range(4)]  # A query waits only so long for all its checks.
    with relay_for(cluster) as relay:
        relay.hold("announced")  # A wrong guess would make it ask for both tables sooner.
        relay.spoil["heads"] = lambda reply: pair.commit(staged.pop(0)) and reply
        reply = cluster.host.query(BOTH.format("query_table('quotes')"))
        assert (reply["rows"], reply["stats"]["attempts"]) == ([[3, 3]], 2)


def test_a_snapshot_is_of_one_moment(cluster, pair):
    staged = [pair.stage() for _ in range(4)]  # The head check waits only so long.
    with relay_for(cluster) as relay:
        relay.spoil["heads"] = lambda reply: pair.commit(staged.pop(0)) and reply
        host = lacuna.connect(cluster.host.config)
        for tables in ((), ("trades", "quotes")):
            left = len(staged)
            snapshot = host.snapshot(*tables)
            assert len(staged) < left
            [row] = snapshot.sql(BOTH.format("quotes") + " AS q").to_arrow().to_pylist()
            assert len(set(row.values())) == 1


def test_a_slow_query_does_not_give_the_half_from_before_a_commit(cluster, pair):
    with relay_for(cluster) as relay, ThreadPoolExecutor() as pool:
        relay.hold("ranges")
        slow = pool.submit(cluster.host.query, "SELECT sum(x)::INT FROM quotes")
        assert relay.holding.wait(30)
        pair.commit()
        assert cluster.host.rows("SELECT count(*) FROM trades") == [[2]]
        relay.resume()
        assert (slow.result()["rows"], slow.result()["stats"]["attempts"]) == ([[3]], 2)


def test_nor_do_origins_that_have_lost_the_commit(cluster, pair, tmp_path):
    host, origin = cluster.host, cluster.origin
    host.rows("FROM quotes")
    origin.stop()
    shutil.copytree(origin.data, tmp_path / "backup")
    origin.start()
    tokens = pair.commit()
    host.rows("FROM trades")
    origin.destroy()
    shutil.move(tmp_path / "backup", origin.data)
    origin.start()
    host.kill()
    host.start()
    reply = host.query("FROM quotes")
    assert refusal(reply) == ("stale", "head_behind")
    assert reply["last_confirmed"]["quotes"]["token"] in tokens
    cluster.publish("quotes", write(tmp_path / "fork.parquet", x=[9]))
    assert refusal(host.query("FROM quotes")) == ("stale", "history_diverged")
    host.run("accept-history", "quotes")
    assert host.rows("SELECT max(x) FROM quotes") == [[9]]


def test_a_host_learns_nothing_of_a_table_that_it_may_not_read(cluster, pair):
    host = cluster.host
    cluster.run("tag", "eod", "trades", "quotes")
    flags = ["--authority", cluster.directory / "authority", "--out", host.config.parent]
    run("cert", "issue", host.name, "--role=host", "--read=trades", *flags)
    heard = []
    with relay_for(cluster) as relay:
        for call in ("heads", "history", "tables"):
            relay.spoil[call] = lambda reply: heard.append(reply.body) or reply
        assert host.rows("FROM trades") == host.rows("FROM trades", at="eod") == [[1]]
        assert host.rows("SHOW TABLES", at="eod") == [["trades"]]
        host.run("log", "trades")
    stored = [path.read_bytes() for path in host.data.rglob("*") if path.is_file()]
    assert heard and not any(b"quotes" in each for each in heard + stored)


def test_a_tag_names_one_table_or_all(cluster, pair, tmp_path):
    host, both = cluster.host, BOTH.format("quotes")
    cluster.run("tag", "eod-1", "trades", "quotes")
    pair.commit()
    assert host.rows(both, at="eod-1") == host.rows(both, at="@EOD-1") == [[1, 1]]
    assert host.rows(both, at="quotes@eod-1") == [[2, 1]]
    assert host.rows(both, at=["eod-1", "quotes@2"]) == [[1, 2]]
    assert host.rows("FROM trades EXCEPT FROM trades AT (VERSION => 'eod-1')") == [[2]]
    assert host.rows("FROM rows_since('trades', 'eod-1')") == [[2]]
    assert listing(cluster, "files", "trades", "--at=eod-1")["token"].startswith("trades@1-")
    assert "eod-1" in host.run("log", "trades").stdout

    cluster.publish("other", write(tmp_path / "other.parquet", x=[1]))
    assert list(lacuna.connect(host.config).snapshot(at="eod-1").versions) == ["quotes", "trades"]
    mistakes = {"eod-1": "names no version of 'other'", "eod": "eod", "3": "not a version"}
    for at, complaint in (*mistakes.items(), ("othr@eod-1", "othr")):
        done = host.run("query", "FROM other", f"--at={at}", check=False)
        assert done.returncode == 1 and complaint in done.stderr

    cluster.origin.kill()
    assert host.rows(both, at="eod-1") == [[1, 1]]


def test_a_time_names_what_was_the_latest_then(cluster, pair):
    host, both = cluster.host, BOTH.format("quotes")
    pair.commit()
    pair.commit()
    second = datetime.fromtimestamp(listing(cluster, "log", "trades")[1]["time_ms"] / 1000, UTC)
    before = second - timedelta(milliseconds=1)
    assert host.rows(both, at=second.isoformat()) == [[2, 2]]
    assert host.rows(both, at=before.astimezone(timezone(timedelta(hours=-5))).isoformat()) == [
        [1, 1]
    ]
    assert host.rows(both, at=f"trades@{before.isoformat()}") == [[1, 3]]
    in_tokyo = (second + timedelta(hours=9)).replace(tzinfo=None)
    sql = f"SELECT max(x) FROM trades AT (TIMESTAMP => '{in_tokyo}')"
    assert host.rows(sql, "--time-zone=Asia/Tokyo") == [[2]]
    assert (
        lacuna.connect(host.config).sql(both, at=before).versions["quotes"].startswith("quotes@1")
    )

    assert refusal(host.query(both, at="2999-01-01T00:00:00Z")) == ("stale", "time_not_settled")
    for at, complaint in (("2001-01-01T00:00Z", "2001"), ("2027-01-05T17:00:00", "its zone")):
        done = host.run("query", both, f"--at={at}", check=False)
        assert done.returncode == 1 and complaint in done.stderr
    cluster.run("expire", "trades", "--older-than=0", "--keep-last=1")
    assert refusal(host.query(both, at=before.isoformat())) == ("stale", "version_expired")


@pytest.mark.parametrize("again", [False, True], ids=["gone", "created again"])
def test_a_dropped_table_is_freed_and_its_name_can_be_used_again(cluster, pair, tmp_path, again):
    host = cluster.host
    host.rows(BOTH.format("quotes").replace("max", "sum"))
    [old] = [path for path in sparse_files(host) if path.name.startswith("trades.")]
    cluster.run("drop", "trades", "--grace=0")
    done = host.run("query", "FROM trades", check=False)
    assert done.returncode == 1 and "dropped" in done.stderr and "accept" not in done.stderr
    if again:
        cluster.publish("trades", write(tmp_path / "new.parquet", y=["new"]))
        assert host.rows("FROM trades") == [["new"]]
    host.restart()
    wait_until(lambda: not old.exists(), "the host to free the table", 90)
    assert host.rows("SELECT sum(x)::INT FROM quotes", "--fetch-limit=0") == [[1]]
    if again:
        assert host.rows("FROM trades", "--fetch-limit=0") == [["new"]]
