"""The controls through which tests run a node's chores, pause its threads and move its clock."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.controls import has_controls
from harness.program import LACUNA, run, wait_until
from harness.tier import tier_status
from support.hosts import SUM, numbers, publish, refusal, sum_of

DAY_S = 86400


def test_the_harness_finds_that_this_build_has_controls():
    assert has_controls(LACUNA)


@pytest.mark.parametrize("role", ["host", "origin"])
@pytest.mark.parametrize("key", ["test_controls", "test_clock"])
def test_no_config_key_turns_them_on(tmp_path, role, key):
    (tmp_path / "config.toml").write_text(f'{key} = "1"\n')
    done = run(role, config=tmp_path / "config.toml", check=False)
    assert done.returncode != 0 and key in done.stderr


def test_no_call_turns_the_clock_on(make_cluster):
    with pytest.raises(RuntimeError, match="--test-clock"):
        make_cluster(hosts=0, controls=True).origin.controls.advance(1)


def test_a_held_chore_runs_only_when_it_is_asked_to(make_cluster):
    cluster = make_cluster(hosts=0, controls=True)
    origin = cluster.origin
    with origin.controls.holding("repair"):
        publish(cluster, numbers(1))
        time.sleep(1)  # Four of its usual turns.
        assert not tier_status(cluster)[origin.address]["surveyed"]
        origin.controls.run_chores()
        assert tier_status(cluster)[origin.address]["surveyed"]


def test_the_first_thread_waits_at_a_pause_point_and_the_next_overtakes_it(make_cluster):
    cluster, data = make_cluster(controls=True), numbers(1)
    publish(cluster, data)
    with ThreadPoolExecutor() as pool:
        with cluster.host.controls.holding("before_release") as await_arrival:
            first = pool.submit(cluster.host.query, SUM)
            await_arrival()
            second = cluster.host.query(SUM)
        assert first.result()["releases"]["t"] > second["releases"]["t"]
    assert first.result()["rows"] == second["rows"] == sum_of(data)


def test_an_advance_ends_a_wait_that_had_begun(make_cluster):
    host = make_cluster(clock=True).host
    with ThreadPoolExecutor() as pool, host.controls.holding("after_release") as await_arrival:
        query = pool.submit(host.run, "query", "SELECT 1", "--timeout=1h", check=False)
        await_arrival()
        wait_until(lambda: host.controls.advance(3600) or query.done(), "the timeout")
    assert "had not ended after 60.0 min" in query.result().stderr


def test_no_timeout_comes_due_while_the_clock_stands(make_cluster):
    cluster = make_cluster(clock=True)
    host = cluster.host
    assert host.rows("SELECT 1") == [[1]]
    with ThreadPoolExecutor() as pool, host.controls.clock_at(0):
        with host.controls.holding("after_release") as await_arrival:
            query = pool.submit(host.rows, "SELECT 2", "--timeout=10ms")
            await_arrival()
            time.sleep(0.2)
        assert query.result() == [[2]]


def test_an_advance_moves_the_wall_clock_and_the_time_since_boot(make_cluster):
    cluster = make_cluster(clock=True)
    publish(cluster, numbers(1))
    cluster.host.rows(SUM)
    for node in cluster.nodes:
        node.controls.advance(DAY_S)
    assert tier_status(cluster)[cluster.origin.address]["time_ms"] / 1000 > time.time() + DAY_S / 2
    cluster.origin.kill()
    reply = cluster.host.query(SUM)
    assert refusal(reply) == ("stale", "latest_unconfirmed"), json.dumps(reply)
    assert reply["last_confirmed"]["t"]["age_seconds"] >= DAY_S
