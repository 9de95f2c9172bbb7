"""Faults of a node's disk and routes that leave its process answering."""

import contextlib
import os
from collections.abc import Iterator

from harness.node import Node
from harness.program import LACUNA


class SickMachine:
    """Restarts the node under torture/sick_machine.cc."""

    def __init__(self, node: Node) -> None:
        self._faults = node.config.parent / "faults"
        self._faults.mkdir()
        self._node = node
        node.stop()
        self.start()

    def start(self) -> None:
        library = LACUNA.parent.parent / "libsick_machine.so"
        self._node.start(
            env=os.environ | {"LD_PRELOAD": str(library), "LACUNA_FAULTS": str(self._faults)}
        )

    def lose_route_to(self, other: Node) -> None:
        """Restarts the other node, to end the connections that are open."""
        (self._faults / f"no-route-{other.address.rsplit(':', 1)[1]}").touch()
        other.restart()

    def mend_routes(self) -> None:
        for fault in self._faults.glob("no-route-*"):
            fault.unlink()

    def has_hung(self) -> bool:
        """Whether a sync has ever waited for a disk that hangs."""
        return (self._faults / "has-hung").exists()

    @contextlib.contextmanager
    def disk(self, does: str) -> Iterator[None]:
        """Within the block, each sync of its disk "hangs", "fails" or "is-slow".

        With "is-full", writes to its files fail. With "lists-nothing", listing a folder hangs.
        """
        fault = self._faults / f"disk-{does}"
        fault.touch()
        try:
            yield
        finally:
            fault.unlink()
