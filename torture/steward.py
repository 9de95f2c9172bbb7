"""Two more tables, each with one writer: `orders` is sorted, trimmed, tagged and dropped, and
`lake` follows a folder. Their readers name versions by tag and by time, or ask for the latest.

Every command is repeated until it is confirmed, so the writer knows what a table should hold.
"""

import itertools
import random
import threading
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from harness.program import Argument
from torture.clients import Caller
from torture.publishers import REST_S, Publisher
from torture.records import Record, Recorder

ORDERS, LAKE = "orders", "lake"
SYMBOLS = 5
BATCH_ROWS = 3000
BATCHES_KEPT = 6
VERSIONS_KEPT = 12
SORTED = "--sort-by=symbol,id"
Rows = dict[int, int]  # Each id's value.


def sums(rows: Iterable[tuple[int, int]]) -> list[list[int]]:
    """The answer to a reader's query, for each symbol."""
    answers = [[0, 0] for _ in range(SYMBOLS)]
    for number, value in rows:
        answers[number % SYMBOLS][0] += 1
        answers[number % SYMBOLS][1] += number * value
    return answers


@dataclass
class Steward:
    publisher: Publisher
    recorder: Recorder
    folder: Path
    draw: random.Random
    _orders: Rows = field(default_factory=dict)
    _lake: dict[int, Rows] = field(default_factory=dict)  # By batch.
    _tokens: dict[str, str] = field(default_factory=dict)
    _tags: list[str] = field(default_factory=list)
    _serial: "itertools.count[int]" = field(default_factory=itertools.count)

    def create(self) -> None:
        self._append()
        self._sync()
        self._tag()

    def run(self, stop: threading.Event) -> None:
        steps: dict[Callable[[], None], float] = {
            self._append: 4,
            self._delete: 2,
            self._resort: 2,
            self._sync: 4,
            self._tag: 1,
            self._expire: 1,
            self._drop_for_a_while: 1,
        }
        while not stop.wait(self.draw.uniform(0, REST_S)):
            self.draw.choices(list(steps), list(steps.values()))[0]()

    def close_books(self) -> None:
        for table in (ORDERS, LAKE):
            log = self.publisher.insist("log", table, "--all")["reply"]
            kept = ("number", "token", "time_ms", "expired")
            self.recorder.write("side_log", table=table, log=[{k: e[k] for k in kept} for e in log])

    def reader(self, caller: Caller) -> Callable[[threading.Event], None]:
        def read(stop: threading.Event) -> None:
            draw = random.Random(caller.host.name)
            while not stop.wait(draw.uniform(0, 2 * REST_S)):
                table, symbol = draw.choice([ORDERS, LAKE]), draw.randrange(SYMBOLS)
                # Whole seconds, so that several hosts ask about each, and some as it passes.
                second = round(time.time() - draw.choice([0, 0, 2, 5]))
                moment = datetime.fromtimestamp(second, UTC).isoformat()
                tag = draw.choice(self._tags)
                ways: list[tuple[str | None, Record]] = [(None, {}), (tag, {"tag": tag})]
                at, notes = draw.choice([*ways, (moment, {"moment_ms": second * 1000})])
                sql = (
                    f"SELECT count(*), sum(id * v)::BIGINT FROM {table} WHERE symbol = 'S{symbol}'"
                )
                notes = {"sql": sql, "at": at, "table": table, "symbol": symbol, **notes}
                body = {"sql": sql, "at": [at] if at else []}
                caller.call_aside("side_query", "query", body, **notes)

        return read

    def _edit(self, step: str, table: str, rows: Rows, command: str, *flags: Argument) -> None:
        outcome = self.publisher.insist(command, table, *flags)
        self._tokens[table] = token = outcome.pop("reply")["token"]
        self.recorder.write("edit", step=step, token=token, sums=sums(rows.items()), **outcome)

    def _publish(self, step: str, *flags: Argument) -> None:
        name = f"--id=steward-{next(self._serial)}"
        self._edit(
            step, ORDERS, self._orders, "publish", *flags, name, *self.publisher.scratch_flags()
        )

    def _write(self, path: Path, batch: int) -> Rows:
        import pyarrow.parquet  # Machines that only run nodes need not have it.

        ids = range(batch * BATCH_ROWS, (batch + 1) * BATCH_ROWS)
        rows = {number: self.draw.randrange(1000) for number in ids}
        columns: dict[str, Any] = {"id": ids, "v": list(rows.values())}
        columns["symbol"] = [f"S{number % SYMBOLS}" for number in ids]
        path.parent.mkdir(parents=True, exist_ok=True)
        pyarrow.parquet.write_table(pyarrow.table(columns), path, row_group_size=1000)
        return rows

    def _append(self) -> None:
        """The same commit deletes the oldest rows."""
        batch = max(self._orders, default=-1) // BATCH_ROWS + 1
        path = self.folder / ORDERS / f"{batch}.parquet"
        first = (batch - BATCHES_KEPT) * BATCH_ROWS
        self._orders = {n: v for n, v in self._orders.items() if n >= first}
        self._orders |= self._write(path, batch)
        window = ["--append", f"--delete-where=id < {first}"]
        self._publish("append", path, SORTED, *window * (first > 0))

    def _delete(self) -> None:
        value = self.draw.choice(list(self._orders.values()))
        self._orders = {n: v for n, v in self._orders.items() if v != value}
        self._publish("delete", f"--delete-where=v = {value}")

    def _resort(self) -> None:
        self._edit(
            "resort", ORDERS, self._orders, "compact", SORTED, self.publisher.scratch_flags()[0]
        )

    def _sync(self) -> None:
        """A file is added, one is overwritten and the oldest goes, which is all one version."""
        folder = self.folder / LAKE
        for batch in (max(self._lake, default=-1) + 1, self.draw.choice([*self._lake] or [1])):
            self._lake[batch] = self._write(folder / f"{batch}.parquet", batch)
        if len(self._lake) > BATCHES_KEPT:
            oldest = min(self._lake)
            del self._lake[oldest]
            (folder / f"{oldest}.parquet").unlink()
        rows = {n: v for batch in self._lake.values() for n, v in batch.items()}
        self._edit("sync", LAKE, rows, "sync", folder, *self.publisher.scratch_flags())

    def _tag(self) -> None:
        name = f"tag{next(self._serial)}"
        self.publisher.insist("tag", name, *self._tokens.values())
        self.recorder.write("tag", name=name, versions=self._tokens)
        self._tags.append(name)

    def _expire(self) -> None:
        self.publisher.insist("expire", ORDERS, "--older-than=0s", f"--keep-last={VERSIONS_KEPT}")

    def _drop_for_a_while(self) -> None:
        drop = self.publisher.insist("drop", ORDERS, "--force")
        applied = time.time()
        time.sleep(self.draw.uniform(0, 4 * REST_S))
        undo = self.publisher.insist("drop", ORDERS, "--undo", done_if="has not been dropped")
        times = {"began": drop["began"], "applied": applied, "lifting": undo["began"]}
        self.recorder.write("drop", table=ORDERS, errors=drop["errors"] + undo["errors"], **times)
