"""What a host gives its peers, and what an origin keeps free, stay within their limits."""

import hashlib
import re
import shutil
import socket
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.peer_protocol import Downloader, Message
from support.publishing import refusal, start, values, write
from support.tiers import SANITIZED

CHUNK_ROWS = 2**17  # 1 MiB
CHUNKS = 40


def hold_large_chunks(cluster, tmp_path):
    """The host fetches one column. Returns the hashes of its chunks and the size of the largest."""
    path = tmp_path / "large.parquet"
    numbers = np.random.default_rng(1).integers(0, 2**40, CHUNKS * CHUNK_ROWS)
    plain = {"compression": "none", "use_dictionary": False}
    pq.write_table(pa.table({"x": numbers}), path, CHUNK_ROWS, **plain)
    cluster.publish("t", path, "--keep-encoding")
    assert cluster.host.rows("SELECT sum(x)::VARCHAR FROM t") == [[str(numbers.sum())]]
    data, metadata = path.read_bytes(), pq.read_metadata(path)
    columns = [metadata.row_group(group).column(0) for group in range(CHUNKS)]
    chunks = [
        data[c.data_page_offset : c.data_page_offset + c.total_compressed_size] for c in columns
    ]
    return [hashlib.sha256(chunk).digest() for chunk in chunks], max(map(len, chunks))


@pytest.mark.parametrize("at_once", [1, CHUNKS])
def test_a_host_passes_on_at_most_1_7_times_its_fill(make_cluster, tmp_path, at_once):
    cluster = make_cluster(hosts=2)
    hashes, chunk_bytes = hold_large_chunks(cluster, tmp_path)
    for _ in range(3):
        with Downloader(*cluster.hosts, "t", hashes) as downloader:
            closed = not downloader.fetch_all(at_once)
    assert closed
    status = cluster.host.status()
    # It finishes the chunk that crosses the limit.
    assert 0 <= status["bytes_served_to_peers"] - 1.7 * status["held_bytes"] <= chunk_bytes


def test_peers_that_stop_reading_tie_up_no_more_than_the_upload_memory(make_cluster, tmp_path):
    memory = 2 * 2**20
    cluster = make_cluster(hosts=2, peer_upload_memory=memory)
    hashes, chunk_bytes = hold_large_chunks(cluster, tmp_path)
    # In another order, it is a list whose sizes the host has not seen.
    with Downloader(*cluster.hosts, "t", hashes[::-1]) as downloader:
        downloader.link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**16)
        downloader.request(range(CHUNKS))
        # A chunk counts as served once it is read from disk. Some then wait in the kernel.
        with open("/proc/sys/net/ipv4/tcp_wmem") as limits:
            in_kernel = int(limits.read().split()[2])
        most = memory + chunk_bytes + in_kernel
        if most > CHUNKS * chunk_bytes / 2:
            pytest.skip("this kernel's socket buffers would hide the limit")
        assert 0 < settled(lambda: cluster.host.status()["bytes_served_to_peers"]) <= most
        assert set(downloader.await_replies(CHUNKS).values()) == {Message.DATA, Message.DECLINE}


def settled(measure):
    """Its value once that is not zero, and has stayed the same for half a second."""
    last = 0
    while (now := measure()) != last or not now:
        last = now
        time.sleep(0.5)
    return now


def test_an_origin_takes_no_upload_into_its_disk_reserve(cluster, tmp_path):
    cluster.publish("t", write(tmp_path / "a.parquet", x=[1]))
    more = write(tmp_path / "b.parquet", x=[2])
    cluster.origin.restart(disk_reserve=shutil.disk_usage(tmp_path).total)
    assert "is reserved" in refusal(cluster, "publish", "t", more)
    assert values(cluster, "t") == [1]
    cluster.origin.restart(disk_reserve="1M")
    cluster.publish("t", more)
    assert values(cluster, "t") == [1, 2]


def test_a_host_sends_peers_no_more_than_its_upload_rate(make_cluster, tmp_path):
    rate = 16_000_000
    cluster = make_cluster(hosts=2, peer_upload_rate=rate)
    hashes, chunk_bytes = hold_large_chunks(cluster, tmp_path)
    began = time.monotonic()
    with Downloader(*cluster.hosts, "t", hashes) as downloader:
        assert downloader.fetch_all(4)
    sent = cluster.host.status()["bytes_served_to_peers"]
    assert sent >= CHUNKS * CHUNK_ROWS * 8
    # A chunk is paid for after it is sent, and a host may be 50 ms ahead.
    assert sent <= rate * (time.monotonic() - began + 0.05) + 4 * chunk_bytes


@pytest.mark.skipif(SANITIZED, reason="a sanitizer keeps what has been freed")
def test_a_publishers_memory_does_not_grow_with_the_data(cluster, tmp_path):
    def peak_bytes(table, chunks):
        numbers = np.random.default_rng(1).integers(0, 2**62, chunks * CHUNK_ROWS)
        path = tmp_path / f"{table}.parquet"
        pq.write_table(pa.table({"x": numbers}), path, CHUNK_ROWS, use_dictionary=False)
        peak = 0
        with start(cluster, "publish", table, path, "--jobs=1") as process:
            while process.poll() is None:
                status = Path(f"/proc/{process.pid}/status").read_text()
                peak = max(
                    [peak, *(int(kb) * 1024 for kb in re.findall(r"RssAnon:\s*(\d+)", status))]
                )
                time.sleep(0.002)
        assert process.returncode == 0
        return peak

    small = peak_bytes("small", 40)
    assert peak_bytes("large", 280) - small < 60 * 2**20
