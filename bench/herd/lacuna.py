"""A Lacuna cluster, asked through each host's socket."""

import contextlib
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bench.herd.system import HOST_TIMEOUT_S, System
from bench.herd.workloads import Plan, Shape
from bench.ticks import Question, keep_encoding, same_rows
from harness.deployment import Placement, node_of_bundle, write_bundles
from harness.host_client import HostConnection
from harness.metrics import metric_sum
from harness.network import Network
from harness.node import Node
from harness.program import Argument, run, wait_until
from harness.tokens import number_of

METRICS = "127.0.0.1:9100"


class Lacuna(System):
    def __init__(
        self,
        shape: Shape,
        plan: Plan,
        network: Network,
        folder: Path,
        program: Path,
        host_settings: dict[str, object],
        fetch_only: bool,
        encode: bool = False,
        mirrors: Path | None = None,
    ) -> None:
        super().__init__(shape, plan, network, folder)
        self._program = program
        self._host_settings = host_settings
        self._fetch_only = fetch_only
        self._encode = encode
        self._mirrors = mirrors
        self._can_follow = "--follow" in run("host", "--help", program=program).stdout
        self._fetched: list[tuple[int, Question]] = []
        self._tokens: list[str] = []
        self.budgets_bytes: list[int] = []  # of each host, if they differ
        self.follows = False  # Otherwise nothing is fetched before the first query is sent.

    def start(self) -> None:
        # One catalog member is enough here, where it never fails.
        machines = {
            name: machine
            for name, machine in self.network.machines.items()
            if name != "catalog" or self.shape.origins > 1
        }
        placements = [Placement(n, n.split("-")[0], m.address) for n, m in machines.items()]
        write_bundles(self.folder, placements, self._program)
        self._start_all(placements, "catalog", {})
        self.origins = self._start_all(placements, "origin", {"metrics_listen": METRICS})
        self.wait_for_origins()
        # The hosts share this machine, so none may take all of its cores or disk.
        settings = {"threads": 2, "disk_budget": "4G", **self._host_settings}
        if self._can_follow:
            settings["follow"] = self.following()
        self.hosts = self._start_all(placements, "host", settings)
        if earlier := self.plan.earlier_question:
            self.publish(*self.plan.replaced_files)
            with ThreadPoolExecutor(len(self.hosts)) as pool:
                assert all(pool.map(lambda host: self.ask(host, earlier), range(len(self.hosts))))
        removals = [f"--remove={file.name}" for file in self.plan.replaced_files]
        self._tokens.clear()
        self.publish(*self._under_replaced_names(), *removals)

    def wait_for_origins(self) -> None:
        wait_until(lambda: all(self._fetch(o, "health") for o in self.origins), "the origins")

    def _under_replaced_names(self) -> list[Path]:
        """A file takes the place of another by having its name."""
        if not self.plan.replaced_files:
            return self.plan.files
        (folder := self.folder / "replacements").mkdir(exist_ok=True)
        links = [folder / old.name for old in self.plan.replaced_files]
        for link, file in zip(links, self.plan.files, strict=True):
            link.unlink(missing_ok=True)
            link.symlink_to(file.resolve())
        return links

    def _start_all(
        self, placements: list[Placement], role: str, settings: dict[str, object]
    ) -> list[Node]:
        nodes = [
            node_of_bundle(self.folder / p.name, role, self._program, self._enter(p.name))
            for p in placements
            if p.role == role
        ]
        for index, node in enumerate(nodes):
            if role == "host" and self.budgets_bytes:
                settings = settings | {"disk_budget": str(self.budgets_bytes[index])}
            if role == "host" and self._mirrors:
                data = self.cleanup.enter_context(tempfile.TemporaryDirectory(dir=self._mirrors))
                settings = settings | {"data": data}
            if settings:
                node.configure(**settings)
            node.start(wait=False)
            self.cleanup.callback(node.kill)
        if role == "host":
            for node in nodes:
                node.wait_ready()
        return nodes

    def following(self) -> bool:
        return self._can_follow and bool(self._host_settings.get("follow", self.follows))

    def idle(self) -> bool:
        """Whether no host is fetching ahead."""
        statuses = (HostConnection(host.socket).call("/v1/status") for host in self.hosts)
        return not (self.following() and any(status["following"]["busy"] for status in statuses))

    def _enter(self, name: str) -> list[str]:
        enter, count = self.network.machines[name].enter, self.shape.host_cores
        if not count or not name.startswith("host-"):
            return enter
        cores, first = sorted(os.sched_getaffinity(0)), int(name.split("-")[1]) * count
        own = (str(cores[at % len(cores)]) for at in range(first, first + count))
        return [*enter, "taskset", "-c", ",".join(own)]

    def run_publisher(self, *arguments: Argument) -> str:
        command = [self._program, *arguments, "--config", self.folder / "publisher/config.toml"]
        return subprocess.check_output([*self._enter("publisher"), *map(str, command)], text=True)

    def publish(self, *arguments: Argument) -> None:
        flags = () if self._encode else keep_encoding(self._program)
        self._tokens.append(self.run_publisher("publish", "ticks", *arguments, *flags).strip())

    def append(self) -> None:
        self.publish(*self.plan.appended_files)

    def move_on_to(self, plan: Plan) -> None:
        self.plan = plan
        self.publish(*plan.files, "--replace-all")
        for host in self.hosts:
            HostConnection(host.socket).call("/v1/evict", {"all": True})

    def ask(self, host: int, question: Question) -> bool:
        if self._fetch_only:
            self._fetched.append((host, question))
        return self._call("fetch" if self._fetch_only else "query", host, question) is not None

    def fetch(self, host: int, question: Question) -> None:
        assert self._call("fetch", host, question)

    def check(self) -> None:
        while self._fetched:
            host, question = self._fetched.pop()
            if self.hosts[host].running():
                reply = self._call("query", host, question)
                assert reply and reply["stats"]["bytes_fetched"] == 0, reply

    def _call(self, call: str, host: int, question: Question) -> dict[str, Any] | None:
        """None for a refusal."""
        confirmed = self._tokens[-1]
        with contextlib.closing(HostConnection(self.hosts[host].socket, HOST_TIMEOUT_S)) as link:
            reply = link.call(f"/v1/{call}", {"sql": question.sql()})
        if "refused" in reply:
            print(f"host-{host}: {reply}")
            return None
        assert "versions" in reply, reply
        assert call == "fetch" or same_rows(reply["rows"], question.expected), reply
        assert number_of(reply["versions"]["ticks"]) >= number_of(confirmed), reply
        if self._encode:
            self.stored_bytes[question] = reply["stats"]["bytes_needed"]
        return reply

    def _fetch(self, origin: Node, page: str) -> str:
        command = [*self._enter(origin.name), "curl", "-sf", "--noproxy", "*", f"{METRICS}/{page}"]
        return subprocess.run(command, capture_output=True, text=True).stdout

    def origin_counts(self) -> dict[str, float]:
        pages = "\n".join(self._fetch(origin, "metrics") for origin in self.origins)
        return {
            "requests": metric_sum(pages, "lacuna_origin_requests_total", role="host"),
            "relays": metric_sum(pages, "lacuna_origin_announcements_forwarded_total"),
        }
