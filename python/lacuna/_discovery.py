"""Finds the local host as the `lacuna` command does."""

import os
import tomllib
from pathlib import Path

from lacuna._errors import ConnectionLost

_DEFAULT_CONFIGS = ("~/.config/lacuna/config.toml", "/etc/lacuna/config.toml")


def find_socket(config: str | os.PathLike[str] | None = None) -> Path:
    return _socket_in(Path(config).expanduser() if config else _find())


def _find() -> Path:
    if named := os.environ.get("LACUNA_CONFIG"):
        return Path(named)
    for place in _DEFAULT_CONFIGS:
        if (path := Path(place).expanduser()).exists():
            return path
    raise ConnectionLost(
        f"found no config at {' or '.join(_DEFAULT_CONFIGS)}. "
        "Set LACUNA_CONFIG, or pass the host's config file to lacuna.connect().",
        "no_host",
    )


def _socket_in(config: Path) -> Path:
    try:
        settings = tomllib.loads(config.read_text(encoding="utf-8-sig"))
    except (OSError, ValueError) as error:
        raise ConnectionLost(f"cannot read the config {config}: {error}", "no_host") from None
    if "socket" not in settings:
        raise ConnectionLost(f"{config} has no `socket`. Use a host's config file.", "no_host")
    return config.parent / Path(settings["socket"]).expanduser()
