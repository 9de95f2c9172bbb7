"""Promises 2, 5 and 8: what a host holds after a fill, a refusal or a crash."""

import math
from collections import defaultdict

from torture.check.bucket import EXCUSED_BY
from torture.check.freshness import CUTS, LOSES_FLOOR
from torture.check.history import History, is_answer
from torture.check.progress import ENDS_PROCESS
from torture.check.verdict import Verdict
from torture.depth import DEPTH
from torture.model import Contents
from torture.records import Record
from torture.sources import Source

# Their harm can stay unseen until the next `verify`.
DAMAGES = {"damage", "damage_database", "old_disk"}


class Losses:
    """The spans in which one host may rightly have lost chunks."""

    def __init__(self, history: History, host: str) -> None:
        self.tight = host in history.run["tight"]
        verifies = [v for v in history["verify"] if v["host"] == host and "files" in v["reply"]]
        self.verifies = verifies
        self._damaged = [
            (
                fault["began"],
                next((v["time"] for v in verifies if v["sent"] > fault["time"]), math.inf),
            )
            for fault in history.faults(host, 0, math.inf, DAMAGES)
        ]
        self._spans = [(e["sent"], e["time"]) for e in history["evict"] if e["host"] == host]
        self._spans += [
            (f["began"], f["time"]) for f in history.faults(host, 0, math.inf, LOSES_FLOOR)
        ]

    def damaged(self, start: float, end: float) -> bool:
        return any(began <= end and start <= ended for began, ended in self._damaged)

    def possible(self, start: float, end: float) -> bool:
        """Other than to its budget."""
        return self.damaged(start, end) or any(
            began <= end and start <= ended for began, ended in self._spans
        )


def _check_verifies(verdict: Verdict, losses: Losses) -> None:
    for verify in losses.verifies:
        if not losses.damaged(verify["sent"], verify["time"]):
            reply = verify["reply"]
            harmed = reply["damaged_chunks"] or reply["database_rebuilt"]
            rule = "2: every held chunk reads correctly, whatever crashes came before"
            verdict.require(rule, not harmed, verify, reply)
            verdict.tallies["held chunks"]["read back"] += reply["chunks_checked"]


def _own_work(history: History, steps: dict[str, Record]) -> tuple[bool, bool]:
    """Whether the host may have evicted, and may have fetched ahead, during a probe."""
    host = steps["after"]["host"]
    tight, follows = host in history.run["tight"], host in history.run.get("following", ())
    first, last = (steps.get(f"status {stage}") for stage in ("before", "after"))
    if not (first and last) or history.faults(host, first["sent"], last["time"], ENDS_PROCESS):
        return tight, follows
    before, after = first["reply"], last["reply"]
    if "following" not in before or "following" not in after:
        return tight, follows
    ahead = [
        sum(t["bytes_fetched"] for t in status["following"]["tables"] if t["name"] != DEPTH)
        for status in (before, after)
    ]
    return (
        tight and before["chunk_bytes_evicted"] != after["chunk_bytes_evicted"],
        follows and (before["following"]["busy"] or ahead[0] != ahead[1]),
    )


def _check_probe(
    history: History, verdict: Verdict, losses: Losses, steps: dict[str, Record]
) -> None:
    before, after = steps["before"], steps["after"]
    if losses.possible(before["sent"], after["time"]):
        return
    evicted, fetched_ahead = _own_work(history, steps)
    reply = steps["query"]["reply"] if "query" in steps else {}
    had, has, needs = before["chunks_held"], after["chunks_held"], before["chunks_needed"]
    detail = f"held {had} before and {has} after, of {needs}"
    if evicted:
        if "refused" in reply and not fetched_ahead:
            verdict.require("5: a refused fill leaves nothing held", has <= had, after, detail)
    elif "rows" in reply:
        rule = "8: an answered query leaves its chunks held" + ", on a small budget" * losses.tight
        verdict.require(rule, has == needs, after, detail)
    elif fetched_ahead:
        verdict.require("8: fetching ahead takes nothing away", has >= had, after, detail)
    elif had < needs and "refused" in reply:
        verdict.require("5: a refused fill leaves nothing held", has == had, after, detail)
    elif had < needs:
        rule = "5: a fill cut short by a crash is held whole or not at all"
        verdict.require(rule, has in (had, needs), after, detail)


def _sources_read(history: History, query: Record, token: str) -> tuple[Source, ...]:
    first, last = query["hours"]
    contents = (history.contents(token) or Contents()).sources
    return tuple(sorted(source for hour, source in contents.items() if first <= hour <= last))


def _check_repeats(
    history: History, verdict: Verdict, losses: Losses, totals: list[Record]
) -> None:
    """A query that comes again, over the same source files, must find its chunks held."""
    by_token: dict[tuple[str, str], Record] = {}
    by_sources: dict[tuple[str, tuple[Source, ...]], Record] = {}

    def still_held(earlier: Record | None, query: Record) -> bool:
        return (
            earlier is not None
            and not losses.tight
            and earlier["time"] < query["sent"]
            and not losses.possible(earlier["sent"], query["time"])
        )

    for query in totals:
        reply = query["reply"]
        if query.get("held_only") and still_held(by_token.get((query["sql"], query["at"])), query):
            cut_off = history.faults(query["host"], query["sent"], query["sent"], CUTS)
            rule = "4, 8: what was answered is answered again from held chunks"
            # A killed host or worker shows nothing of what is held. Progress judges its cause.
            if "broken" not in reply and reply.get("reason") != "worker_lost":
                verdict.require(rule + ", cut off" * bool(cut_off), is_answer(query), query, reply)
        if still_held(by_token.get((query["sql"], query["at"])), query):
            needs_bucket = reply.get("reason") in EXCUSED_BY
            verdict.require("8: held chunks need no bucket", not needs_bucket, query, reply)
        if is_answer(query) and (token := (reply["versions"] or {}).get(query["tables"][0])):
            key = (query["sql"], _sources_read(history, query, token))
            if still_held(by_sources.get(key), query) and reply["attempts"] == 1:
                rule = "8: held chunks are not fetched again"
                rule += ", but carried over to a new file" * bool(reply["bytes_carried"])
                verdict.require(
                    rule, not reply["bytes_fetched"], query, by_sources[key].get("where")
                )
            by_token[query["sql"], token] = by_sources[key] = query


def check(history: History, verdict: Verdict) -> None:
    losses = {host: Losses(history, host) for host in history.nodes("host")}
    probes: dict[str, dict[str, Record]] = defaultdict(dict)
    totals = defaultdict(list)
    for record in history["explain"] + history["query"] + history["status"]:
        if "probe" in record:
            probes[record["probe"]][record.get("stage", "query")] = record
        if record.get("shape") == "totals":
            totals[record["host"]].append(record)
    for steps in probes.values():
        if "after" in steps:
            _check_probe(history, verdict, losses[steps["after"]["host"]], steps)
    for host, of_host in losses.items():
        _check_verifies(verdict, of_host)
        _check_repeats(history, verdict, of_host, totals[host])
