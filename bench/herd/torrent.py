"""libtorrent moves the bytes that the query needs, as one file: no TLS, syncs or SQL."""

import hashlib
import random
import subprocess
from pathlib import Path

from bench.herd.system import System, tell
from bench.ticks import Question

PEER = ["/usr/bin/python3", str(Path(__file__).with_name("torrent_peer.py"))]
NEIGHBOURS_DIALLED = 15  # So each host has about 30.


class Torrent(System):
    """Only for workloads in which all hosts ask the same."""

    def start(self) -> None:
        seed_folder = self.folder / "seed"
        seed_folder.mkdir(parents=True)
        digest = hashlib.sha256()
        with (seed_folder / "payload").open("wb") as payload:
            for piece in self.plan.asks[0].question.ranges:
                with piece.file.open("rb") as source:
                    source.seek(piece.offset)
                    data = source.read(piece.length)
                payload.write(data)
                digest.update(data)
        self._sha256 = digest.hexdigest()
        torrent = self.folder / "payload.torrent"
        subprocess.run([*PEER, "make", torrent, seed_folder], check=True)
        self.origins = [
            self.launch(machine, [*PEER, "seed", torrent, seed_folder, machine.address])
            for machine in self.machines("origin", self.shape.origins)
        ]
        self.hosts = [
            self.launch(machine, [*PEER, "host", torrent, ".", machine.address])
            for machine in self.machines("host", self.shape.hosts)
        ]
        for node in self.origins + self.hosts:
            if not tell(node, {"do": "start"}):
                raise RuntimeError(f"libtorrent did not start: {node.log.read_text()}")
        self._arrived: list[str] = []
        self._finished: list[int] = []

    def ask(self, host: int, question: Question) -> bool:
        """Like a tracker, names hosts that came earlier. Each host also dials one seed."""
        earlier = list(self._arrived)
        self._arrived.append(self.hosts[host].address)
        neighbours = random.sample(earlier, min(len(earlier), NEIGHBOURS_DIALLED))
        neighbours.append(self.origins[host % len(self.origins)].address)
        if not tell(self.hosts[host], {"do": "fetch", "neighbours": neighbours}):
            return False
        self._finished.append(host)
        return True

    def check(self) -> None:
        for host in self._finished:
            if host not in self.plan.killed_hosts + self.plan.paused_hosts:
                assert tell(self.hosts[host], {"do": "hash"}) == self._sha256, "wrong bytes"
