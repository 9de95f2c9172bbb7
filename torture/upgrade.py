"""Upgrades a cluster node by node under load, in the manual's order, and checks every reply.

Usage: python -m torture.upgrade OLD_PROGRAM
"""

import itertools
import sys
import tempfile
import threading
import time
from collections import Counter
from functools import partial
from pathlib import Path

from harness.cluster import Cluster
from harness.node import Node
from harness.program import LACUNA, wait_until
from harness.tokens import number_of
from torture import queries
from torture.clients import Caller
from torture.crew import Crew
from torture.records import Record, Recorder
from torture.sources import GROUP_ROWS, ROW_GROUPS, Source, SourceFolder

TABLE = "trades"
STEP_S = 3
SEND_RATE = "100K"  # Of upgraded origins, so that old and new hosts turn to each other.
QUERY = queries.Query(
    "sums", (TABLE,), f"SELECT count(*), sum(seq)::BIGINT, count(xor(v0, v1)) FROM {TABLE}"
)


class Upgrade:
    def __init__(self, cluster: Cluster, folder: Path, old: Path) -> None:
        self._cluster = cluster
        self._sources = SourceFolder(folder / "sources", seed=0)
        self._publisher = old
        self._hours = itertools.count()
        self._commits: list[Record] = []
        self._down: dict[str, tuple[float, float]] = {}
        self._replies = Recorder(folder, "replies")

    def _commit(self, hours: int, *arguments: str | Path) -> None:
        token = self._cluster.run(*arguments, program=self._publisher).stdout.strip()
        self._commits.append({"number": number_of(token), "hours": hours, "time": time.time()})

    def _append(self) -> None:
        hour = next(self._hours)
        self._commit(hour + 1, "publish", TABLE, self._sources.path(Source(TABLE, hour)))
        if hour % 8 == 7:
            self._commit(hour + 1, "compact", TABLE)
            flags = ("--older-than=0s", "--keep-last=20")
            self._cluster.run("expire", TABLE, *flags, program=self._publisher)

    def _publish(self, stop: threading.Event) -> None:
        while not stop.wait(0.5):
            self._append()

    def _ask(self, host: Node, stop: threading.Event) -> None:
        while not stop.wait(0.1):
            Caller(host, self._replies).ask(QUERY)

    def _origins_are_ok(self) -> bool:
        done = self._cluster.run("cluster", "status", program=self._publisher, check=False)
        return str(done.stdout).split().count("ok") == len(self._cluster.origins)

    def run(self) -> None:
        self._append()
        askers = [partial(self._ask, host) for host in self._cluster.hosts]
        with Crew([self._publish, *askers]) as load:
            for node in self._cluster.origins + self._cluster.hosts:
                load.work_for(STEP_S)
                began = time.time()
                node.stop()
                node.argv[0] = str(LACUNA)
                if node.role == "origin":
                    node.configure(send_rate=SEND_RATE)
                node.start()
                self._down[node.name] = (began, time.time())
                wait_until(self._origins_are_ok, "the origins")
            self._publisher = LACUNA
            load.work_for(3 * STEP_S)

    def _judge(self, query: Record) -> str:
        reply = query["reply"]
        if "rows" not in reply:
            began, ended = self._down[query["host"]]
            return "host down" if began <= query["time"] and query["sent"] <= ended else "refused"
        number = number_of(reply["versions"][TABLE])
        if any(c["number"] > number and c["time"] < query["sent"] for c in self._commits):
            return "old"
        hours = next(c["hours"] for c in self._commits if c["number"] == number)
        rows = hours * ROW_GROUPS * GROUP_ROWS
        return "right" if reply["rows"] == [[rows, sum(range(rows)), rows]] else "wrong"

    def report(self) -> bool:
        replies = self._replies.so_far()
        verdicts = Counter(map(self._judge, replies))
        longest_s = max(each["time"] - each["sent"] for each in replies)
        shared = sum(bool(each["reply"].get("bytes_from_peers")) for each in replies)
        print(f"{len(self._commits)} commits; {dict(verdicts)}; {shared} used peers")
        print(f"The longest wait was {longest_s:.1f} s", *self._cluster.crashes(), sep="\n")
        return verdicts.keys() <= {"right", "host down"} and not self._cluster.crashes()


def main(old: str) -> bool:
    folder = Path(tempfile.mkdtemp(prefix="upgrade-"))
    print(f"Replies and logs go to {folder}", flush=True)
    with Cluster(folder / "cluster", origins=5, hosts=4, program=Path(old)) as cluster:
        upgrade = Upgrade(cluster, folder, Path(old))
        upgrade.run()
        return upgrade.report()


if __name__ == "__main__":
    sys.exit(0 if main(*sys.argv[1:]) else 1)
