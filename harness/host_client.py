"""The host's socket API, with nothing in between."""

import http.client
import json
import os
import socket
from pathlib import Path
from typing import Any


def connect_unix(path: Path, timeout_s: float = 300) -> socket.socket:
    """Goes by way of the folder's descriptor, since a socket's path is limited to 108 bytes."""
    folder = os.open(path.parent, os.O_PATH)
    connection = socket.socket(socket.AF_UNIX)
    try:
        connection.connect(f"/proc/self/fd/{folder}/{path.name}")
    except OSError:
        connection.close()
        raise
    finally:
        os.close(folder)
    connection.settimeout(timeout_s)
    return connection


class HostConnection(http.client.HTTPConnection):
    """One kept-alive connection. Not thread-safe."""

    def __init__(self, socket_path: Path, timeout_s: float = 300) -> None:
        super().__init__("host")
        self._socket_path = socket_path
        self._timeout_s = timeout_s

    def connect(self) -> None:
        self.sock = connect_unix(self._socket_path, self._timeout_s)

    def call(self, path: str, body: dict[str, Any] | None = None) -> dict[str, Any]:
        """GETs, or POSTs `body`. Returns the JSON reply, be it an answer or a refusal."""
        if body is None:
            self.request("GET", path)
        else:
            self.request("POST", path, json.dumps(body).encode())
        reply: dict[str, Any] = json.load(self.getresponse())
        return reply

    def query(self, sql: str, **options: Any) -> dict[str, Any]:
        return self.call("/v1/query", {"sql": sql, **options})
