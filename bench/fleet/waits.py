"""Sorts the replies into groups whose waits can be compared."""

import math
from collections import defaultdict

from bench.figures import percentile
from bench.fleet.check import History, Record

# For each load, and each kind of query.
Groups = dict[tuple[str, str], list[Record]]

WARM_BESIDE = "warm, beside the herd"
WARM_WITHIN = "warm, within the herd"


def wait_s(reply: Record) -> float:
    """A refusal waits for ever."""
    return float(reply["time"] - reply["sent"]) if "versions" in reply else math.inf


def wait_at(replies: list[Record], share: float) -> float:
    return percentile([wait_s(reply) for reply in replies] or [math.nan], share)


def _kind_of_warm(reply: Record, herd: list[Record], own: Record | None, busy: range) -> str:
    """A host is within the herd while its own query runs, and beside it if it has none."""
    if own:
        return WARM_WITHIN if own["sent"] < reply["sent"] < own["time"] else "warm"
    return WARM_BESIDE if herd and int(reply["sent"]) in busy else "warm"


def group(history: History) -> Groups:
    """Hosts that a fault met at any time in a load are apart from the others."""
    by_load = defaultdict(list)
    for reply in history.replies:
        by_load[reply["load"]].append(reply)
    groups: Groups = defaultdict(list)
    for load, replies in by_load.items():
        span = min(reply["sent"] for reply in replies), max(reply["sent"] for reply in replies)
        herd = [reply for reply in replies if reply["kind"] == "herd"]
        of_host = {reply["host"]: reply for reply in herd}
        # From the herd's first query until half of it has been answered.
        first = min((reply["sent"] for reply in herd), default=0)
        busy = range(int(first), int(percentile([r["time"] for r in herd] or [0], 50)) + 1)
        for reply in replies:
            kind = reply["kind"]
            if kind == "warm":
                kind = _kind_of_warm(reply, herd, of_host.get(reply["host"]), busy)
            if fault := history.fault_of(reply["machine"], *span):
                kind += f", on machines of the {fault} fault"
            groups[load, kind].append(reply)
    order = {load: min(reply["sent"] for reply in replies) for load, replies in by_load.items()}
    return dict(sorted(groups.items(), key=lambda item: (order[item[0][0]], item[0][1])))
