"""Checks the clients' records against the promises."""

import bisect
import itertools
import json
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from bench.fleet.questions import Question
from harness.tokens import number_of

Record = dict[str, Any]

# The machines' clocks may differ by this much.
CLOCK_SLACK_S = 0.1
# A host that is cut off refuses after 5 s, and the history checker allows as much as this.
REFUSAL_S = 6.5
# Faults that may cost a host its answers. The loss of an origin is not one.
EXCUSES = ("power", "pause", "partition")
DAMAGE = ("damaged_chunks", "damaged_files", "damaged_pages", "database_rebuilt", "error")


def read_records(folders: list[Path], kind: str) -> list[Record]:
    """In time order. A record that was collected more than once counts once."""
    files = [file for folder in folders for file in folder.rglob(f"{kind}.jsonl")]
    lines = {line for file in files for line in file.read_text().splitlines()}
    return sorted(map(json.loads, lines), key=lambda record: record["time"])


class History:
    def __init__(self, folders: list[Path]) -> None:
        self._folders = folders
        self.files = {(r["table"], r["hour"]): r for r in read_records(folders, "files")}
        self.commits = read_records(folders, "commits")
        self.queries = read_records(folders, "queries")
        self.replies = read_records(folders, "replies")
        self.verifications = read_records(folders, "verifications")
        self.answers = [reply for reply in self.replies if "rows" in reply]
        self._faults: dict[str, list[Record]] = defaultdict(list)
        for fault in read_records(folders, "faults"):
            for machine in fault["machines"]:
                self._faults[machine].append(fault)
        self._commit_of_token = {commit["token"]: commit for commit in self.commits}
        self.hours_of_token: dict[str, set[int]] = {}
        hours: dict[str, set[int]] = defaultdict(set)
        for commit in sorted(self.commits, key=lambda commit: number_of(commit["token"])):
            hours[commit["table"]] = hours[commit["table"]] | set(range(*commit["added"]))
            self.hours_of_token[commit["token"]] = hours[commit["table"]]

    def fault_of(self, machine: str, start: float, end: float) -> str | None:
        """The kind of fault that may have been in force on that machine at some time in between."""
        for fault in self._faults[machine]:
            if start <= fault["until"] + fault["slack"] and fault["from"] - fault["slack"] <= end:
                return str(fault["kind"])
        return None

    def unanswered(self) -> list[Record]:
        """The queries that have no reply at all."""
        replied = {(reply["host"], reply["sent"]) for reply in self.replies}
        return [query for query in self.queries if (query["host"], query["sent"]) not in replied]

    def violations(self) -> Iterator[str]:
        for answer in self.answers:
            versions = [answer["versions"].get(table) for table in answer["tables"]]
            if all(token in self.hours_of_token for token in versions):
                yield from self._check_rows(answer)
            else:
                yield f"a version that no publisher confirmed: {answer}"
        yield from self._check_freshness()
        yield from self._check_whole_commits()
        yield from self._check_order()
        yield from self._check_partitions()
        yield from self._check_service()
        yield from self._check_nodes()

    def _check_rows(self, answer: Record) -> Iterator[str]:
        def files(table: str) -> list[Record]:
            held = self.hours_of_token[answer["versions"][table]]
            return [self.files[table, hour] for hour in range(*answer["hours"]) if hour in held]

        expected = Question.of_record(answer).rows(files)
        if answer["rows"] != expected:
            yield f"wrong rows, where {expected} is right: {answer}"

    def _check_freshness(self) -> Iterator[str]:
        """An answer has every commit that was confirmed before it was sent."""
        for table in {commit["table"] for commit in self.commits}:
            commits = [commit for commit in self.commits if commit["table"] == table]
            times = [commit["time"] + CLOCK_SLACK_S for commit in commits]
            newest = [0, *itertools.accumulate((number_of(c["token"]) for c in commits), max)]
            for answer in (answer for answer in self.answers if table in answer["versions"]):
                due = newest[bisect.bisect_left(times, answer["sent"])]
                if number_of(answer["versions"][table]) < due:
                    yield f"{table}@{due} was confirmed before this was sent: {answer}"

    def _check_whole_commits(self) -> Iterator[str]:
        """An answer has a commit across tables in all of its tables, or in none."""
        joint = {tuple(commit["together"]) for commit in self.commits}
        seen = {tuple(answer["versions"].items()): answer for answer in self.answers}
        for answer, tokens in itertools.product(seen.values(), joint):
            has = {
                number_of(answer["versions"][table]) >= number_of(token)
                for token in tokens
                if (table := token.split("@")[0]) in answer["versions"]
            }
            if len(has) > 1:
                yield f"only a part of the commit {tokens}: {answer}"

    def _check_order(self) -> Iterator[str]:
        """By release number, and by the host machine's clock, versions never go back."""
        by_host = defaultdict(list)
        for answer in self.answers:
            for table, token in answer["versions"].items():
                entry = (answer["releases"][table], number_of(token), answer)
                by_host[answer["host"], table].append(entry)
        for entries in by_host.values():
            entries.sort(key=lambda entry: entry[:2])
            for (release, version, early), (later, other, late) in itertools.pairwise(entries):
                if other < version or release == later:
                    yield f"{late} went back from {early}"
            last_sent = entries[0][2]
            for _, _, answer in entries:
                if answer["time"] < last_sent["sent"]:
                    yield f"{last_sent} went back from {answer}"
                last_sent = max(last_sent, answer, key=lambda each: each["sent"])

    def cut_off(self) -> Iterator[Record]:
        """The replies to queries that surely came while their hosts could reach no origin."""
        for reply in self.replies:
            for fault in self._faults[reply["machine"]]:
                start, end = fault["from"] + fault["slack"], fault["until"] - fault["slack"]
                if fault["kind"] == "partition" and start < reply["sent"] < end - REFUSAL_S:
                    yield reply

    def _check_partitions(self) -> Iterator[str]:
        for reply in self.cut_off():
            if reply.get("refused") != "stale" or reply["time"] - reply["sent"] > REFUSAL_S:
                yield f"a host that was cut off did not refuse as stale in time: {reply}"

    def _check_service(self) -> Iterator[str]:
        for reply in self.replies:
            failed = "refused" in reply or "error" in reply
            if failed and not self._is_excused(reply["machine"], reply["sent"], reply["time"]):
                yield f"a healthy host did not answer: {reply}"
        for query in self.unanswered():
            faults = self._faults[query["machine"]]
            if not any(f["kind"] == "power" and query["sent"] < f["until"] for f in faults):
                yield f"a healthy host never replied: {query}"

    def _is_excused(self, machine: str, start: float, end: float) -> bool:
        return self.fault_of(machine, start, end) in EXCUSES

    def _check_nodes(self) -> Iterator[str]:
        crashes = {crash["node"]: crash for crash in read_records(self._folders, "crashes")[::-1]}
        for crash in crashes.values():
            faults = self._faults[crash["machine"]]
            if not any(f["kind"] == "loss" and f["from"] < crash["time"] for f in faults):
                yield f"a node ended by itself: {crash}"
        for verification in self.verifications:
            if any(verification["reply"].get(key) for key in DAMAGE):
                yield f"a host's disk did not read back: {verification}"
        for error in read_records(self._folders, "errors"):
            if not self._is_excused(error["machine"], error["time"], error["time"]):
                yield f"a step failed: {error}"
