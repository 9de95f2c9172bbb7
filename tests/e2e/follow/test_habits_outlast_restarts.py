"""What a host has learnt of its queries outlasts a restart."""

from harness.program import wait_until
from support.following import Hours


def test_a_habit_and_its_filter_outlast_a_stop_or_a_crash_and_damage_only_loses_them(make_cluster):
    cluster = make_cluster(hosts=3)
    stopped, crashed, damaged = cluster.hosts
    hours = Hours(cluster, by_symbol=True)
    hours.teach(cluster.hosts, symbol="S077")

    stopped.stop()
    saved = (stopped.data / "habits").read_bytes()
    assert b"S077" not in saved
    file = crashed.data / "habits"
    wait_until(lambda: file.exists() and file.read_bytes() == saved, "a running host to save")
    crashed.kill()
    damaged.stop()
    (damaged.data / "habits").write_bytes(saved[:-1] + bytes([saved[-1] ^ 1]))

    for host in cluster.hosts:
        host.start()
    hours.append()
    for host in (stopped, crashed):
        hours.followed(host)
        assert hours.fetched(host, symbol="S077") == 0
        assert hours.followed(host)["filtered_by"] == ["symbol"]
    wait_until(lambda: "habits will be learnt again" in damaged.log.read_text(), "a warning")
    assert hours.fetched(damaged, symbol="S077") > 0


def test_a_host_fetches_what_was_published_while_it_was_down(cluster):
    hours = Hours(cluster)
    hours.teach([cluster.host])
    cluster.host.stop()
    hours.append()
    cluster.host.start()
    hours.followed(cluster.host)
    assert hours.fetched(cluster.host) == 0
