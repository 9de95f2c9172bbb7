"""The rival: libtorrent moves the columns that each host wants of a market's open.

The payload has as many bytes as the open's files, column after column. Hosts are told only of
neighbours at their own site, which a tracker would not know.
"""

import itertools
import math
import random
import shutil
import socket
import subprocess
import time
from pathlib import Path

from bench.fleet.machine import Machine, sleep_until
from bench.fleet.market_day import Market, columns_of
from bench.torrent import PEER, make_torrent, neighbours
from harness.node import Node

BLOCK_BYTES = 1 << 24


def write_payload(market: Market, data: Path) -> Path:
    """The same bytes on every machine."""
    folder, size = data / "seed", sum(market.open_bytes.values())
    folder.mkdir(parents=True, exist_ok=True)
    draw = random.Random(size)
    with (folder / "payload").open("wb") as payload:
        for offset in range(0, size, BLOCK_BYTES):
            payload.write(draw.randbytes(min(BLOCK_BYTES, size - offset)))
    return folder


def describe_payload(market: Market, scratch: Path) -> None:
    folder = write_payload(market, scratch)
    make_torrent(market.folder / "open.torrent", folder, pieces=8000)
    shutil.rmtree(folder)


def _ranges_of(market: Market, host: str) -> list[tuple[int, int]]:
    ends = dict(
        zip(market.open_bytes, itertools.accumulate(market.open_bytes.values()), strict=True)
    )
    return [(ends[c] - market.open_bytes[c], ends[c]) for c in ("", "ts", *columns_of(host))]


def run_torrent(machine: Machine, market: Market, start: float, duration_s: float) -> None:
    """Origins seed what `write_payload` wrote."""
    role = "host" if machine.role == "host" else "seed"
    folder, address = machine.data / role, socket.gethostbyname(machine.address)
    for needed in (folder, machine.out):
        needed.mkdir(parents=True, exist_ok=True)
    log = machine.out / "torrent.log"
    line = [*PEER, role, str(market.folder / "open.torrent"), str(folder), address]
    peer = Node(f"{machine.role}-torrent", "other", line, folder, folder, log, address)
    peer.start(wait=False, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    try:
        assert peer.tell({"do": "start"}), log.read_text()
        if role == "host":
            _fetch(machine, market, peer, start, duration_s)
        sleep_until(start + duration_s)
    finally:
        peer.kill()
        if role == "host":
            shutil.rmtree(folder)


def _fetch(machine: Machine, market: Market, peer: Node, start: float, duration_s: float) -> None:
    site, name = market.sites[machine.address], machine.fleet[machine.address][0]
    hosts = [host for host in machine.addresses("host") if market.sites[host] == site]
    dialled = neighbours(hosts[: hosts.index(machine.address)], machine.addresses("origin"))
    message = {
        "do": "fetch",
        "neighbours": [socket.gethostbyname(each) for each in dialled],
        "ranges": _ranges_of(market, name),
        "seconds": duration_s,
    }
    assert time.time() < start, "the start came before libtorrent was ready"
    sleep_until(start)
    finished = peer.tell(message)
    seconds = time.time() - start if finished else math.inf
    machine.record("torrents", host=name, seconds=seconds)
