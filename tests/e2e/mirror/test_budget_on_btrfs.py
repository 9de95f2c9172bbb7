"""btrfs keeps an extent until all of it is unused, which no count of a file's blocks shows."""

import os
import subprocess
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

BUDGET_BYTES = 12_000_000
FILES, ROWS, COLUMNS = 12, 20_000, 24
# It is mounted only for the host, and goes with it.
MOUNT = ["unshare", "-m", "sh", "-c", 'mount -o loop "$0" "$1" && shift && exec "$@"']


@pytest.fixture
def image(tmp_path):
    path = tmp_path / "disk.img"
    script = 'truncate -s 300M "$0" && PATH=$PATH:/usr/sbin mkfs.btrfs -q "$0"'
    for command in (["sh", "-c", script, path], [*MOUNT, path, tmp_path, "true"]):
        if subprocess.run(command, capture_output=True).returncode != 0:
            pytest.skip("can't make or mount a btrfs disk here")
    return path


def bytes_in_use(host):
    folder = f"/proc/{host.pid}/root{host.data}"
    subprocess.run(["sync", "-f", folder], check=True)
    space = os.statvfs(folder)
    return (space.f_blocks - space.f_bfree) * space.f_frsize


def space_after_scans(make_cluster, tmp_path, image, group_rows, after_fill=lambda host: None):
    cluster = make_cluster(disk_budget=BUDGET_BYTES, follow=False, reuse=False)
    host, lake = cluster.host, tmp_path / "lake"
    lake.mkdir()
    for day in range(FILES):
        values = np.random.default_rng(day).integers(0, 1 << 40, (COLUMNS, ROWS))
        rows = pa.table({"day": [day] * ROWS} | {f"c{n}": v for n, v in enumerate(values)})
        plain = {"compression": "none", "use_dictionary": False}
        pq.write_table(rows, lake / f"{day:02}.parquet", group_rows, **plain)
    cluster.publish("t", lake, "--keep-encoding")
    host.stop()
    host.argv = [*MOUNT, str(image), str(host.data), *host.argv]
    host.start()
    before = bytes_in_use(host)
    for day in range(FILES):
        host.rows(f"SELECT max(hash(COLUMNS(*))) FROM t WHERE day = {day}")
        after_fill(host)
        for _ in range(3):
            host.rows(f"SELECT sum(c7) FROM t WHERE day <= {day}")
    assert host.status()["chunk_bytes_evicted"] > 2 * BUDGET_BYTES
    return bytes_in_use(host) - before


@pytest.mark.release_only
@pytest.mark.parametrize("group_rows", [300, 5000])
def test_a_much_used_column_does_not_keep_its_evicted_neighbours(
    make_cluster, tmp_path, image, group_rows
):
    assert space_after_scans(make_cluster, tmp_path, image, group_rows) < 1.2 * BUDGET_BYTES


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no eviction splits an extent")
def test_nor_does_it_in_files_that_are_one_extent(make_cluster, tmp_path, image):
    seen = set()

    def write_back_whole(host):
        """As 0.3.0 did."""
        for path in Path(f"/proc/{host.pid}/root{host.data}/mirror").rglob("*"):
            if path not in seen and path.is_file():
                seen.add(path)
                with path.open("r+b") as file:
                    os.pwrite(file.fileno(), file.read(), 0)
                    os.fsync(file)

    used = space_after_scans(make_cluster, tmp_path, image, 5000, write_back_whole)
    assert used < 1.2 * BUDGET_BYTES
