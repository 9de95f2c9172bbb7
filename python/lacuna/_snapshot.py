"""Versions pinned for a whole study."""

import json
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Self

_FORMAT_KEY = "lacuna_snapshot"
_FORMAT_VERSION = 1


class Snapshot:
    """A token for each of some tables. Inside `with`, the host's queries read those versions.

    That holds for every thread that uses the same `Host`. Snapshots nest, and the innermost wins.
    """

    def __init__(self, versions: Mapping[str, str], active: list["Snapshot"]) -> None:
        self.versions = dict(versions)
        self._active = active

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes a small JSON file for `Host.load_snapshot`, on this machine or another."""
        document = {_FORMAT_KEY: _FORMAT_VERSION, "versions": self.versions}
        Path(path).write_text(json.dumps(document, indent=2) + "\n", encoding="utf-8")

    def __enter__(self) -> Self:
        self._active.append(self)
        return self

    def __exit__(self, *_: object) -> None:
        last = max(index for index, snapshot in enumerate(self._active) if snapshot is self)
        del self._active[last]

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
