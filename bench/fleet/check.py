"""Checks the clients' records against the promises."""

import json
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.tokens import number_of

Record = dict[str, Any]

# The machines' clocks may differ by this much.
CLOCK_SLACK_S = 0.1


def read_records(folders: list[Path], kind: str) -> list[Record]:
    """In time order. A record that was collected more than once counts once."""
    files = [file for folder in folders for file in folder.rglob(f"{kind}.jsonl")]
    lines = {line for file in files for line in file.read_text().splitlines()}
    return sorted(map(json.loads, lines), key=lambda record: record["time"])


class History:
    def __init__(self, folders: list[Path]) -> None:
        self.files = {(r["table"], r["hour"]): r for r in read_records(folders, "files")}
        self.commits = read_records(folders, "commits")
        self.replies = read_records(folders, "replies")
        self._answers = [reply for reply in self.replies if "rows" in reply]
        self._hours_of_token: dict[str, set[int]] = {}
        hours: dict[str, set[int]] = defaultdict(set)
        for commit in sorted(self.commits, key=lambda commit: number_of(commit["token"])):
            hours[commit["table"]] = hours[commit["table"]] | set(range(*commit["added"]))
            self._hours_of_token[commit["token"]] = hours[commit["table"]]

    def violations(self) -> Iterator[str]:
        for answer in self._answers:
            yield from self._check_rows(answer)
            yield from self._check_freshness(answer)
        yield from self._check_order()

    def _check_rows(self, answer: Record) -> Iterator[str]:
        table = answer["table"]
        hours = self._hours_of_token.get(answer["versions"][table])
        if hours is None:
            yield f"a version that no publisher confirmed: {answer}"
            return
        files = [self.files[table, hour] for hour in hours & set(range(*answer["hours"]))]
        sums = [sum(file[name] for file in files) if files else None for name in answer["columns"]]
        expected = [sum(file["rows"] for file in files), *sums]
        if answer["rows"] != [expected]:
            yield f"wrong rows, where {expected} is right: {answer}"

    def _check_freshness(self, answer: Record) -> Iterator[str]:
        number = number_of(answer["versions"][answer["table"]])
        for commit in self.commits:
            before = commit["time"] + CLOCK_SLACK_S < answer["sent"]
            if (
                before
                and commit["table"] == answer["table"]
                and number_of(commit["token"]) > number
            ):
                yield f"{commit['token']} was confirmed before this was sent: {answer}"

    def _check_order(self) -> Iterator[str]:
        """By release number, and by the host machine's clock, versions never go back."""
        by_host = defaultdict(list)
        for answer in self._answers:
            table = answer["table"]
            version = number_of(answer["versions"][table])
            by_host[answer["host"], table].append((answer["releases"][table], version, answer))
        for answers in by_host.values():
            for release, version, answer in answers:
                for other_release, other_version, other in answers:
                    follows = release > other_release or answer["sent"] > other["time"]
                    if follows and (version < other_version or release <= other_release):
                        yield f"{answer} went back from {other}"
