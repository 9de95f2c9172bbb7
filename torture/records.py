"""The run's history, as JSON lines. It is all that passes from the drivers to the checks."""

import json
import threading
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

FORMAT = 2
Record = dict[str, Any]


class Recorder:
    """Appends to `folder`/`name`.jsonl. Thread-safe. Each record gets its `kind` and `time`."""

    def __init__(self, folder: Path, name: str) -> None:
        self.path = folder / f"{name}.jsonl"
        self.written = 0
        self._lock = threading.Lock()

    def write(self, kind: str, **fields: Any) -> Record:
        record = {"kind": kind, "time": time.time(), **fields}
        # One appending write needs no lock, behind which many threads would queue for seconds.
        with self.path.open("ab", buffering=0) as file:
            file.write(json.dumps(record, separators=(",", ":")).encode() + b"\n")
        with self._lock:
            self.written += 1
        return record

    def so_far(self) -> list[Record]:
        return read_records([self.path]) if self.path.exists() else []


def read_records(files: Iterable[Path]) -> list[Record]:
    """In order of time. Each record's `where` is its file and line."""
    records = []
    for path in files:
        with path.open() as file:
            for number, line in enumerate(file, 1):
                records.append(json.loads(line) | {"where": f"{path}:{number}"})
    return sorted(records, key=lambda record: record["time"])
