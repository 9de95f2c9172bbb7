"""Promise 6, and what docs/publishing.md says of retries, conflicts and expiry."""

import math
from collections import Counter, defaultdict

from harness.tokens import number_of
from torture.check.history import HighWater, History, is_answer
from torture.check.verdict import Verdict
from torture.domains import LOSES_DISKS
from torture.model import Contents
from torture.publishers import NOTHING_COMMITTED
from torture.records import Record
from torture.sources import TABLES, Source

COPIES = 3
WITHOUT_AN_ID = {"compact", "index", "upgrade"}  # They take no `--id`, and change no row.
LOSES_COPIES = {"empty_disk", "old_disk", "damage", *LOSES_DISKS}


class Expiry:
    """Whether a version of one table may rightly have expired."""

    def __init__(self, history: History, table: str) -> None:
        intents = [intent for intent in history["intent"] if intent["table"] == table]
        self._expires = [intent for intent in intents if intent["command"] == "expire"]
        begun: list[tuple[float, int]] = []
        for number, entry in sorted(history.entries[table].items()):
            intent = history.intents.get(entry["commit_id"])
            begun.append((intent["time"] if intent else begun[-1][0] if begun else 0, number))
        self._head = HighWater(begun)
        confirmed = {outcome["id"] for outcome in history["outcome"] if outcome["reply"]}
        self._kept = {
            i["target"] for i in intents if i["command"] == "keep" and i["id"] in confirmed
        }

    def allows(self, number: int, time: float = math.inf) -> bool:
        newest = self._head.before(time)
        return number not in self._kept and any(
            expire["time"] <= time and number <= newest - expire["keep_last"]
            for expire in self._expires
        )


def _check_log(history: History, verdict: Verdict) -> None:
    uses = Counter((entry["table"], entry["commit_id"]) for entry in history["version"])
    for entry in history["version"]:
        first = history.entries[entry["table"]][entry["number"]]
        verdict.require("6: a number names one version for good", first is entry, entry, first)
        intent = history.intents.get(entry["commit_id"])
        asked = uses[entry["table"], entry["commit_id"]] == 1 and (
            intent or entry["operation"] in WITHOUT_AN_ID
        )
        verdict.require("publishing: a version is one request, applied once", asked, entry, entry)
        versions = history.versions[entry["table"]]
        if intent and intent.get("based_on") and entry["number"] in versions:
            read, replaced = (
                versions[intent["based_on"]].sources,
                versions[entry["number"] - 1].sources,
            )
            same = all(read.get(hour) == replaced.get(hour) for hour in intent["remove"])
            verdict.require("publishing: a re-sort never undoes a correction", same, entry, intent)


def _check_outcomes(history: History, verdict: Verdict, surviving: set[str]) -> None:
    outcomes = defaultdict(list)
    for outcome in history["outcome"]:
        outcomes[outcome["id"]].append(outcome)
    applied = {entry["commit_id"] for entry in history["version"]}
    for commit_id, attempts in outcomes.items():
        intent, last = history.intents[commit_id], attempts[-1]
        if intent["command"] in ("expire", "keep"):
            continue
        if last["reply"] and last["time"] < history["final_log"][0]["time"]:
            token = last["reply"]["token"]
            contents = history.contents(token) or Contents()
            added = map(Source.parse, intent.get("add", ()))
            own = {source for source in added if token.startswith(f"{source.table}@")}
            done = own <= set(contents.sources.values())
            if intent["command"] == "rollback":
                done = contents == history.versions[intent["table"]][intent["target"]]
            rule = "6: a confirmed commit is in the log at the end, with its files"
            verdict.require(rule, done and token in surviving, last, last["reply"])
        elif len(attempts) == 1 and NOTHING_COMMITTED in last["error"]:
            rule = "publishing: a commit that is said to have failed is not applied"
            verdict.require(rule, commit_id not in applied, last, last["error"])


def _check_copies(history: History, verdict: Verdict, count: Record) -> None:
    span = (history.intents[count["id"]]["time"], count["time"])
    harmed = sum(
        bool(history.faults(name, *span, LOSES_COPIES)) for name in history.nodes("origin")
    )
    rule = "6: a version's root and new files are on three origins when it is confirmed"
    verdict.require(rule, min(count["copies"].values()) + harmed >= COPIES, count, count["copies"])


def _check_survival(history: History, verdict: Verdict, final: Record) -> None:
    expiry = Expiry(history, final["table"])
    audits = {query["at"]: query for query in history["query"] if query.get("audit")}
    verdict.require("progress: a publish succeeds after the faults", final["published"], final)
    for entry in final["log"]:
        token = entry["token"]
        if entry["expired"]:
            rule = "publishing: the newest and the kept versions do not expire"
            verdict.require(rule, expiry.allows(number_of(token)), final, token)
        else:
            audit = audits.get(token, {**final, "reply": {"unread": token}})
            rule = "6: every live version can be read whole from the origins at the end"
            verdict.require(rule, is_answer(audit), audit, audit["reply"])


def check(history: History, verdict: Verdict) -> None:
    _check_log(history, verdict)
    for count in history["copies"]:
        _check_copies(history, verdict, count)
    finals = history["final_log"]
    complete = sorted(final["table"] for final in finals if final["log"]) == sorted(TABLES)
    if verdict.require("6: each table's log can be read at the end", complete, history.run):
        _check_outcomes(history, verdict, {e["token"] for final in finals for e in final["log"]})
        for final in finals:
            _check_survival(history, verdict, final)
