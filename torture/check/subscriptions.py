"""A subscriber gets each of the live table's rows once and in order, wherever it goes on."""

from collections import Counter, defaultdict

from torture.channels import value_of
from torture.check.history import History
from torture.check.verdict import Verdict
from torture.records import Record

KINDS = ("subscriber_count", "subscriber_step", "subscriber_rows")


def _check_rows(verdict: Verdict, call: Record, counts: Counter[str]) -> None:
    wrong = []
    for channel, n, value in call["reply"]["rows"]:
        if n != counts[channel] or value != value_of(channel, n):
            wrong.append((channel, n))
        counts[channel] = n + 1
    verdict.require("subscriptions: new rows have no gap and no repeat", not wrong, call, wrong)
    verdict.tallies["subscriptions"].update(updates=1, rows=len(call["reply"]["rows"]))


def check(history: History, verdict: Verdict) -> None:
    seen: dict[int, Counter[str]] = defaultdict(Counter)
    for call in sorted((each for kind in KINDS for each in history[kind]), key=lambda c: c["time"]):
        reply, subscriber = call["reply"], call["subscriber"]
        rule = "subscriptions: a fault causes no error, and a merge is no correction"
        sound = reply.get("error") in (None, "cancelled") and not reply.get("correction")
        verdict.require(rule, sound, call, reply)
        if "refused" in reply:
            verdict.tallies["subscriptions"][f"refused as {reply['reason']}"] += 1
        if "rows" not in reply:
            continue
        if call["kind"] == "subscriber_rows":
            _check_rows(verdict, call, seen[subscriber])
            continue
        counts = Counter(dict(reply["rows"]))
        if call["at"]:
            rule = "subscriptions: a token names the version with just the rows so far"
            verdict.require(rule, counts == seen[subscriber], call)
        seen[subscriber] = counts
