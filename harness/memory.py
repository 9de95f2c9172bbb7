"""What a daemon and its workers hold together, measured from outside."""

import contextlib
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

WORKER = "lacuna-worker"
TEMPLATE = "lacuna-template"


def _read(path: Path) -> str:
    """Empty if the process has gone."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return path.read_text()
    return ""


def children(pid: int, name: str | None = None) -> list[int]:
    """The live children of a process, or those of them that have this name."""
    found = []
    for stat in map(_read, Path("/proc").glob("[0-9]*/stat")):
        start, _, rest = stat.rpartition(") ")
        if rest and rest.split()[1] == str(pid) and rest[0] != "Z":
            child, _, its_name = start.partition(" (")
            found += [int(child)] if name in (None, its_name) else []
    return found


def _kilobytes(text: str, key: str) -> int:
    return int(text.split(f"\n{key}:")[1].split()[0]) if f"\n{key}:" in text else 0


def private_bytes(pid: int) -> int:
    """What a process holds besides the pages of files."""
    return _kilobytes(_read(Path(f"/proc/{pid}/status")), "RssAnon") * 1024


def held_bytes(pids: list[int]) -> int:
    """Each private page once, however many forks share it, and the most code that any has used."""
    rollups = [_read(Path(f"/proc/{pid}/smaps_rollup")) for pid in pids]
    private = sum(_kilobytes(rollup, "Pss_Anon") for rollup in rollups)
    code = max(_kilobytes(rollup, "Rss") - _kilobytes(rollup, "Anonymous") for rollup in rollups)
    return (private + code) * 1024


def family_bytes(pid: int) -> int:
    return held_bytes([pid, *children(pid)])


@dataclass
class Peak:
    bytes: int = 0


@contextlib.contextmanager
def watching(pid: int) -> Iterator[Peak]:
    """Samples a daemon and its children until the block ends."""
    peak = Peak()
    done = threading.Event()

    def watch() -> None:
        while not done.is_set():
            family = [pid, *children(pid)]
            for _ in range(10):
                peak.bytes = max(peak.bytes, held_bytes(family))
                done.wait(0.005)

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield peak
    finally:
        done.set()
        watcher.join()
