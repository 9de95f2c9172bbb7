"""Spreading: followers fetch staged files, and no query reads them before the commit."""

import pyarrow as pa

from harness.program import wait_until
from harness.tier import OriginConnection, metric, tls_context
from support.following import Hours, hour_rows, mirrored_files, rest
from support.operating import issue


def stage(hours, rows, *flags):
    """Returns the list, for a later commit."""
    staged = hours.write(rows)
    hours.cluster.run("publish", "t", staged, "--stage", staged.with_suffix(".list"), *flags)
    return staged.with_suffix(".list")


def fetched_ahead(host):
    return rest(host, "t").get("bytes_fetched", 0)


def test_a_held_commit_finds_the_followers_with_their_chunks(make_cluster):
    cluster = make_cluster(origins=3, hosts=3)
    hours = Hours(cluster)
    learner, stater, stranger = cluster.hosts
    hours.teach([learner])
    stater.run("follow", "SELECT sum(b), max(ts) FROM t")
    hours.followed(stater)
    before = [host.chunk_bytes_fetched() for host in (learner, stater)]

    rows = hours.next_rows()
    staged = stage(hours, rows, "--spread", "--hold=60s")
    spread = [host.chunk_bytes_fetched() for host in (learner, stater)]
    assert all(now > then for now, then in zip(spread, before, strict=True))
    assert learner.rows("SELECT count(a) FROM t") == [[3 * rows.num_rows]]

    hours.token = cluster.publish("t", "--staged", staged)
    hours.published.append(rows)
    assert hours.fetched(learner) == hours.fetched(stater, column="b") == 0
    assert [host.chunk_bytes_fetched() for host in (learner, stater)] == spread
    assert stranger.status()["metadata_bytes_fetched"] == 0


def test_nothing_leaves_before_the_commit_without_the_flag_or_against_the_tables_checks(cluster):
    hours = Hours(cluster)
    hours.teach([cluster.host])
    before = cluster.host.status()["metadata_bytes_fetched"]
    stage(hours, hours.next_rows())
    unfit = hours.next_rows().set_column(2, "a", pa.array(["text"] * 20_000))
    assert cluster.run("publish", "t", hours.write(unfit), "--spread", check=False).returncode == 1
    stage(hours, unfit, "--spread", "--hold=60s")
    assert fetched_ahead(cluster.host) == 0
    assert cluster.host.status()["metadata_bytes_fetched"] == before


def test_what_was_spread_and_never_committed_is_not_read_and_is_erased(cluster):
    host = cluster.host
    hours = Hours(cluster)
    hours.teach([host])
    taught = host.status()["held_bytes"]
    stage(hours, hour_rows(3, rows=5_000), "--spread", "--hold=60s")
    abandoned = fetched_ahead(host)
    assert abandoned > 0

    hours.append("--hold=60s")
    assert hours.fetched(host) == 0
    rest(host)
    assert host.status()["held_bytes"] == taught + fetched_ahead(host) - abandoned
    assert len(mirrored_files(host)) == 4
    assert hours.fetched(host, hours=4) == 0


def test_a_host_that_never_hears_the_end_of_a_spread_evicts_it_first(cluster):
    host = cluster.host
    hours = Hours(cluster)
    hours.teach([host])
    stage(hours, hour_rows(3, rows=5_000), "--spread", "--hold=60s")
    abandoned = fetched_ahead(host)
    assert abandoned > 0
    held = host.status()["held_bytes"]
    host.restart(follow=False)
    host.run("evict", "t", "--superseded")
    assert host.status()["held_bytes"] == held - abandoned
    assert hours.fetched(host, hours=3) == 0


def test_a_re_sort_is_spread_to_hosts_for_which_its_rows_are_hot(cluster):
    hours = Hours(cluster)
    hours.append()
    for _ in range(2):
        hours.fetched(cluster.host)
    wait_until(lambda: metric(cluster.origin, "listeners") == 1, "the host to listen")
    resorted = hours.write(pa.concat_tables(hours.published).sort_by("symbol"))
    hours.token = cluster.publish("t", resorted, "--replace-all", "--spread", "--hold=60s")
    assert hours.fetched(cluster.host) == 0


def test_a_paused_follower_delays_only_a_held_commit_and_only_for_its_time(cluster):
    hours = Hours(cluster)
    hours.teach([cluster.host])
    cluster.host.pause()
    hours.append("--spread")
    held = cluster.run("publish", "t", hours.write(hour_rows(9)), "--spread", "--hold=1s")
    assert "1 host is still fetching" in held.stderr


def test_a_follower_that_wants_nothing_does_not_delay_a_held_commit(cluster):
    hours = Hours(cluster)
    hours.append()
    cluster.host.run("follow", "SELECT count(*) FROM t")
    wait_until(lambda: metric(cluster.origin, "listeners") == 1, "the host to listen")
    held = cluster.run("publish", "t", hours.write(hour_rows(1)), "--spread", "--hold=60s")
    assert "still fetching" not in held.stderr


def test_only_a_tables_readers_hear_of_it_and_only_its_publishers_spread(cluster):
    hours = Hours(cluster)
    hours.append()
    cluster.publish("open", hours.write(hour_rows(0)))
    stage(hours, hours.next_rows(), "--spread")
    cursor = {"head": None, "follows": True, "spreads": {}}

    def call(config, path, **message):
        return OriginConnection(cluster.origin, tls_context(config), 15).post(path, **message)

    def news(config):
        notices = {"listener": "", "tables": {"t": cursor, "open": cursor}}
        marks = {"revocations": "", "membership": 0, "drops": 0}
        return call(config, "/v1/heartbeat", notices=notices, marks=marks)["notices"]

    spread = news(cluster.host.config)["tables"]["t"]["spreads"][0]
    assert len(spread["files"]) == 1
    assert list(news(issue(cluster, "reader", "--role=host", "--read=open"))["tables"]) == ["open"]
    for config in (
        cluster.host.config,
        issue(cluster, "writer", "--role=publisher", "--publish=open"),
    ):
        ending = call(config, "/v1/spread", table="t", news=spread, lasts_s=0, left_open=False)
        assert ending["reason"] == "no_grant"


def test_a_host_that_restarts_during_a_spread_erases_it_once_it_is_abandoned(cluster, tmp_path):
    hours, host = Hours(cluster), cluster.host
    hours.teach([host])
    files = mirrored_files(host)
    staging = ("--stage", tmp_path / "list", "--spread", "--hold=60s")
    cluster.run("publish", "t", hours.write(hour_rows(3, rows=5_000)), *staging)
    rest(host)
    abandoned = set(mirrored_files(host)) - set(files)
    assert abandoned
    host.stop()
    hours.append("--no-spread")
    host.start()
    wait_until(lambda: not abandoned & set(mirrored_files(host)), "the erasure")


def test_it_keeps_a_spread_that_was_committed_while_it_was_off(cluster):
    hours, host = Hours(cluster), cluster.host
    hours.teach([host])
    staged = stage(hours, hours.next_rows(), "--spread", "--hold=60s")
    assert fetched_ahead(host) > 0
    files, list_file = set(mirrored_files(host)), host.data / "spread"
    host.kill()
    listed_bytes = list_file.stat().st_size
    cluster.run("commit", staged)
    host.start()
    wait_until(lambda: list_file.stat().st_size < listed_bytes, "the host to hear of the commit")
    assert fetched_ahead(host) == 0 and set(mirrored_files(host)) == files


def test_it_keeps_a_spread_that_was_committed_and_compacted_while_it_was_off(cluster):
    hours, host = Hours(cluster), cluster.host
    hours.teach([host])
    hours.published.append(hours.next_rows())
    staged = stage(hours, hours.published[-1], "--spread", "--hold=60s")
    assert fetched_ahead(host) > 0
    list_file = host.data / "spread"
    host.kill()
    listed_bytes = list_file.stat().st_size
    committed = cluster.run("commit", staged).stdout.strip()
    cluster.run("compact", "t")
    host.start()
    wait_until(lambda: list_file.stat().st_size < listed_bytes, "the host to settle the spread")
    rest(host)
    host.rows(hours.sql(), at=committed)
    assert host.chunk_bytes_fetched() == 0
