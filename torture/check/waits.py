"""Promise 10: other hosts never make a query much slower than the origins alone would.

Some hosts of each run have peers off, and ask the same kinds of query as the rest. Queries that had
to fetch are compared with theirs, size for size.
"""

import math
from collections import defaultdict

from torture.check.history import History
from torture.check.progress import GRACE_S, HARMLESS
from torture.check.verdict import Verdict
from torture.records import Record

RULE = "10: a query waits little longer than on a host with peers off"
# Looser than the benchmarks' target, since these are different queries on a machine under faults.
FACTOR = 1.5
SLACK_S = 0.25
# A share is judged only with this many waits on each side.
SHARES = {0.5: 10, 0.9: 50, 0.99: 500}
SIZES_BYTES = (2**16, 2**18, 2**20)


def _share(waits: list[float], share: float, errors: int = 0) -> float:
    """`errors` moves the share by that many standard errors, as chance alone could."""
    share += errors * math.sqrt(share * (1 - share) / len(waits))
    return sorted(waits)[min(len(waits) - 1, max(0, int(share * len(waits))))]


def _is_comparable(history: History, answer: Record) -> bool:
    """Faults of other hosts are what is being judged, and those of origins touch both sides."""
    host, sent, done = answer["host"], answer["sent"], answer["time"]
    faults = history.faults(host, sent - GRACE_S, done)
    return (
        answer["reply"]["bytes_fetched"] > 0
        and not answer.get("audit")
        and answer["shape"] != "scan"
        and all(fault["fault"] in HARMLESS for fault in faults)
        and not any(history.faults(node, sent, done) for node in history.nodes("origin"))
    )


def check(history: History, verdict: Verdict) -> None:
    peerless = history.run.get("peerless", [])
    waits: dict[int, dict[bool, list[float]]] = defaultdict(lambda: {False: [], True: []})
    for answer in history.answers:
        if _is_comparable(history, answer):
            size = sum(answer["reply"]["bytes_fetched"] > each for each in SIZES_BYTES)
            waits[size][answer["host"] in peerless].append(answer["time"] - answer["sent"])
    for size, sides in sorted(waits.items()):
        for share, least in SHARES.items():
            if min(map(len, sides.values())) < least:
                continue
            with_peers, without = _share(sides[False], share), _share(sides[True], share)
            name = f"p{share * 100:.0f} of size class {size}"
            verdict.tallies["waits in ms with peers"][name] = round(with_peers * 1000)
            verdict.tallies["waits in ms with peers off"][name] = round(without * 1000)
            detail = f"{name} is {with_peers:.2f} s with peers, and {without:.2f} s without"
            allowed = FACTOR * _share(sides[True], share, 3) + SLACK_S
            verdict.require(RULE, _share(sides[False], share, -3) <= allowed, history.run, detail)
