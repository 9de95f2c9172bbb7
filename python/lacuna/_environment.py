"""The variables in which a program gets a snapshot. The command line reads them too."""

import itertools
import json
import os
from collections.abc import Mapping
from pathlib import Path

_PREFIX = "LACUNA_SNAPSHOT_"
_EVERY_HOST = "*"
_VARIABLE_BYTES_MAX = 100_000  # Linux starts no program that has one over 128 KB.


def inherited(socket: Path) -> dict[str, str]:
    """The token of each table that this process was started with."""
    parts = (os.environ.get(f"{_PREFIX}{number}", "") for number in itertools.count())
    by_socket = json.loads("".join(itertools.takewhile(bool, parts)) or "{}")
    return {**by_socket.get(_EVERY_HOST, {}), **by_socket.get(str(socket.resolve()), {})}


def with_snapshot(variables: Mapping[str, str], tokens: Mapping[str, str]) -> dict[str, str]:
    text = json.dumps({_EVERY_HOST: tokens})
    starts = enumerate(range(0, len(text), _VARIABLE_BYTES_MAX))
    parts = {f"{_PREFIX}{n}": text[start : start + _VARIABLE_BYTES_MAX] for n, start in starts}
    return {key: value for key, value in variables.items() if not key.startswith(_PREFIX)} | parts
