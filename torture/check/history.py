"""The records of a run, indexed for the checks."""

import bisect
import math
from collections import defaultdict
from collections.abc import Collection, Iterable

from harness.tokens import number_of
from torture.layout import role_of
from torture.model import Contents, next_contents
from torture.records import FORMAT, Record
from torture.sources import TABLES


def is_answer(query: Record) -> bool:
    return "rows" in query["reply"]


def latest_tables(query: Record) -> list[str]:
    """Those that it asked to read at their latest."""
    return [table for table in query["tables"] if not (query["at"] or "").startswith(f"{table}@")]


class HighWater:
    """The highest version number that had been reached by each time."""

    def __init__(self, points: Iterable[tuple[float, int]]) -> None:
        self._times = [-math.inf]
        self._numbers = [0]
        for time, number in sorted(points):
            self._times.append(time)
            self._numbers.append(max(number, self._numbers[-1]))

    def before(self, time: float) -> int:
        return self._numbers[bisect.bisect_left(self._times, time) - 1]


class History:
    def __init__(self, records: list[Record]) -> None:
        runs = [record for record in records if record["kind"] == "run"]
        if len(runs) != 1 or runs[0]["format"] != FORMAT:
            raise ValueError(f"give the folders of one run in format {FORMAT}; found {len(runs)}")
        self.run = runs[0]
        self.skew_s: float = self.run["skew_s"]
        # After a rewind, numbers name other versions. Only the floor's rule looks there.
        self.rewind = next((record for record in records if record["kind"] == "rewind"), None)
        end = self.rewind["time"] if self.rewind else math.inf
        self.after_rewind = [record for record in records if record["time"] > end]
        self._kinds: dict[str, list[Record]] = defaultdict(list)
        for record in (record for record in records if record["time"] <= end):
            self._kinds[record["kind"]].append(record)
        self.answers = [query for query in self["query"] if is_answer(query)]
        self.intents = {intent["id"]: intent for intent in self["intent"]}
        self._faults: dict[str, list[Record]] = defaultdict(list)
        for fault in self["fault"]:
            for target in fault["targets"]:
                self._faults[target].append(fault)
        self.entries: dict[str, dict[int, Record]] = {table: {} for table in TABLES}
        self.versions: dict[str, dict[int, Contents]] = {table: {0: Contents()} for table in TABLES}
        for entry in self["version"]:
            self.entries[entry["table"]].setdefault(entry["number"], entry)
        for table, versions in self.versions.items():
            while len(versions) in self.entries[table]:
                entry = self.entries[table][len(versions)]
                intent = self.intents.get(entry["commit_id"])
                versions[len(versions)] = next_contents(versions, entry, intent)

    def __getitem__(self, kind: str) -> list[Record]:
        return self._kinds[kind]

    def nodes(self, role: str) -> list[str]:
        return [name for name in self.run["machines"] if role_of(name) == role]

    def contents(self, token: str) -> Contents | None:
        """None if the table's log has no such token."""
        table, number = token.split("@")[0], number_of(token)
        entry = self.entries[table].get(number)
        return self.versions[table].get(number) if entry and entry["token"] == token else None

    def faults(
        self, node: str, start: float, end: float, kinds: Collection[str] | None = None
    ) -> list[Record]:
        """Those that may have touched the node at some time in that span."""
        return [
            fault
            for fault in self._faults[node]
            if fault["began"] - self.skew_s <= end
            and start <= fault["time"] + self.skew_s
            and (kinds is None or fault["fault"] in kinds)
        ]

    def starved_s(self, nodes: Iterable[str], start: float, end: float) -> float:
        """The most time that one of these nodes' machines was measured to stall in that span."""
        lost = dict.fromkeys((self.run["machines"][node] for node in nodes), 0.0)
        for stall in self["stall"]:
            if stall["machine"] in lost:
                lost[stall["machine"]] += max(
                    0, min(end, stall["time"]) - max(start, stall["began"])
                )
        return max(lost.values())
