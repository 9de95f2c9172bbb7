"""What the herd benchmark needs of each system that it times."""

import abc
import contextlib
import math
import shutil
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from bench.herd.workloads import Ask, Plan, Shape
from bench.ticks import Question
from harness.network import Machine, Network
from harness.node import Node

HOST_TIMEOUT_S = 1200


def machine_names(role: str, count: int) -> list[str]:
    return [f"{role}-{index}" for index in range(count)]


class System(abc.ABC):
    def __init__(self, shape: Shape, plan: Plan, network: Network, folder: Path) -> None:
        self.shape = shape
        self.plan = plan
        self.network = network
        self.folder = folder
        self.hosts: list[Node] = []
        self.origins: list[Node] = []
        self.stored_bytes: dict[Question, int] = {}  # What each needs, if files were re-encoded.
        self.cleanup = contextlib.ExitStack()

    @abc.abstractmethod
    def start(self) -> None:
        """Starts every process and publishes the plan's files. Links are not yet capped."""

    @abc.abstractmethod
    def ask(self, host: int, question: Question) -> bool:
        """Whether the host answered. A wrong answer raises."""

    def wait_s(self, ask: Ask) -> float:
        """Asks now. A refusal, or a host that has gone, is an infinite wait."""
        sent = time.monotonic()
        with contextlib.suppress(OSError):
            if self.ask(ask.host, ask.question):
                return time.monotonic() - sent
        return math.inf

    def can_run(self, plan: Plan) -> bool:
        return True

    def move_on_to(self, plan: Plan) -> None:
        """Replaces the data of a started system with another plan's."""
        self.cleanup.close()
        shutil.rmtree(self.folder)
        self.plan = plan
        self.start()

    def append(self) -> None:
        """Publishes the plan's appended files."""
        raise NotImplementedError

    def check(self) -> None:  # noqa: B027
        """Checks, after the timing, what `ask` could not."""

    def origin_counts(self) -> dict[str, float]:
        """The running origins' counts so far of "requests" from hosts and "relays" of them."""
        return {}

    def machines(self, role: str, count: int) -> list[Machine]:
        return [self.network.machines[name] for name in machine_names(role, count)]

    def launch(self, machine: Machine, argv: Sequence[str | Path]) -> Node:
        """Starts a program that is not Lacuna. It is driven by lines of JSON, with `Node.tell`."""
        folder = self.folder / machine.name
        folder.mkdir(parents=True, exist_ok=True)
        command = [*machine.enter, *map(str, argv)]
        node = Node(machine.name, "other", command, folder, folder, folder / "log", machine.address)
        node.start(wait=False, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=folder)
        self.cleanup.callback(node.kill)
        return node
