"""One libtorrent peer, for the system's Python with python3-libtorrent.

It finds no peers by itself, and only dials the addresses that it is given.
"""

import hashlib
import json
import math
import sys
import time
from pathlib import Path
from typing import Any

import libtorrent

PORT = 6881
NORMAL_PRIORITY = 4

# The bytes that a peer wants, if not all.
Ranges = list[tuple[int, int]] | None


def make(torrent: str, folder: str, piece_bytes: str) -> None:
    files = libtorrent.file_storage()
    libtorrent.add_files(files, f"{folder}/payload")
    creator = libtorrent.create_torrent(files, int(piece_bytes), libtorrent.create_torrent.v1_only)
    libtorrent.set_piece_hashes(creator, folder)
    Path(torrent).write_bytes(libtorrent.bencode(creator.generate()))


# With its defaults, libtorrent can't fill a link of 1 Gbit/s.
LARGE_BUFFERS = {
    "send_buffer_watermark": 4 << 20,
    "send_buffer_low_watermark": 1 << 20,
    "send_buffer_watermark_factor": 150,
    "max_queued_disk_bytes": 32 << 20,
    "max_out_request_queue": 1500,
    "max_allowed_in_request_queue": 4000,
}


def start_session(address: str, piece_bytes: int) -> Any:
    off = ["dht", "lsd", "upnp", "natpmp", "outgoing_utp", "incoming_utp"]
    return libtorrent.session(
        {
            "listen_interfaces": f"{address}:{PORT}",
            "dht_bootstrap_nodes": "",
            "unchoke_slots_limit": -1,
            "min_reconnect_time": 1,
            "connection_speed": 500,
            "aio_threads": 2,
            "alert_mask": 0,
            **(LARGE_BUFFERS if piece_bytes > 64 * 1024 else {}),
            **{f"enable_{feature}": False for feature in off},
        },
        0,  # No peer exchange.
    )


def add(session: Any, torrent: str, folder: str, flags: int = 0, ranges: Ranges = None) -> Any:
    parameters = libtorrent.add_torrent_params()
    parameters.ti = libtorrent.torrent_info(torrent)
    parameters.save_path = folder
    parameters.flags = flags
    if ranges:
        size = parameters.ti.piece_length()
        wanted = {p for start, end in ranges for p in range(start // size, (end - 1) // size + 1)}
        pieces = range(parameters.ti.num_pieces())
        parameters.piece_priorities = [NORMAL_PRIORITY * (piece in wanted) for piece in pieces]
    return session.add_torrent(parameters)


def finishes(handle: Any, seconds: float) -> bool:
    """It polls, since wait_for_alert() returns a pointer into a queue that may move."""
    deadline = time.monotonic() + seconds
    while not handle.status(0).is_finished:
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def serve(role: str, torrent: str, folder: str, address: str) -> None:
    session = start_session(address, libtorrent.torrent_info(torrent).piece_length())
    for line in sys.stdin:
        message = json.loads(line)
        reply: object = True
        if message["do"] == "start" and role == "seed":
            add(session, torrent, folder, libtorrent.torrent_flags.seed_mode)
        elif message["do"] == "fetch":
            handle = add(session, torrent, folder, ranges=message.get("ranges"))
            for neighbour in message["neighbours"]:
                handle.connect_peer((neighbour, PORT))
            reply = finishes(handle, message.get("seconds", math.inf))
        elif message["do"] == "hash":
            reply = hashlib.sha256(Path(folder, "payload").read_bytes()).hexdigest()
        print(json.dumps(reply), flush=True)


if __name__ == "__main__":
    if sys.argv[1] == "make":
        make(*sys.argv[2:])
    else:
        serve(*sys.argv[1:])
