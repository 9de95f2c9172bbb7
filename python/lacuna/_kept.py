"""The connection for which a host keeps a client's results."""

import os
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from lacuna._errors import QueryError
from lacuna._transport import Json, Reply, call_json


class Kept:
    """It opens with the first result. A copy in another process has no results."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._calls: dict[int, Reply] = {}  # by process

    def __reduce__(self) -> tuple[type["Kept"], tuple[()]]:
        return Kept, ()

    @property
    def connection(self) -> str | None:
        call = self._calls.get(os.getpid())
        return call.head["connection"] if call else None

    def keep(self, socket: Path, run: Callable[[], Json]) -> Json:
        """Calls `run` with a connection open, and with a new one if the host has lost that."""
        known = self._open(socket, None)
        try:
            return run()
        except QueryError as error:
            if error.reason != "no_such_connection":
                raise
        self._open(socket, known)
        return run()

    def forget(self, socket: Path, name: str | None) -> None:
        if name is not None:
            call_json(socket, "forget", {"connection": self._open(socket, None), "name": name})
            return
        with suppress(KeyError):
            self._calls.pop(os.getpid()).close()

    def _open(self, socket: Path, lost: str | None) -> str | None:
        with self._lock:
            if self.connection == lost:
                call = Reply(socket, "connect", [(b"Q", b"{}")], None)
                call.await_head()
                self._calls[os.getpid()] = call
            return self.connection
