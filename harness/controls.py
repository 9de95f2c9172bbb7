"""Decides when things happen in a node: its chores, its pause points and its clock.

The node must have been started with `--test-controls`, and with `--test-clock` for its clock. See
`Cluster`, and src/base/test_controls.h for the exact meaning of each call.
"""

import contextlib
import functools
import math
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from harness.host_client import connect_unix
from harness.program import wait_until

CONTROLS_FLAG = "--test-controls="
CALL_TIMEOUT_S = 60
STEP_S = 0.05


@functools.cache
def has_controls(program: Path) -> bool:
    """Releases up to 0.5.0 have none."""
    line = [str(program), "--test-clock=1", "cluster", "up"]  # It lacks --dir, and starts nothing.
    return b"--test-clock" not in subprocess.run(line, capture_output=True).stderr


class Controls:
    def __init__(self, path: Path, is_running: Callable[[], bool]) -> None:
        self._path = path
        self._is_running = is_running

    def run_chores(self, *names: str) -> None:
        """Runs those chores, or all, and returns once they find nothing more to do."""
        self._call("chores", *names)

    @contextlib.contextmanager
    def holding(self, name: str) -> Iterator[Callable[[], None]]:
        """Within the block, the first thread to reach that pause point waits there, or that chore
        runs only when `run_chores` says. It gives a function that waits for the thread."""
        self._call("hold", name)
        try:
            yield lambda: self._call("await", name)
        finally:
            self._undo("release", name)

    def advance(self, seconds: float) -> None:
        """Moves the node's clocks ahead, as if that time had passed. A restart undoes it."""
        self._call("advance", str(seconds))

    def let_pass(self, seconds: float) -> None:
        """For a clock that stands: it moves on by exactly so much, in small steps at about the real
        pace, so that waits which follow each other all get their turn."""
        steps = math.ceil(seconds / STEP_S)
        for _ in range(steps):
            time.sleep(STEP_S)
            self.advance(seconds / steps)

    def set_rate(self, rate: float) -> None:
        """The node's timers run at that many seconds for each real one. At 0, none comes due."""
        self._call("rate", str(rate))

    @contextlib.contextmanager
    def clock_at(self, rate: float) -> Iterator[None]:
        self.set_rate(rate)
        try:
            yield
        finally:
            self._undo("rate", "1")

    def _undo(self, *words: str) -> None:
        with contextlib.suppress(ConnectionError):  # The test may have ended the node.
            self._call(*words)

    def _listens(self) -> bool:
        with contextlib.suppress(OSError), connect_unix(self._path):
            return True
        return False

    def _call(self, *words: str) -> None:
        call = " ".join(words)
        wait_until(lambda: self._listens() or not self._is_running(), "the node's controls")
        with connect_unix(self._path, CALL_TIMEOUT_S) as connection:
            connection.sendall(call.encode())
            connection.shutdown(socket.SHUT_WR)
            try:
                reply = connection.recv(4096).decode()
            except TimeoutError:
                raise TimeoutError(f"waited {CALL_TIMEOUT_S} s for '{call}'") from None
        if not reply:
            raise ConnectionError(f"the node ended during '{call}'")
        if reply != "ok":
            raise RuntimeError(f"the node refused '{call}': {reply}")
