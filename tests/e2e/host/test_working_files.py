"""A host goes on by itself when its working files are damaged or deleted."""

import shutil

import pytest

from support.hosts import SUM, numbers, publish, sum_of

RANKED = "SELECT row_number() OVER (ORDER BY hash(range)) AS n FROM range(15_000_000)"


def test_a_query_spills_after_the_spill_folder_was_deleted(make_cluster):
    host = make_cluster(memory_limit="256M", threads=2).host
    assert host.rows("SELECT 1") == [[1]]
    shutil.rmtree(host.data / "spill")
    assert host.rows(f"SELECT max(n) FROM ({RANKED})") == [[15_000_000]]
    assert (host.data / "spill").is_dir()


@pytest.mark.parametrize("offset", [47, 60, 63])
def test_a_host_starts_though_a_format_byte_of_its_database_is_damaged(cluster, offset):
    host, data = cluster.host, numbers(1)
    publish(cluster, data)
    host.rows(SUM)
    host.stop()
    stored = bytearray((host.data / "presence.db").read_bytes())
    stored[offset] ^= 0x10
    (host.data / "presence.db").write_bytes(stored)
    host.start()
    assert host.rows(SUM) == sum_of(data)


@pytest.mark.parametrize("bit", [1, 3])
def test_a_flipped_bit_in_the_format_of_follows_stops_no_host(cluster, bit):
    host = cluster.host
    host.stop()
    stored = bytearray(b'lacuna follows 1\n{"follows": []}\n')
    stored[15] ^= 1 << bit
    (host.data / "follows").write_bytes(stored)
    host.start()
    assert host.rows("SELECT 1") == [[1]]
