"""An origin rebuilds a damaged database at its start, also if the damage is a bad sector."""

import contextlib

import pytest

from harness.program import wait_until
from support.loop_disks import BLOCK, BLOCKS, Disk


@pytest.mark.release_only
@pytest.mark.parametrize("name", ["ledger.db", "catalog.db", "leases.db", "clock.json"])
def test_it_starts_with_one_unreadable_file(cluster, append, tmp_path, name):
    origin = cluster.origin
    with contextlib.ExitStack() as stack:
        disk = Disk(origin, tmp_path / "disk", stack, BLOCK * BLOCKS, "mkfs.ext4", "-qb", BLOCK)
        origin.restart(disk_reserve="1M")
        append(cluster, "t", 1)
        wait_until((origin.data / name).exists, name)
        origin.stop()
        disk.spoil(name)
        origin.start()
        assert cluster.host.rows("FROM t") == [[1]]
