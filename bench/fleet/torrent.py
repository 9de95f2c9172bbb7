"""The rival: libtorrent moves as many bytes as a herd needs, with one peer on each machine."""

import hashlib
import random
import shutil
import socket
import subprocess
import time

from bench.fleet import gauges
from bench.fleet.machine import Machine, sleep_until
from bench.torrent import PEER, make_torrent, neighbours
from harness.node import Node


def run_torrent(machine: Machine, size: int, start: float, duration_s: float) -> None:
    """Origins seed. Every machine makes the same payload, and from it the same torrent."""
    payload = random.Random(start).randbytes(size)
    folder = machine.data / "torrent"
    (folder / "source").mkdir(parents=True)
    (folder / "source/payload").write_bytes(payload)
    make_torrent(folder / "torrent", folder / "source")

    is_host = machine.role == "host"
    role = ["host", "torrent", "target"] if is_host else ["seed", "torrent", "source"]
    address = socket.gethostbyname(machine.address)
    log = machine.out / "torrent.log"
    peer = Node("torrent", "other", [*PEER, *role, address], folder, folder, log, address)
    peer.start(wait=False, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=folder)
    try:
        assert peer.tell({"do": "start"}), log.read_text()
        sent = gauges.interface_bytes(machine, "tx")
        if is_host:
            _fetch(machine, peer, start, size)
        sleep_until(start + duration_s)
        if is_host:
            assert peer.tell({"do": "hash"}) == hashlib.sha256(payload).hexdigest(), "wrong bytes"
        else:
            machine.record("seeds", start=start, sent=gauges.interface_bytes(machine, "tx") - sent)
    finally:
        peer.kill()
        shutil.rmtree(folder)


def _fetch(machine: Machine, peer: Node, start: float, size: int) -> None:
    hosts = machine.addresses("host")
    dialled = neighbours(hosts[: hosts.index(machine.address)], machine.addresses("origin"))
    message = {"do": "fetch", "neighbours": [socket.gethostbyname(name) for name in dialled]}
    assert time.time() < start, "the start came before libtorrent was ready"
    sleep_until(start)
    assert peer.tell(message)
    seconds = time.time() - start
    machine.record("transfers", by="libtorrent", start=start, bytes=size, seconds=seconds)
