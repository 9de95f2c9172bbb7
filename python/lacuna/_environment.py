"""The variables in which a program gets its snapshots. The command line reads them too."""

import itertools
import json
from collections.abc import Mapping, MutableMapping
from typing import Any

# A token for each table, or None where two snapshots disagree.
Tokens = dict[str, str | None]
# By the host's socket.
BySocket = dict[str, Tokens]
EVERY_HOST = "*"

_VARIABLE = "LACUNA_SNAPSHOT_{}"
_VARIABLE_BYTES_MAX = 100_000  # Linux starts no program that has one over 128 KB.


def for_socket(snapshots: BySocket, socket: str) -> Tokens:
    return snapshots.get(EVERY_HOST, {}) | snapshots.get(socket, {})


def read(variables: Mapping[Any, Any]) -> BySocket:
    parts = (variables.get(_VARIABLE.format(number), "") for number in itertools.count())
    return dict(json.loads("".join(itertools.takewhile(bool, parts)) or "{}"))


def write(variables: MutableMapping[Any, Any], snapshots: BySocket) -> None:
    text = json.dumps(snapshots) if snapshots else ""
    for number in itertools.count():
        name = _VARIABLE.format(number)
        if part := text[number * _VARIABLE_BYTES_MAX :][:_VARIABLE_BYTES_MAX]:
            if variables.get(name) != part:
                variables[name] = part
        elif variables.pop(name, None) is None:
            return
