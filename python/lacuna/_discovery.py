"""Finds the local host as the `lacuna` command does."""

import os
import tomllib
from pathlib import Path

from lacuna._errors import ConnectionLost
from lacuna._host import Host, Timeout

_DEFAULT_CONFIGS = ("~/.config/lacuna/config.toml", "/etc/lacuna/config.toml")


def connect(
    config: str | os.PathLike[str] | None = None,
    *,
    socket: str | os.PathLike[str] | None = None,
    time_zone: str = "UTC",
    timeout: Timeout = None,
) -> Host:
    """Finds the host, and checks that it answers.

    Args:
        config: The host's config file. The default is $LACUNA_CONFIG, then
            ~/.config/lacuna/config.toml, then /etc/lacuna/config.toml.
        socket: The host's socket, in place of a config file.
        time_zone: For every query that names none. It is never taken from the machine.
        timeout: For every query that names none, in place of the host's.
    """
    host = Host(
        socket or _socket_in(Path(config).expanduser() if config else _find()), time_zone, timeout
    )
    host.status()
    return host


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
