"""Racks or sites: which nodes stand in each, and the faults that strike a whole one."""

import contextlib
import threading
import time
from dataclasses import dataclass

from harness.program import wait_until
from torture import catalog, queries
from torture.clients import Caller
from torture.faults import Faults, Lasting
from torture.layout import role_of
from torture.sources import TABLES

KINDS = ("domain_kill", "domain_lossy", "domain_empty", "domain_cut", "domain_old")
OF_LINKS = {"domain_cut", "domain_lossy"}
LOSES_DISKS = {"domain_empty", "domain_old"}
LOSS_PERCENT = 50
COMMIT_WAIT_S = 60
ON_WRONG_DISK_S = 3
PULSE_S = 0.1


@dataclass
class DomainFaults(Faults):
    """Its targets are one domain's nodes. Each fault lasts until the others have committed."""

    def _await_survivors_commit(self) -> None:
        others = [each for name, each in self.publishers.items() if name not in self.targets]
        for publisher in others:
            publisher.confirmed.clear()
        with contextlib.suppress(TimeoutError):  # The checks report it.
            wait_until(lambda: any(p.confirmed.is_set() for p in others), "", COMMIT_WAIT_S)

    def outlast(self, least_s: float) -> None:
        time.sleep(least_s)
        self._await_survivors_commit()

    def domain_kill(self) -> contextlib.AbstractContextManager[None]:
        return self.kill()

    def domain_cut(self) -> contextlib.AbstractContextManager[None]:
        return self._cut(self._others)

    def domain_lossy(self) -> contextlib.AbstractContextManager[None]:
        return self._cut(self._others, LOSS_PERCENT)

    @contextlib.contextmanager
    def domain_empty(self) -> Lasting:
        with self.empty_disk():
            yield
        self._replace_members()

    @contextlib.contextmanager
    def domain_old(self) -> Lasting:
        with self.kill():
            self._copy_disks()
        self._await_survivors_commit()
        with self.kill():
            self._restore_disks()
            yield
        self._replace_members()

    def _replace_members(self) -> None:
        """etcd ends on a disk that has gone back, sooner or later. Until then it can vote."""
        time.sleep(ON_WRONG_DISK_S)
        others = [self.rig.nodes[n].address for n in self._others if role_of(n) == "catalog"]
        for member in (node for node in self._nodes if node.role == "catalog"):
            with self._of([member.name]).kill():
                member.destroy()
                catalog.rejoin(member, others, self.rig.enter(member.name))


def take_pulse(caller: Caller, stop: threading.Event) -> None:
    """On a host in no domain. The query needs no chunk, so its wait is that for the head."""
    while not stop.wait(PULSE_S):
        caller.ask(queries.count(TABLES[0]), pulse=True)
