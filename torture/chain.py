"""Finds the origins that a file is passing through, by what their sockets carry."""

import re
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from torture.rig import Rig
from torture.sources import SCALE

LINKS = 3
# A file then takes about two seconds, and each link carries 25 KB of it in one look.
CRAWL_MBIT_S = SCALE
LOOK_S = 0.2
FLOWING_BYTES = 8000 * SCALE
# A search holds up every other thread, clients included, so it must not backtrack.
SOCKET = re.compile(
    r"(?m)^\S++ ++\d++ ++\d++ ++(\S++) ++([\d.]++)]?:(\d++)\s++[^\n]*?\bbytes_acked:(\d+)"
)


def _acked(rig: Rig, name: str) -> dict[tuple[str, ...], int]:
    """By each connection's own end, and the other's address and port."""
    line = [*rig.enter(name), "ss", "--tcp", "--info", "--numeric", "--no-header"]
    sockets = SOCKET.findall(subprocess.check_output(line, text=True))
    return {tuple(ends): int(acked) for *ends, acked in sockets}


def _look(rig: Rig, name: str) -> Counter[str]:
    """The bytes that the node gets through to each origin in a moment."""
    assert rig.network
    origins = {rig.network.machines[origin].address: origin for origin in rig.names["origin"]}
    before = _acked(rig, name)
    time.sleep(LOOK_S)
    sent: Counter[str] = Counter()
    for ends, acked in _acked(rig, name).items():
        if ends[1] in origins:
            sent[origins[ends[1]]] += acked - before.get(ends, acked)
    return sent


def chain_from(rig: Rig, publisher: str) -> list[str]:
    """In order, as far as a file is on its way now. The publisher's link must be crawling.

    Origins send each other other things too, but only this file goes at the publisher's rate.
    """
    names = [publisher, *rig.names["origin"]]
    with ThreadPoolExecutor(len(names)) as pool:
        sent = dict(zip(names, pool.map(lambda name: _look(rig, name), names), strict=True))
    pace = max(sent[publisher].values(), default=0)
    chain = [publisher]
    while pace >= FLOWING_BYTES and len(chain) <= LINKS:
        flows = sent[chain[-1]].most_common()
        ahead = [to for to, count in flows if pace / 2 < count < pace * 2 and to not in chain]
        if not ahead:
            break
        chain.append(ahead[0])
    return chain[1:]
