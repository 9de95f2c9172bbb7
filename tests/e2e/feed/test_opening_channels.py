"""What reading an offset, and opening or losing a channel, does to a table."""

import subprocess

import pytest

import lacuna
from harness.program import command_line
from support.feeding import feed, in_order, open_writer, stream
from support.full_disks import fill, give_small_disk
from support.publishing import heads, listing


def test_reading_an_offset_changes_nothing(shared_cluster, append):
    def offset():
        return feed(shared_cluster, "asked", b"", "--print-offset")[1][0]

    token = append(shared_cluster, "asked", 0)
    assert (offset(), heads(shared_cluster)["asked"]) == ("none", token)
    with open_writer(shared_cluster, "asked") as writer:
        writer.write({"x": [1]}, 0)
        assert offset() == "0"
        writer.write({"x": [2]}, 1)
    assert (
        feed(shared_cluster, "asked", stream([2], [3], offsets=[1, 2]), "--from-offset=none")[0]
        == 0
    )
    assert in_order(shared_cluster, "asked") == [0, 1, 2, 3]


def test_only_a_table_that_a_writer_made_expires_unasked(shared_cluster, append):
    def kept_for(table):
        return listing(shared_cluster, "live", table)["keep_versions_s"]

    append(shared_cluster, "published", 0)
    assert "--keep-versions" in feed(shared_cluster, "published", stream([1]))[2]
    feed(shared_cluster, "fed", stream([1]))
    assert kept_for("published") > 99 * 365 * 86400 and kept_for("fed") == 3600
    shared_cluster.run("live", "published", "--keep-versions=1h")
    assert kept_for("published") == 3600
    assert "channel/a" not in shared_cluster.run("schema", "fed").stderr


@pytest.mark.parametrize("way", ["forgotten", "rolled_back"])
def test_a_writer_stays_shut_out_once_its_channel_has_gone(shared_cluster, append, way):
    stale = open_writer(shared_cluster, way)
    append(shared_cluster, way, 0)
    feed(shared_cluster, way, stream([1]))
    shared_cluster.run(
        *(["channels", way, "--forget=a"] if way == "forgotten" else ["rollback", way, "1"])
    )
    with pytest.raises(lacuna.ShutOut):
        stale.write({"x": [1]}, 1)
    assert feed(shared_cluster, way, stream([2]))[0] == 0
    assert in_order(shared_cluster, way) == ([0, 1, 2] if way == "forgotten" else [0, 2])


def test_opening_waits_for_room(cluster, append):
    disk = give_small_disk(cluster.origin)
    append(cluster, "t", 0)
    fill(cluster.origin)
    line = command_line(
        "feed", "t", "--channel=a", "--origin-wait=10m", config=cluster.publisher_config
    )
    with subprocess.Popen(line, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as fed:
        said = fed.stderr.readline()
        (disk / "filler").unlink()
        fed.communicate(stream([1]))
    assert b"waiting for room" in said and in_order(cluster, "t") == [0, 1]
