"""The steward's tables: tags, times and drops, and what sorting, deleting and `sync` leave."""

from harness.tokens import number_of
from torture.check.history import History, is_answer
from torture.check.progress import GRACE_S, Causes
from torture.check.verdict import Verdict
from torture.records import Record

TIME_RULE = "versions: a time names the last version that the final log dates up to it"


class SideTable:
    def __init__(self, history: History, final: Record) -> None:
        self.name: str = final["table"]
        self.log = {entry["token"]: entry for entry in final["log"]}
        self.edits = [e for e in history["edit"] if e["token"].startswith(f"{self.name}@")]
        self.drops = [drop for drop in history["drop"] if drop["table"] == self.name]
        self.tags = {tag["name"]: tag["versions"][self.name] for tag in history["tag"]}

    def named_by(self, query: Record) -> str | None:
        """None for the latest, and for a time before the table began."""
        if "tag" in query:
            return str(self.tags[query["tag"]])
        moment_ms = query.get("moment_ms", 0)
        earlier = [token for token, entry in self.log.items() if entry["time_ms"] <= moment_ms]
        return max(earlier, key=number_of, default=None)

    def sums(self, token: str) -> list[list[int]]:
        """A version that no edit confirms is a killed compaction's, which changes no row."""
        earlier = [edit for edit in self.edits if number_of(edit["token"]) <= number_of(token)]
        return list(earlier[-1]["sums"])

    def explains(self, query: Record) -> bool:
        """Whether the table's own state is a cause for not answering."""
        reason, named = query["reply"].get("reason"), self.named_by(query)
        # A query that had its version before the drop is refused as one on an expired version is.
        late = reason == "version_expired" and "was dropped" in query["reply"]["message"]
        if reason == "table_dropped" or late:
            return any(
                d["began"] <= query["time"] and query["sent"] <= d["time"] for d in self.drops
            )
        if "moment_ms" not in query:
            return False
        return bool(
            (reason == "before_table_began" and not named)
            or (reason == "version_expired" and named and self.log[named]["expired"])
            or (
                reason == "time_not_settled" and query["sent"] < query["moment_ms"] / 1000 + GRACE_S
            )
        )


def _check_answer(verdict: Verdict, table: SideTable, answer: Record) -> None:
    token = answer["reply"]["versions"][table.name]
    rule = "1: an answer names a published version, and the one asked for"
    if not verdict.require(rule, token in table.log, answer, token):
        return
    got, wanted = answer["reply"]["rows"], [table.sums(token)[answer["symbol"]]]
    rule = "1: sorting, deleting and sync leave just the rows that they should"
    verdict.require(rule, got == wanted, answer, f"got {got}, not {wanted}")
    if answer["at"]:
        rule = "versions: a tag names its version" if "tag" in answer else TIME_RULE
        verdict.require(rule, token == table.named_by(answer), answer, table.named_by(answer))
    else:
        least = max(number_of(e["token"]) for e in table.edits if e["time"] < answer["sent"])
        rule = "6: a latest query sees every publish confirmed before it was sent"
        verdict.require(rule, number_of(token) >= least, answer, f"@{least} was confirmed")


def _check_query(verdict: Verdict, causes: Causes, table: SideTable, query: Record) -> None:
    reply = query["reply"]
    if is_answer(query):
        _check_answer(verdict, table, query)
    for drop in table.drops if not query["at"] else ():
        if drop["applied"] < query["sent"] and query["time"] < drop["lifting"]:
            rule = "versions: a dropped table has no latest version"
            verdict.require(rule, not is_answer(query), query, reply)
    if table.explains(query):
        verdict.tallies["causes of refusals and long waits"][reply["reason"]] += 1
    else:
        causes.judge(verdict, query)


def check(history: History, verdict: Verdict) -> None:
    causes = Causes(history)
    for final in history["side_log"]:
        table = SideTable(history, final)
        for edit in table.edits:
            rule = "6: a confirmed commit is in the log at the end, with its files"
            verdict.require(rule, edit["token"] in table.log, edit, edit["token"])
            verdict.tallies["commits of the steward"][edit["step"]] += 1
        for token in set(table.tags.values()) & table.log.keys():
            rule = "versions: a tagged version does not expire"
            verdict.require(rule, not table.log[token]["expired"], final, token)
        for query in history["side_query"]:
            if query["table"] == table.name:
                _check_query(verdict, causes, table, query)
