"""After the origins have gone back, a name means what it meant, or is refused."""

import itertools

import pytest

from support.hosts import refusal, started
from support.publishing import write

DIVERGED = ("stale", "history_diverged")


class Table:
    """`t`, whose version 1 has the row 1 and is backed up."""

    def __init__(self, cluster, folder):
        self.cluster, self.host, self.folder = cluster, cluster.host, folder
        self.values = itertools.count(1)
        self.first = self.append()
        cluster.run("backup", folder / "vault")

    def append(self, times=1):
        for x in itertools.islice(self.values, times):
            token = self.cluster.publish("t", write(self.folder / f"{x}.parquet", x=[x]))
        return token

    def go_back(self, accept=True):
        self.cluster.origin.destroy()
        self.cluster.origin.start()
        self.cluster.run("restore", self.folder / "vault")
        if accept:
            self.cluster.run("cluster", "accept-history")


@pytest.fixture
def table(make_cluster, tmp_path):
    return Table(make_cluster(follow=False), tmp_path)


@pytest.mark.parametrize("appends", [1, 2, 5])
@pytest.mark.parametrize("named", [False, True], ids=["latest", "by token"])
def test_a_poll_from_a_lost_version_is_refused(table, appends, named):
    host = table.host
    lost = table.append()
    assert host.rows("FROM t", at=[lost] * named) == [[1], [2]]
    table.go_back()
    at = [table.append(appends)] * named
    whole = host.query("FROM t", at=at)
    polls = [f"FROM {function}_since('t', '{lost}')" for function in ("rows", "changes")]
    table.cluster.origin.stop()
    host.restart()
    assert all("refused" in host.query(poll, at=whole["versions"]["t"]) for poll in polls)
    table.cluster.origin.start()
    assert [refusal(host.query(poll, at=at)) for poll in polls] == [DIVERGED] * 2

    assert host.rows(f"FROM rows_since('t', '{table.first}')") == whole["rows"][1:]
    table.append()
    assert host.rows(f"FROM rows_since('t', '{whole['versions']['t']}')") == [[appends + 3]]


def test_a_pinned_poll_across_unread_versions_needs_no_origin(table):
    table.append(4)
    poll = f"FROM rows_since('t', '{table.first}')"
    table.host.run("fetch", poll, "--pin=trip")
    table.cluster.origin.stop()
    table.host.restart()
    assert table.host.rows(poll, at="trip") == [[2], [3], [4], [5]]


@pytest.mark.parametrize("at", [[], ["t@3"]], ids=["latest", "by number"])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_host_with_no_floor_forgets_the_names_of_a_discarded_history(table, at, restarts):
    host = table.host
    table.append()
    table.cluster.run("tag", "eod", "t")
    host.run("fetch", "FROM t", "--at=eod", "--pin=trip")
    table.go_back()
    if restarts:
        host.restart()
    table.append(2)
    assert host.rows("FROM t", at=at) == [[1], [3], [4]]
    table.cluster.origin.stop()
    assert all("refused" in host.query("FROM t", at=name) for name in ("eod", "t@2"))
    assert host.rows("FROM t", at="t@3") == [[1], [3], [4]]
    assert host.rows("FROM t", at="trip") == [[1], [2]]


def test_an_answer_at_the_start_raises_the_floor(table):
    table.append()
    assert table.host.rows("FROM t", at=":start") == [[1], [2]]
    table.go_back(accept=False)
    table.host.restart()
    for at in ([":start"], []):
        assert refusal(table.host.query("FROM t", at=at)) == ("stale", "head_behind")
    table.host.run("accept-history", "t")
    assert table.host.rows("FROM t", at=":start") == [[1]]


def test_an_update_of_a_subscription_raises_the_floor(table):
    table.append()
    with started(table.host, "subscribe", "FROM t", "--format=json", text=True) as subscriber:
        assert "t@2" in subscriber.stdout.readline()
    table.go_back(accept=False)
    assert refusal(table.host.query("FROM t")) == ("stale", "head_behind")
