"""Waiting for a table's next version."""

import math
import time
from collections.abc import Iterator
from pathlib import Path

from lacuna._transport import call_json

_CALL_SECONDS = 20


def watch_table(
    socket: Path, table: str, after: str | None, timeout: float | None
) -> Iterator[str]:
    last = after or ""
    while token := _next_version(socket, table, last, math.inf if timeout is None else timeout):
        yield token
        last = token


def _next_version(socket: Path, table: str, last: str, timeout: float) -> str | None:
    deadline = time.monotonic() + timeout
    while True:
        seconds = math.ceil(max(0, min(_CALL_SECONDS, deadline - time.monotonic())))
        reply = call_json(socket, "watch", {"table": table, "after": last, "wait_seconds": seconds})
        if reply["version"] != last:
            return str(reply["version"])
        if time.monotonic() >= deadline:
            return None
