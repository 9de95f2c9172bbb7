"""The connection for which a host keeps a client's results."""

import json
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from lacuna._errors import QueryError
from lacuna._transport import Json, Reply, call_json


@dataclass
class _Connection:
    call: Reply
    names: set[str]  # With those that an earlier connection has lost, which the host refuses.


class Kept:
    """It opens with the first result. A copy in another process has no results."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._connections: dict[int, _Connection] = {}  # by process

    def __reduce__(self) -> tuple[type["Kept"], tuple[()]]:
        return Kept, ()

    @property
    def connection(self) -> str | None:
        own = self._connections.get(os.getpid())
        return own.call.head["connection"] if own else None

    @contextmanager
    def reopening(self, socket: Path) -> Iterator[None]:
        """If a call fails because the host has lost the connection, the next has a new one."""
        known = self.connection
        try:
            yield
        except QueryError as error:
            if error.reason == "no_such_connection":
                self._open(socket, known)
            raise

    def keep(self, socket: Path, run: Callable[[], Json]) -> Json:
        """Calls `run` with a connection open. The user hears of any loss that took results."""
        names = self._open(socket, None)
        reply = self._call(socket, run, may_repeat=not names)
        names.add(reply["name"])
        return reply

    def forget(self, socket: Path, name: str | None) -> None:
        if name is None:
            with suppress(KeyError):
                self._connections.pop(os.getpid()).call.close()
            return

        def run() -> Json:
            return call_json(socket, "forget", {"connection": self.connection, "name": name})

        names = self._open(socket, None)
        names.discard(self._call(socket, run, may_repeat=names <= {name.lower()})["name"])

    def _call(self, socket: Path, run: Callable[[], Json], may_repeat: bool) -> Json:
        try:
            with self.reopening(socket):
                return run()
        except QueryError as error:
            if error.reason != "no_such_connection" or not may_repeat:
                raise
        return run()

    def _open(self, socket: Path, lost: str | None) -> set[str]:
        with self._lock:
            own = self._connections.get(os.getpid())
            if own is None or self.connection == lost:
                names = own.names if own else set()
                request = json.dumps({"lost": sorted(names)} if names else {})
                call = Reply(socket, "connect", [(b"Q", request.encode())], None)
                call.await_head()
                own = self._connections[os.getpid()] = _Connection(call, names)
            return own.names
