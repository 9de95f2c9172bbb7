"""Reads and writes the flat TOML config files."""

import json
import tomllib
from pathlib import Path
from typing import Any


def read_config(path: Path) -> dict[str, Any]:
    return tomllib.loads(path.read_text())


def write_config(path: Path, settings: dict[str, Any]) -> None:
    """A setting of None is left out."""
    lines = [
        f"{key} = {json.dumps(value, default=str, ensure_ascii=False)}\n"
        for key, value in settings.items()
        if value is not None
    ]
    path.write_text("".join(lines))
