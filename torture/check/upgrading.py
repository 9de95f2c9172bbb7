"""What the operator's guide says of an upgrade, which excuses less than a fault does."""

from torture.check.history import History, is_answer
from torture.check.verdict import Verdict

RIGHT_REPLIES = {"version_expired", "overtaken", "fetch_limit"}  # Other rules judge these.


def check(history: History, verdict: Verdict) -> None:
    for end in history["upgraded"]:
        for query in history["query"]:
            replied = is_answer(query) or query["reply"].get("reason") in RIGHT_REPLIES
            restarting = history.faults(query["host"], query["sent"], query["time"], {"upgrade"})
            rule = "upgrade: a query is answered unless its own host is restarting"
            verdict.require(rule, replied or restarting, query, query["reply"])
        for outcome in history["outcome"]:
            if outcome["time"] < end["time"]:
                rule = "upgrade: every command of a publisher succeeds"
                verdict.require(rule, outcome["reply"], outcome, outcome.get("error"))
