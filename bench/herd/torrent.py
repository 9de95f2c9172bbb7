"""libtorrent moves the bytes that the query needs, as one file: no TLS, syncs or SQL."""

import hashlib

from bench.herd.system import System
from bench.herd.workloads import Plan
from bench.ticks import Question
from bench.torrent import PEER, make_torrent, neighbours


class Torrent(System):
    def can_run(self, plan: Plan) -> bool:
        """It has one set of bytes for everyone."""
        return len({ask.question for ask in plan.asks}) == 1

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
        make_torrent(torrent, seed_folder)
        self.origins = [
            self.launch(machine, [*PEER, "seed", torrent, seed_folder, machine.address])
            for machine in self.machines("origin", self.shape.origins)
        ]
        self.hosts = [
            self.launch(machine, [*PEER, "host", torrent, ".", machine.address])
            for machine in self.machines("host", self.shape.hosts)
        ]
        for node in self.origins + self.hosts:
            if not node.tell({"do": "start"}):
                raise RuntimeError(f"libtorrent did not start: {node.log.read_text()}")
        self._arrived: list[str] = []
        self._finished: list[int] = []

    def ask(self, host: int, question: Question) -> bool:
        earlier = list(self._arrived)
        self._arrived.append(self.hosts[host].address)
        dialled = neighbours(earlier, [origin.address for origin in self.origins])
        if not self.hosts[host].tell({"do": "fetch", "neighbours": dialled}):
            return False
        self._finished.append(host)
        return True

    def check(self) -> None:
        for host in self._finished:
            if host not in self.plan.killed_hosts + self.plan.paused_hosts:
                assert self.hosts[host].tell({"do": "hash"}) == self._sha256, "wrong bytes"
