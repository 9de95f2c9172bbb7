"""Publishers that have lost a race for the head take turns."""

import json
import subprocess

import pytest

from harness.tier import OriginConnection, metric, tls_context
from harness.tokens import number_of
from support.publishing import start
from support.tier_table import SQL, Ticks

PUBLISHERS = 24


def publish_at_once(cluster, paths):
    processes = [start(cluster, "publish", "ticks", path, "--jobs=1") for path in paths]
    replies = [process.communicate(timeout=300) for process in processes]
    assert [process.returncode for process in processes] == [0] * len(paths), replies
    return sorted(number_of(token.strip()) for token, _ in replies)


@pytest.mark.parametrize("origins", [1, 3])
def test_lost_races_grow_with_the_publishers_and_not_with_their_square(
    make_cluster, tmp_path, origins
):
    cluster = make_cluster(origins=origins)
    ticks = Ticks(cluster, tmp_path / "files")
    ticks.append(rows=10)
    paths = [ticks.new_file(10) for _ in range(PUBLISHERS)]
    assert publish_at_once(cluster, paths) == list(range(2, PUBLISHERS + 2))
    name = "failures_total"
    assert sum(metric(o, name, reason="head_moved") for o in cluster.origins) < 3 * PUBLISHERS
    assert cluster.host.rows(SQL)[0][0] == 10 * (PUBLISHERS + 1)


def test_a_turn_that_is_never_used_holds_up_nobody_for_good(cluster, tmp_path):
    ticks = Ticks(cluster, tmp_path / "files")
    ticks.append(rows=10)
    idler = OriginConnection(cluster.origin, tls_context(cluster.publisher_config))
    for ticket in ("first", "second"):
        turn = json.dumps({"table": "ticks", "ticket": ticket, "end": False}).encode()
        assert idler.call("POST", "/v1/commit-turn", turn)[0].status == 200
    assert publish_at_once(cluster, [ticks.new_file(10) for _ in range(6)]) == list(range(2, 8))


def test_no_first_try_lands_in_the_turn_of_a_slower_commit(cluster, tmp_path):
    ticks = Ticks(cluster, tmp_path / "files")
    ticks.append(rows=10)
    slow = OriginConnection(cluster.origin, tls_context(cluster.publisher_config))

    def ask(end):
        turn = {"table": "ticks", "ticket": "slow", "end": end, "needs_ms": 60_000}
        assert slow.call("POST", "/v1/commit-turn", json.dumps(turn).encode())[0].status == 200

    ask(end=False)
    job = start(cluster, "publish", "ticks", ticks.new_file(5), "--replace-all")
    with pytest.raises(subprocess.TimeoutExpired):
        job.wait(2)
    assert cluster.host.rows(SQL)[0][0] == 10
    ask(end=True)
    assert number_of(job.communicate(timeout=300)[0].strip()) == 2


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="only time ends its turn")
def test_the_turn_of_a_publisher_that_has_died_holds_up_no_append(cluster, tmp_path):
    ticks = Ticks(cluster, tmp_path / "files")
    ticks.append(rows=10)
    dying = OriginConnection(cluster.origin, tls_context(cluster.publisher_config))
    turn = {"table": "ticks", "ticket": "dead", "end": False, "needs_ms": 60_000}
    assert dying.call("POST", "/v1/commit-turn", json.dumps(turn).encode())[0].status == 200
    dying.close()
    with start(cluster, "publish", "ticks", ticks.new_file(5)) as append:
        try:
            assert append.wait(3) == 0
        finally:
            append.kill()
