"""Promise 6 for racks and sites, and how long the loss of one holds up the others."""

import itertools
import math

from torture.check.commits import LOSES_COPIES
from torture.check.history import History, is_answer
from torture.check.verdict import Verdict
from torture.domains import KINDS
from torture.records import Record

PAUSE_S = 3
COMMIT_GAP_S = 10
GRACE_S = 3


def _tier(history: History) -> list[str]:
    return history.nodes("origin") + history.nodes("catalog")


def is_alone(history: History, start: float, end: float) -> bool:
    """Whether a domain's fault was the tier's only one in that span."""
    kinds = {f["fault"] for node in _tier(history) for f in history.faults(node, start, end)}
    return bool(kinds) and kinds <= set(KINDS)


def _check_copies(history: History, verdict: Verdict, count: Record) -> None:
    span = (history.intents[count["id"]]["time"], count["time"])
    # One that has lost copies meanwhile may have had this one.
    harmed = [name for name in history.nodes("origin") if history.faults(name, *span, LOSES_COPIES)]
    domain_of = history.run["domains"]
    least = min(
        len({domain_of[name] for name in (*names, *harmed)}) for names in count["holders"].values()
    )
    rule = "6: a version's root and new files are in two domains when it is confirmed"
    verdict.require(rule, least >= 2, count, count["holders"])


def _check_waits(history: History, verdict: Verdict, fault: Record) -> None:
    start, end = fault["applied"], fault["lifting"]
    commits = [
        outcome["time"]
        for outcome in history["outcome"]
        if outcome["reply"] and start < outcome["time"] <= end
    ]
    went_on = max(commits, default=start) > start + GRACE_S
    verdict.require("progress: commits go on without a domain", went_on, fault, fault["fault"])
    if not is_alone(history, fault["began"] - GRACE_S, end):
        return
    pulses = [
        query["time"] - query["sent"] if is_answer(query) else math.inf
        for query in history["query"]
        if query.get("pulse") and start <= query["time"] and query["sent"] <= end
    ]
    pause_s = max(pulses, default=math.inf)
    gap_s = max(b - a for a, b in itertools.pairwise([start, *sorted(commits), end]))
    for what, seconds in (("latest answers", pause_s), ("commits", gap_s)):
        tally = verdict.tallies[f"longest pause of {what}, in ms"]
        tally[fault["fault"]] = max(tally[fault["fault"]], round(1000 * min(seconds, end - start)))
    if history.run["timed"]:
        rule = f"progress: without a domain, latest answers pause for at most {PAUSE_S} s"
        verdict.require(rule, pause_s <= PAUSE_S, fault, pause_s)
        rule = f"progress: without a domain, commits pause for at most {COMMIT_GAP_S} s"
        verdict.require(rule, gap_s <= COMMIT_GAP_S, fault, gap_s)


def check(history: History, verdict: Verdict) -> None:
    if not history.run.get("domains"):
        return
    for count in history["copies"]:
        _check_copies(history, verdict, count)
    for fault in history["fault"]:
        if fault["fault"] in KINDS:
            _check_waits(history, verdict, fault)
