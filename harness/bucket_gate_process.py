"""A BucketGate in a process of its own, so that a busy caller is no outage of the bucket."""

import contextlib
import multiprocessing
import os
from multiprocessing.connection import Connection

from harness.bucket_gate import BucketGate
from harness.network import Machine


def _serve(target: str, near: Machine | None, caller: Connection) -> None:
    # Its threads take turns, so whenever one waits for a processor, every request does.
    with contextlib.suppress(PermissionError):
        os.nice(-15)
    gate = BucketGate(target, near)
    caller.send(gate.address)
    with contextlib.suppress(EOFError, KeyboardInterrupt):
        while True:
            method, arguments = caller.recv()
            caller.send(getattr(gate, method)(*arguments))


class BucketGateProcess:
    """Each call returns once it has taken effect. Not thread-safe."""

    def __init__(self, target: str, near: Machine | None = None) -> None:
        context = multiprocessing.get_context("spawn")
        self._gate, theirs = context.Pipe()
        self._process = context.Process(target=_serve, args=(target, near, theirs), daemon=True)
        self._process.start()
        theirs.close()
        self.address: str = self._gate.recv()

    def set(self, attribute: str, value: object) -> None:
        self._call("__setattr__", attribute, value)

    def heal(self) -> None:
        self._call("heal")

    def deliver_deletions(self) -> None:
        self._call("deliver_deletions")

    def close(self) -> None:
        self._process.kill()
        self._process.join()

    def _call(self, method: str, *arguments: object) -> None:
        self._gate.send((method, arguments))
        self._gate.recv()
