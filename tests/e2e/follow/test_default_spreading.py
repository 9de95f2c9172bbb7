"""Publishes spread unless the table says not to, and only what has passed the checks."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.program import wait_until
from support.following import Hours, hour_rows, mirrored_files, rest

# A paused follower is waited for, and named, only if the publish is spread.
HELD = "1 host is still fetching"


@pytest.fixture
def hours(cluster):
    hours = Hours(cluster)
    hours.teach([cluster.host])
    return hours


def spreads(hours, *flags):
    rows = hours.next_rows()
    hours.published.append(rows)
    return HELD in hours.cluster.run("publish", "t", hours.write(rows), *flags).stderr


def test_the_table_remembers_no_spread_until_spread(hours):
    cluster = hours.cluster
    cluster.host.pause()
    assert spreads(hours, "--hold=300ms")
    assert not spreads(hours, "--no-spread")
    assert not spreads(hours, "--hold=300ms")
    assert json.loads(cluster.run("schema", "t", "--json").stdout)["properties"]["spread"] == "off"
    assert spreads(hours, "--spread", "--hold=300ms")
    assert spreads(hours, "--hold=300ms")
    cluster.publish("t", "--no-spread")
    cluster.run("rollback", "t", "3")
    assert not spreads(hours, "--hold=300ms")


def test_a_stage_spreads_only_when_asked_and_its_list_carries_no_spread(hours, tmp_path):
    hours.cluster.host.pause()
    assert not spreads(hours, "--stage", tmp_path / "a.list", "--hold=300ms")
    assert not spreads(hours, "--stage", tmp_path / "b.list", "--no-spread")
    hours.cluster.run("commit", tmp_path / "b.list")
    assert not spreads(hours, "--hold=300ms")
    assert spreads(hours, "--stage", tmp_path / "c.list", "--spread", "--hold=300ms")


def test_a_sync_spreads_too(cluster, tmp_path):
    lake = tmp_path / "lake"
    lake.mkdir()

    def sync(hour, *flags):
        pq.write_table(hour_rows(hour), lake / f"{hour}.parquet")
        return HELD in cluster.run("sync", "t", lake, *flags).stderr

    sync(0)
    cluster.host.run("follow", "SELECT sum(a) FROM t")
    rest(cluster.host, "t", 1)
    # The origin knows of a follower only from its request for news, which this version answers.
    sync(1)
    rest(cluster.host, "t", 2)
    cluster.host.pause()
    assert sync(2, "--hold=300ms")
    assert not sync(3, "--no-spread")
    assert not sync(4, "--hold=300ms")


@pytest.mark.parametrize("fault", ["schema", "name", "garbage"])
def test_no_file_leaves_if_a_later_one_fails_the_checks(hours, tmp_path, fault):
    host = hours.cluster.host
    before = host.status()["metadata_bytes_fetched"]
    good = [hours.write(hour_rows(3 + number)) for number in range(4)]
    bad = tmp_path / "later" / ("t-0.parquet" if fault == "name" else "bad.parquet")
    bad.parent.mkdir()
    rows = hour_rows(9)
    pq.write_table(rows.set_column(2, "a", rows["symbol"]) if fault == "schema" else rows, bad)
    if fault == "garbage":
        bad.write_bytes(bad.read_bytes()[:-100])
    assert hours.cluster.run("publish", "t", *good, bad, "--jobs=1", check=False).returncode == 1
    rest(host)
    assert host.status()["metadata_bytes_fetched"] == before


def test_hosts_erase_a_spread_whose_commit_is_refused(hours):
    host = hours.cluster.host
    held, files = host.status()["held_bytes"], mirrored_files(host)
    renamed = hours.next_rows().rename_columns(["ts", "symbol", "a", "b", "c", "other"])
    refused = hours.cluster.run("publish", "t", hours.write(renamed), "--hold=60s", check=False)
    assert "--rename-column" in refused.stderr
    assert rest(host, "t")["bytes_fetched"] > 0
    wait_until(lambda: mirrored_files(host) == files, "the host to erase the file")
    assert host.status()["held_bytes"] == held
    hours.append("--hold=60s")
    assert hours.fetched(host, hours=4) == 0


@pytest.mark.parametrize("flag", ["--hold=60s", "--no-spread"])
def test_a_backfill_is_told_by_its_times_and_breaks_no_habit(hours, flag):
    host = hours.cluster.host
    before = host.chunk_bytes_fetched()
    for hour in (-50, -49, -48):
        hours.token = hours.cluster.publish("t", hours.write(hour_rows(hour)), flag)
        hours.followed(host)
    assert host.chunk_bytes_fetched() == before

    late_and_new = [hours.write(hour_rows(-47)), hours.write(rows := hours.next_rows())]
    hours.token = hours.cluster.publish("t", *late_and_new, flag)
    hours.published.append(rows)
    hours.followed(host)
    assert hours.fetched(host) == 0
    ahead = rest(host, "t")
    assert ahead["bytes_read"] == ahead["bytes_fetched"] > 0


def test_the_open_is_followed_though_it_dwarfs_the_hours_before(hours):
    rows = hours.next_rows()
    padding = pa.array([bytes(14_000)] * rows.num_rows, pa.binary())
    path = hours.write(rows.slice(0, 1))
    pq.write_table(rows.append_column("pad", padding), path, use_dictionary=False, compression=None)
    assert path.stat().st_size > 256 << 20
    hours.token = hours.cluster.publish("t", path)
    path.unlink()
    hours.published.append(rows)
    hours.followed(hours.cluster.host)
    assert hours.fetched(hours.cluster.host) == 0
