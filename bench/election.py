"""Times how long latest queries wait through an election or a restart in a tier of five origins.

Each program has a cluster of its own, and they take each event in turn. The figure is the time from
the fault's start to the first answer that was asked for after it.
"""

import argparse
import contextlib
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import pyarrow
import pyarrow.parquet

from bench.releases import find_program
from harness.cluster import Cluster
from harness.host_client import HostConnection
from harness.node import Node
from harness.program import LACUNA
from harness.tier import catalog_leader, wait_settled

REST_S = 3
# The nodes that each event kills, and whether they start again at once.
EVENTS: dict[str, tuple[Callable[[Cluster], list[Node]], bool]] = {
    "etcd's leader dies": (lambda cluster: [catalog_leader(cluster)], False),
    "all of etcd restarts": (lambda cluster: cluster.catalogs, True),
    "all origins restart": (lambda cluster: cluster.origins, True),
}


def await_answer(host: Node) -> None:
    with contextlib.closing(HostConnection(host.socket, 60)) as connection:
        while "rows" not in (reply := connection.call("/v1/query", {"sql": "FROM t"})):
            assert reply.get("refused") == "stale", reply
        assert reply["rows"] == [[1]], reply


def time_event(cluster: Cluster, event: str) -> float:
    choose, restart = EVENTS[event]
    await_answer(cluster.host)
    victims = choose(cluster)
    began = time.monotonic()
    for node in victims:
        node.kill()
    for node in victims if restart else ():
        node.start(wait=False)
    await_answer(cluster.host)
    seconds = time.monotonic() - began
    for node in () if restart else victims:
        node.start()
    time.sleep(REST_S)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser("bench.election", description=__doc__)
    parser.add_argument("--against", default="release", help="a program, or a commit to build")
    parser.add_argument("--rounds", type=int, default=10)
    options = parser.parse_args()
    programs = {"this build": LACUNA, options.against: find_program(options.against)}
    seconds = defaultdict(list)
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        pyarrow.parquet.write_table(pyarrow.table({"x": [1]}), folder / "one.parquet")
        clusters = {}
        for index, (name, program) in enumerate(programs.items()):
            clusters[name] = stack.enter_context(Cluster(folder / str(index), 5, program=program))
            clusters[name].publish("t", folder / "one.parquet")
            wait_settled(clusters[name])
        for _ in range(options.rounds):
            for event in EVENTS:
                for name, cluster in clusters.items():
                    seconds[event, name].append(time_event(cluster, event))
    for (event, name), times in seconds.items():
        spread = f"{min(times):.2f} to {max(times):.2f}"
        print(f"{event}, {name}: median {statistics.median(times):.2f} s ({spread})")


if __name__ == "__main__":
    main()
