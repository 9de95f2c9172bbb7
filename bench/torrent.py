"""How the benchmarks run libtorrent, as processes of torrent_peer.py."""

import random
import subprocess
from pathlib import Path

PEER = ["/usr/bin/python3", str(Path(__file__).with_name("torrent_peer.py"))]
NEIGHBOURS_DIALLED = 15  # So each host has about 30.


def make_torrent(torrent: Path, folder: Path, pieces: int = 2000) -> None:
    """Of the file `payload` in `folder`, in about so many pieces of 64 KiB or more."""
    size = (folder / "payload").stat().st_size
    piece_bytes = 2 ** max(16, (size // pieces).bit_length() - 1)
    subprocess.run([*PEER, "make", torrent, folder, str(piece_bytes)], check=True)


def neighbours(earlier_hosts: list[str], seeds: list[str]) -> list[str]:
    """Like a tracker, names hosts that came earlier. Each host also dials one seed."""
    hosts = random.sample(earlier_hosts, min(len(earlier_hosts), NEIGHBOURS_DIALLED))
    return [*hosts, seeds[len(earlier_hosts) % len(seeds)]]
