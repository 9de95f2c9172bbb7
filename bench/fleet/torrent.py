"""The rival: libtorrent moves as many bytes as a herd needs, with one peer on each machine."""

import hashlib
import json
import random
import socket
import subprocess
import time
from typing import Any

from bench.fleet.machine import Machine, sleep_until
from harness.program import ROOT

PEER = ["/usr/bin/python3", str(ROOT / "bench/herd/torrent_peer.py")]
NEIGHBOURS_DIALLED = 15


def run_torrent(machine: Machine, size: int, start: float, duration_s: float) -> None:
    """Origins seed. Every machine makes the same payload, and from it the same torrent."""
    payload = random.Random(start).randbytes(size)
    source, target = (machine.data / f"torrent-{start}-{name}" for name in ("source", "target"))
    source.mkdir()
    (source / "payload").write_bytes(payload)
    torrent = str(source / "torrent")
    subprocess.run([*PEER, "make", torrent, source], check=True)

    is_host = machine.role == "host"
    role = ["host", torrent, str(target)] if is_host else ["seed", torrent, str(source)]
    command = [*PEER, *role, socket.gethostbyname(machine.address)]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as peer:

        def tell(**message: object) -> Any:
            assert peer.stdin and peer.stdout
            print(json.dumps(message), file=peer.stdin, flush=True)
            return json.loads(peer.stdout.readline())

        tell(do="start")
        if is_host:
            hosts, seeds = machine.addresses("host"), machine.addresses("origin")
            earlier = hosts[: hosts.index(machine.address)]
            dialled = random.sample(earlier, min(len(earlier), NEIGHBOURS_DIALLED))
            dialled.append(seeds[len(earlier) % len(seeds)])
            sleep_until(start)
            tell(do="fetch", neighbours=[socket.gethostbyname(name) for name in dialled])
            seconds = time.time() - start
            assert tell(do="hash") == hashlib.sha256(payload).hexdigest(), "wrong bytes"
            machine.record("transfers", by="libtorrent", start=start, bytes=size, seconds=seconds)
        sleep_until(start + duration_s)
