"""Times latest queries and commits while the site of etcd's leader is lossy or cut off. Needs root.

Three sites each have a member of etcd and some origins. Two hosts and a publisher stand elsewhere.
Each round gives the longest wait of a query, and the longest gap between commits.
"""

import argparse
import contextlib
import itertools
import json
import math
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow
import pyarrow.parquet

from harness.deployment import Placement, node_of_bundle, write_bundles
from harness.host_client import HostConnection
from harness.network import Network
from harness.program import LACUNA, command_line, wait_until
from harness.tokens import number_of

SITES = 3
HOSTS = ("host-0", "host-1")
REST_S = 4
Answer = tuple[float, float, int | None]  # Sent, answered, and the version unless it was refused.


class Tier(contextlib.ExitStack):
    def __init__(self, folder: Path, origins: int, labels: bool) -> None:
        super().__init__()
        self._folder = folder
        self._files = itertools.count()
        counts = {"catalog": SITES, "origin": origins}
        self._site_of = {f"{role}-{i}": i % SITES for role in counts for i in range(counts[role])}
        self._network = self.enter_context(Network([*self._site_of, *HOSTS, "publisher"]))
        machines = self._network.machines
        places = [Placement(name, name.split("-")[0], machines[name].address) for name in machines]
        write_bundles(folder, places)
        self.nodes = {}
        for place in places[:-1]:
            enter = machines[place.name].enter
            node = node_of_bundle(folder / place.name, place.role, LACUNA, enter)
            if labels and place.role == "origin":
                node.configure(site=f"site-{self._site_of[place.name]}")
            node.start(wait=False)
            self.callback(node.kill)
            self.nodes[place.name] = node

    def _run(self, *line: str | Path) -> subprocess.CompletedProcess[str]:
        command = command_line(*line, config=self._folder / "publisher/config.toml")
        enter = self._network.machines["publisher"].enter
        return subprocess.run([*enter, *command], capture_output=True, text=True)

    def publish(self) -> bool:
        number = next(self._files)
        file = self._folder / f"{number}.parquet"
        pyarrow.parquet.write_table(pyarrow.table({"x": [number]}), file)
        return self._run("publish", "t", file, f"--state-dir={self._folder}/state").returncode == 0

    def leaders(self) -> list[str]:
        members = json.loads(self._run("cluster", "status", "--json").stdout)["catalog"]
        addresses = {each["address"] for each in members if each["leads"]}
        return [name for name, node in self.nodes.items() if node.address in addresses]

    @contextlib.contextmanager
    def losing(self, member: str, percent: int) -> Iterator[None]:
        """Of the packets between that member's site and all else."""
        names = (name for name, site in self._site_of.items() if site == self._site_of[member])
        site = ", ".join(self._network.machines[name].address for name in names)
        chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        rules = "".join(
            f"ip {inside} {{ {site} }} ip {outside} != {{ {site} }} {chance} drop\n"
            for inside, outside in itertools.permutations(("saddr", "daddr"))
        )
        chain = f"chain forward {{\ntype filter hook forward priority 0\n{rules}}}"
        nft = [*self._network.enter_router, "nft", "-f-"]
        subprocess.run(nft, input=f"table ip loss {{\n{chain}\n}}\n", text=True, check=True)
        yield
        subprocess.run(nft, input="delete table ip loss\n", text=True, check=True)


def keep_asking(socket: Path, stop: threading.Event) -> list[Answer]:
    answers = []
    with contextlib.closing(HostConnection(socket, 60)) as connection:
        while not stop.wait(0.05):
            sent = time.monotonic()
            reply = connection.call("/v1/query", {"sql": "SELECT count(*) FROM t"})
            number = number_of(reply["versions"]["t"]) if "rows" in reply else None
            answers.append((sent, time.monotonic(), number))
    return answers


def keep_publishing(tier: Tier, stop: threading.Event) -> list[float]:
    times = []
    while not stop.wait(0.1):
        if tier.publish():
            times.append(time.monotonic())
    return times


def run_round(tier: Tier, percent: int, seconds: float) -> tuple[float, float]:
    stop = threading.Event()
    with ThreadPoolExecutor() as pool:
        asking = [pool.submit(keep_asking, tier.nodes[name].socket, stop) for name in HOSTS]
        publishing = pool.submit(keep_publishing, tier, stop)
        time.sleep(REST_S)
        leaders: list[str] = []
        while not leaders:
            leaders = tier.leaders()
        with tier.losing(leaders[0], percent):
            began = time.monotonic()
            time.sleep(seconds)
            stop.set()
            answers = [answer for each in asking for answer in each.result()]
            commits = [began, *(each for each in publishing.result() if each > began)]
    shown = [(sent, done, number) for sent, done, number in answers if number]
    for sent, _, number in shown:
        assert all(done >= sent or earlier <= number for _, done, earlier in shown), "went back"
    wait_s = max(done - sent if number else math.inf for sent, done, number in answers)
    ends = [*commits, max(commits[-1], began + seconds)]
    return wait_s, max(later - earlier for earlier, later in itertools.pairwise(ends))


def main() -> None:
    parser = argparse.ArgumentParser("bench.lost_site", description=__doc__)
    parser.add_argument("--origins", type=int, default=12)
    parser.add_argument("--loss", type=int, default=50, help="in percent, each way")
    parser.add_argument("--rounds", type=int, default=10)
    parser.add_argument("--seconds", type=float, default=12, help="of each round's loss")
    parser.add_argument("--no-labels", action="store_true", help="for a release without sites")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        Tier(Path(folder), options.origins, not options.no_labels) as tier,
    ):
        wait_until(tier.publish, "the tier")
        rounds = []
        for _ in range(options.rounds):
            rounds.append(run_round(tier, options.loss, options.seconds))
            print("query {:.2f} s, commit {:.2f} s".format(*rounds[-1]), flush=True)
    for what, times in zip(("query", "commit"), zip(*rounds, strict=True), strict=True):
        print(f"{what}: median {statistics.median(times):.2f} s, at most {max(times):.2f}")


if __name__ == "__main__":
    main()
