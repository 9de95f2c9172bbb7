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
        library = LACUNA.parent.parent / "libsick_machine.so"
        node.stop()
        node.start(
            env=os.environ | {"LD_PRELOAD": str(library), "LACUNA_FAULTS": str(self._faults)}
        )

    def lose_route_to(self, other: Node) -> None:
        """Restarts the other node, to end the connections that are open."""
        (self._faults / f"no-route-{other.address.rsplit(':', 1)[1]}").touch()
        other.restart()

    @contextlib.contextmanager
    def disk(self, does: str) -> Iterator[None]:
        """Within the block, each sync of its disk "hangs" or "fails"."""
        fault = self._faults / f"disk-{does}"
        fault.touch()
        try:
            yield
        finally:
            fault.unlink()
