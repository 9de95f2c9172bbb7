"""The rival: libtorrent moves as many bytes as a herd needs, with one peer on each machine."""

import hashlib
import random
import shutil
import socket
import subprocess
import time
from pathlib import Path

from bench.fleet import gauges
from bench.fleet.machine import Machine, sleep_until
from bench.torrent import PEER, make_torrent, neighbours
from harness.node import Node

BLOCK_BYTES = 1 << 24


def prepare_torrent(machine: Machine, size: int) -> Path:
    """Every machine makes the same payload, and from it the same torrent. Only seeds keep it."""
    folder = machine.data / f"torrent-{size}"
    if not (folder / "sha256").exists():
        (folder / "source").mkdir(parents=True, exist_ok=True)
        draw, digest = random.Random(size), hashlib.sha256()
        with (folder / "source/payload").open("wb") as payload:
            for offset in range(0, size, BLOCK_BYTES):
                block = draw.randbytes(min(BLOCK_BYTES, size - offset))
                digest.update(block)
                payload.write(block)
        make_torrent(folder / "torrent", folder / "source")
        if machine.role == "host":
            shutil.rmtree(folder / "source")
        (folder / "sha256").write_text(digest.hexdigest())
    return folder


def run_torrent(
    machine: Machine, size: int, start: float, duration_s: float, name: str = "libtorrent"
) -> None:
    """Origins seed. `name` is for the samples of what the peers spend."""
    folder = prepare_torrent(machine, size)
    is_host = machine.role == "host"
    role = ["host", "torrent", "target"] if is_host else ["seed", "torrent", "source"]
    address = socket.gethostbyname(machine.address)
    log = machine.out / "torrent.log"
    line = [*PEER, *role, address]
    peer = Node(f"{machine.role}-torrent", "other", line, folder, folder, log, address)
    peer.start(wait=False, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=folder)
    try:
        assert peer.tell({"do": "start"}), log.read_text()
        sent = gauges.interface_bytes(machine, "tx")
        gauges.sample(machine, name, "before", [peer])
        if is_host:
            _fetch(machine, peer, start, size)
        sleep_until(start + duration_s)
        gauges.sample(machine, name, "after", [peer])
        if is_host:
            assert peer.tell({"do": "hash"}) == (folder / "sha256").read_text(), "wrong bytes"
        else:
            machine.record("seeds", start=start, sent=gauges.interface_bytes(machine, "tx") - sent)
    finally:
        peer.kill()
        shutil.rmtree(folder / "target", ignore_errors=True)


def _fetch(machine: Machine, peer: Node, start: float, size: int) -> None:
    hosts = machine.addresses("host")
    dialled = neighbours(hosts[: hosts.index(machine.address)], machine.addresses("origin"))
    message = {"do": "fetch", "neighbours": [socket.gethostbyname(name) for name in dialled]}
    assert time.time() < start, "the start came before libtorrent was ready"
    sleep_until(start)
    assert peer.tell(message)
    seconds = time.time() - start
    machine.record("transfers", by="libtorrent", start=start, bytes=size, seconds=seconds)
