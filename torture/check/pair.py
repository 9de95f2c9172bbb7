"""The two tables that share their files: pins, `watch`, `rows_since`, reused names and backups."""

import math
import re
from collections import defaultdict

from harness.tokens import number_of
from torture.check.freshness import LOSES_FLOOR
from torture.check.history import History
from torture.check.progress import Causes
from torture.check.verdict import Verdict
from torture.records import Record

NOT_PINNED = {"no_such_tag", "no_such_version", "no_such_pin", "pin_torn"}
OF_A_DROP = {"table_dropped", "version_expired"}
ROWS_RULE = "1: tables that share files, or a name, each have their own rows"


def _table(token: str) -> str:
    return token.split("@")[0]


class Pair:
    def __init__(self, history: History) -> None:
        self.drops = history["pair_drop"]
        self._edits: dict[str, list[tuple[str, Record]]] = defaultdict(list)
        self._commits = []
        for edit in history["pair_edit"]:
            for token in edit["batches"]:
                self._edits[_table(token)].append((token, edit))
            if len(edit["batches"]) > 1:
                self._commits.append({_table(t): number_of(t) for t in edit["batches"]})

    def batches(self, token: str) -> list[int] | None:
        """A version that no edit confirms is a killed compaction's, which changes no row."""
        earlier = [e for e in self._edits[_table(token)] if number_of(e[0]) <= number_of(token)]
        known, edit = earlier[-1]
        if number_of(known) == number_of(token) and known != token:
            return None
        return list(edit["batches"][known])

    def confirmed(self, table: str, time: float) -> int:
        return max((number_of(t) for t, e in self._edits[table] if e["time"] < time), default=0)

    def made(self, token: str) -> float:
        """No later than it was made."""
        edits = self._edits[_table(token)]
        return max((e["time"] for t, e in edits if number_of(t) < number_of(token)), default=0.0)

    def is_torn(self, tokens: list[str]) -> bool:
        sides = ({number_of(t) >= commit[_table(t)] for t in tokens} for commit in self._commits)
        return any(len(side) > 1 for side in sides)

    def lacks_a_rollbacks_version(self, call: Record) -> bool:
        """Whether `rows_since` says that a version has expired which it may well have needed."""
        reply = call["reply"]
        lacking = re.search(
            r"(\w+@\d+), which is needed to tell, has expired", reply.get("message", "")
        )
        if reply.get("reason") != "rows_mixed" or not (lacking and call["since"]):
            return False
        return number_of(call["since"]) < number_of(lacking[1]) and any(
            edit["step"] == "rollback"
            and number_of(lacking[1]) <= number_of(token)
            and self.made(token) < call["time"]
            for token, edit in self._edits[_table(call["since"])]
        )

    def was_dropped(self, start: float, end: float) -> bool:
        return any(drop["began"] <= end and start <= drop["time"] for drop in self.drops)


def _given(call: Record) -> dict[str, str]:
    """The version of each table that the host gave."""
    reply = call["reply"]
    if call["act"] == "watch":
        is_news = reply.get("version") and reply["version"] != call["since"]
        return {call["tables"][0]: reply["version"]} if is_news else {}
    return {table: reply["versions"][table] for table in call["tables"] if "versions" in reply}


def _check_rows(verdict: Verdict, pair: Pair, call: Record) -> None:
    tokens, rows = list(_given(call).values()), call["reply"].get("rows")
    if len(tokens) > 1:
        rule = "9: a pin or a join has all of a commit or none of it"
        verdict.require(rule, not pair.is_torn(tokens), call, tokens)
    wanted = [pair.batches(token) for token in tokens]
    if rows and call["act"] != "since":
        verdict.require(ROWS_RULE, rows == [wanted], call, f"got {rows}, not {wanted}")
    elif rows:
        new = sorted(set(wanted[0] or ()) - set(pair.batches(call["since"]) or ()))
        # A dropped table's file that is published under its name again may count as new.
        again = pair.was_dropped(pair.made(call["since"]), call["time"])
        found = rows[0][0]
        right = found == new or (again and set(new) <= set(found) <= set(wanted[0] or ()))
        rule = "versions: `rows_since` gives just the rows that are new"
        verdict.require(rule, right, call, f"got {found}, not {new}")


def _check_latest(history: History, verdict: Verdict, pair: Pair, calls: list[Record]) -> None:
    """`calls` are one host's."""
    floors: dict[str, tuple[int, float]] = {}
    for call in (call for call in calls if not call["at"] and call["act"] != "beside"):
        for table, token in _given(call).items():
            least, since = floors.get(table, (0, 0))
            if history.faults(call["host"], since, call["time"], LOSES_FLOOR):
                least = 0
            rule = "3: `watch`, pins and queries never go back from each other's latest"
            verdict.require(rule, number_of(token) >= least, call, f"it had given @{least}")
            floors[table] = number_of(token), call["sent"]
            if call["act"] != "watch":
                least = pair.confirmed(table, call["sent"] - history.skew_s)
                rule = "6: a latest query sees every publish confirmed before it was sent"
                verdict.require(rule, number_of(token) >= least, call, f"@{least} was confirmed")


def _check_pins(history: History, verdict: Verdict, calls: list[Record]) -> None:
    """A call without a reply may have taken effect, and an old disk may bring a pin back."""
    fetches: list[Record] = []
    sure: list[Record] = []
    for call in calls:
        host, reply = call["host"], call["reply"]
        if call["act"] == "pin":
            fetches.append(call)
            sure += [call] * ("versions" in reply)
        elif call["act"] == "unpin":
            sure = []
            if "pin" in reply and not history.faults(host, 0, math.inf, {"old_disk"}):
                fetches = []
        elif call["act"] == "read pin" and "rows" in reply:
            fetched = {token for fetch in fetches for token in _given(fetch).values()}
            unknown = {t for fetch in fetches if not _given(fetch) for t in fetch["tables"]}
            known = all(token in fetched or t in unknown for t, token in _given(call).items())
            verdict.require("versions: a pin gives what was fetched under it", known, call, reply)
        if call["act"] == "read pin":
            lasting = [
                f for f in sure if not history.faults(host, f["sent"], call["time"], LOSES_FLOOR)
            ]
            if any(set(call["tables"]) <= set(fetch["tables"]) for fetch in lasting):
                rule = "versions: a pin lasts until it is removed"
                verdict.require(rule, reply.get("reason") not in NOT_PINNED, call, reply)


def _check_progress(verdict: Verdict, causes: Causes, pair: Pair, call: Record) -> None:
    if call["act"] not in ("latest", "beside", "since", "read pin"):
        return
    reason = call["reply"].get("reason")
    start = pair.made(call["since"]) if call["since"] else 0 if call["at"] else call["sent"]
    of_a_drop = reason in OF_A_DROP or pair.lacks_a_rollbacks_version(call)  # Nothing else expires.
    if of_a_drop and pair.was_dropped(start, call["time"]):
        verdict.tallies["causes of refusals and long waits"]["table_dropped"] += 1
    elif not (call["at"] and reason in NOT_PINNED):
        causes.judge(verdict, call)


def _check_backups(history: History, verdict: Verdict, pair: Pair) -> None:
    for backup in history["pair_backup"]:
        tokens = backup["tokens"]
        fresh = all(number_of(t) >= pair.confirmed(_table(t), backup["sent"]) for t in tokens)
        rule = "backup: it has the tables as they were at one moment while it ran"
        verdict.require(rule, fresh and not pair.is_torn(tokens), backup, tokens)
    for restore in history["pair_restore"]:
        rule = "backup: a restore gives the same tokens, and every version that was saved"
        same = restore["saved"] and sorted(restore["saved"]) == sorted(restore["restored"])
        verdict.require(rule, same, restore, restore["error"])
        for token, rows in restore["answers"].items():
            verdict.require(rule, rows == [[pair.batches(token)]], restore, token)


def check(history: History, verdict: Verdict) -> None:
    pair, causes = Pair(history), Causes(history)
    by_host = defaultdict(list)
    for call in history["pair_call"]:
        by_host[call["host"]].append(call)
        _check_rows(verdict, pair, call)
        _check_progress(verdict, causes, pair, call)
        verdict.tallies["calls on the pair"][call["act"]] += 1
    for calls in by_host.values():
        _check_latest(history, verdict, pair, calls)
        _check_pins(history, verdict, calls)
    for edit in history["pair_edit"]:
        verdict.tallies["commits to the pair"][edit["step"]] += 1
    _check_backups(history, verdict, pair)
