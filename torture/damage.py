"""What a bad disk or a careless user does to a node's files."""

import contextlib
import os
import random
from collections.abc import Iterable
from pathlib import Path


def _flip(path: Path, size: int, draw: random.Random) -> None:
    """One bit in every few KB, in the first part of the file or in all of it."""
    with path.open("r+b", buffering=0) as file:
        for offset in range(
            draw.randrange(min(size, 3000)), draw.choice([size * 3 // 4, size]), 3001
        ):
            byte = os.pread(file.fileno(), 1, offset)
            os.pwrite(file.fileno(), bytes(value ^ 0x10 for value in byte), offset)


def _zero(path: Path, size: int, draw: random.Random) -> None:
    with path.open("r+b") as file:
        file.seek(offset := draw.randrange(size))
        file.write(bytes(min(size - offset, 40_000)))


def _truncate(path: Path, size: int, draw: random.Random) -> None:
    os.truncate(path, draw.randrange(size))


def _delete(path: Path, size: int, draw: random.Random) -> None:
    path.unlink()


def spoil(paths: Iterable[Path], draw: random.Random) -> None:
    """Spoils each file in one way. The node may be running, and may have removed some."""
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            if size := path.stat().st_size:
                draw.choice([_flip, _flip, _flip, _zero, _truncate, _delete])(path, size, draw)


def newest_files(folder: Path, count: int) -> list[Path]:
    """Those that queries are most likely to read."""
    files = []
    for parent, _, names in os.walk(folder):
        for path in (Path(parent, name) for name in names):
            with contextlib.suppress(FileNotFoundError):
                files.append((path.stat().st_mtime, path))
    return [path for _, path in sorted(files)[-count:]]
