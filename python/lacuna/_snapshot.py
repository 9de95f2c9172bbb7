"""Versions pinned for a whole study."""

import json
import os
from collections.abc import Mapping
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any, Self

from lacuna import _handover, _held

_FORMAT_KEY = "lacuna_snapshot"
_FORMAT_VERSION = 1


class Snapshot:
    """A token for each of some tables. Inside `with`, the host's queries read those versions.

    So does the work that the block hands out: threads, processes and the tasks of pools, however
    late they run. Snapshots nest, and the innermost wins.
    """

    def __init__(self, versions: Mapping[str, str], scope: _held.Scope | None) -> None:
        self.versions = dict(versions)
        self._scope = scope
        self._uses: dict[_held.Block, AbstractContextManager[_held.Block]] = {}

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes a small JSON file for `Host.load_snapshot`, on this machine or another."""
        document = {_FORMAT_KEY: _FORMAT_VERSION, "versions": self.versions}
        Path(path).write_text(json.dumps(document, indent=2) + "\n", encoding="utf-8")

    def __enter__(self) -> Self:
        _handover.install()
        use = _held.opened(self.versions, self._scope)
        self._uses[use.__enter__()] = use
        return self

    def __exit__(self, *_: object) -> None:
        _handover.install()
        # Several threads may have it open.
        here = [block for block in _held.held.get().own if block in self._uses]
        self._uses.pop((here or list(self._uses))[-1]).__exit__(None, None, None)

    def __reduce__(self) -> tuple[Any, ...]:
        # Elsewhere the host's socket may have another path, so a copy holds for every host.
        return Snapshot, (self.versions, None)

    def __repr__(self) -> str:
        return f"<lacuna.Snapshot: {', '.join(self.versions.values())}>"


def read_versions(path: str | os.PathLike[str]) -> dict[str, str]:
    document = json.loads(Path(path).read_text(encoding="utf-8"))
    if not isinstance(document, dict) or _FORMAT_KEY not in document:
        raise ValueError(f"{path} is not a snapshot; write one with Snapshot.save")
    if document[_FORMAT_KEY] != _FORMAT_VERSION:
        raise ValueError(
            f"{path} has format {document[_FORMAT_KEY]!r}, and this release reads format "
            f"{_FORMAT_VERSION}; upgrade the older Lacuna"
        )
    return dict(document["versions"])
