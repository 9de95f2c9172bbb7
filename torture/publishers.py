"""Publishers, which change the tables side by side. Each change is recorded before it is sent."""

import dataclasses
import json
import random
import subprocess
import threading
import time
import uuid
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.draws import zipf
from harness.program import LACUNA, Argument, command_line, wait_until
from torture.model import Contents, next_contents
from torture.queries import HOURS_KEPT
from torture.records import Record, Recorder
from torture.sources import MERGED_ROW_GROUPS, TABLES, Source, SourceFolder, file_name

KEEP_LAST = 20
ATTEMPTS = 3
TIMEOUT_S = 150
GIVE_UP_S = 300
REST_S = 0.5
NOTHING_COMMITTED = "nothing was committed"
Steps = dict[Callable[[str], object], float]  # Each takes a table, and has a weight.


class Notebook:
    """What one machine's publishers know of the tables. It survives a restart. Thread-safe."""

    def __init__(self, recorder: Recorder) -> None:
        self.recorder = recorder
        self.committing_together = (
            threading.Event()
        )  # Roughly: several publishers set and clear it.
        self._lock = threading.Lock()
        self._intents: dict[str, Record] = {}
        self._noted: set[str] = set()
        self.versions: dict[str, dict[int, Contents]] = {table: {0: Contents()} for table in TABLES}
        self._next_hour = dict.fromkeys(TABLES, 0)
        for record in recorder.so_far():
            if record["kind"] == "intent":
                self._learn_intent(record)
            elif record["kind"] == "version":
                self._learn_version(record)

    def head(self, table: str) -> int:
        return len(self.versions[table]) - 1

    def new_hour(self, table: str) -> int:
        with self._lock:
            self._next_hour[table] += 1
            return self._next_hour[table] - 1

    def intend(self, **fields: Any) -> Record:
        with self._lock:
            return self._learn_intent(self.recorder.write("intent", **fields))

    def note_log(self, entries: list[Record]) -> None:
        with self._lock:
            for entry in reversed(entries):
                if entry["token"] not in self._noted:
                    kept = ("table", "number", "token", "operation", "commit_id")
                    fields = {key: entry[key] for key in kept}
                    self._learn_version(self.recorder.write("version", **fields))

    def _learn_intent(self, intent: Record) -> Record:
        self._intents[intent["id"]] = intent
        for source in map(Source.parse, intent.get("add", ())):
            self._next_hour[source.table] = max(self._next_hour[source.table], source.hour + 1)
        return intent

    def _learn_version(self, entry: Record) -> None:
        versions = self.versions[entry["table"]]
        if entry["number"] <= len(versions):
            self._noted.add(entry["token"])
            intent = self._intents.get(entry["commit_id"])
            versions[entry["number"]] = next_contents(versions, entry, intent)


@dataclasses.dataclass
class Publisher:
    name: str
    bundle: Path
    prefix: list[str]  # What goes before each command line.
    notebook: Notebook
    sources: SourceFolder
    draw: random.Random
    program: Path = LACUNA
    running: list[subprocess.Popen[Any]] = dataclasses.field(default_factory=list)
    started: threading.Event = dataclasses.field(default_factory=threading.Event)
    confirmed: threading.Event = dataclasses.field(default_factory=threading.Event)
    on_confirmed: Callable[["Publisher", Record, str], None] | None = None  # Gets intent and token.

    def run(self, stop: threading.Event, think_s: float) -> None:
        steps: Steps = {
            self.append: 10,
            self.append_to_all: 8,
            self._correct: 4,
            self._add_column: 1,
            self._drop_column: 1,
            self._rename_column: 0.7,
            self._resort: 2,
            self._compact: 2,
            self._rollback: 0.7,
            self._expire: 1,
            self._keep: 0.1,
            self._race(self._compact, self._correct): 1.5,
            self._abandon: 1.5,
            self._race(self._hold_correction, self._rollback): 0.7,
            self._race(self._hold_correction, self._hold_correction): 0.7,
            self._race(self._expire, self._reuse): 2,
            self._race(self._expire, self._rollback_to_oldest): 0.3,
        }
        self._take(steps, stop, think_s)

    def run_calmly(self, stop: threading.Event, think_s: float) -> None:
        """Only steps that the last release has too, and that can't fail for a lone publisher."""
        steps: Steps = {self.append: 10, self._correct: 4, self._resort: 2, self._compact: 2}
        self._take(steps | {self._rollback: 0.7, self._expire: 1}, stop, think_s)

    def _take(self, steps: Steps, stop: threading.Event, think_s: float) -> None:
        while not stop.wait(self.draw.uniform(0, 2 * think_s)):
            table = zipf(self.draw, TABLES)
            if self.read_log(table):
                self.draw.choices(list(steps), list(steps.values()))[0](table)

    def command(self, *arguments: Argument) -> tuple[Any, str]:
        """The command's JSON output, or None if it failed, and the end of its standard error."""
        config = self.bundle / "config.toml"
        line = self.prefix + command_line(*arguments, "--json", config=config, program=self.program)
        pipe = subprocess.PIPE
        with subprocess.Popen(line, stdout=pipe, stderr=pipe, text=True) as process:
            self.running.append(process)
            try:
                output, errors = process.communicate(timeout=TIMEOUT_S)
            except subprocess.TimeoutExpired:
                process.kill()
                output, errors = "", "timed out"
            finally:
                self.running.remove(process)
        if process.returncode:
            return None, f"exit {process.returncode}: {errors[-500:]}"
        return json.loads(output), ""

    def insist(
        self, *arguments: Argument, done_if: str | None = None, fails_if: str | None = None
    ) -> Record:
        """Repeats a command until it is confirmed, or its error has `fails_if`.

        `done_if` is in the error of a command whose earlier attempt has done its work.
        """
        outcome: Record = {"began": time.time(), "errors": []}

        def settled() -> bool:
            outcome["reply"], error = self.command(*arguments)
            if not error or (done_if and outcome["errors"] and done_if in error):
                return True
            outcome["errors"].append(error)
            time.sleep(REST_S)
            return bool(fails_if and fails_if in error)

        try:
            wait_until(settled, "a confirmation", GIVE_UP_S)
        except TimeoutError as error:
            raise TimeoutError(f"{arguments}: {outcome['errors'][-1]}") from error
        return outcome

    def scratch_flags(self) -> list[str]:
        return [f"--temp-dir={self.bundle / 'disk'}", self._state_flag()]

    def read_log(self, table: str, whole: bool = False) -> list[Record] | None:
        entries: list[Record] | None = self.command("log", table, "--all" if whole else "-n8")[0]
        if entries and entries[-1]["number"] > self.notebook.head(table) + 1:
            return self.read_log(table, whole=True)
        self.notebook.note_log(entries or [])
        return entries

    def create(self, table: str) -> bool:
        hours = [self.notebook.new_hour(table) for _ in range(HOURS_KEPT // 2)]
        first = [Source(table, hour) for hour in hours]
        return self._publish(table, "append", first, [], self.sources.ballast())

    def append(self, table: str) -> bool:
        """The oldest hours go, a few at a time."""
        hours = sorted(self._latest(table))
        old = hours[: -HOURS_KEPT + 4] if len(hours) >= HOURS_KEPT else []
        return self._publish(table, "append", [Source(table, self.notebook.new_hour(table))], old)

    def _new_id(self) -> str:
        return f"{self.name}-{uuid.uuid4().hex[:12]}"

    def _state_flag(self) -> str:
        return f"--state-dir={self.bundle / 'disk/state'}"

    def _change(self, table: str, step: str, command: str, *flags: Argument, **notes: Any) -> bool:
        commit_id = self._new_id()
        intent = self.notebook.intend(
            id=commit_id, table=table, step=step, command=command, **notes
        )
        if command in ("publish", "rollback"):
            flags += (f"--id={commit_id}", self._state_flag())
        return self._send(intent, table, *flags)

    def _send(self, intent: Record, *arguments: Argument) -> bool:
        """Tries again with the same id, as a user should, while the outcome is unknown."""
        for _ in range(ATTEMPTS):
            sent = time.time()
            self.started.set()
            reply, error = self.command(intent["command"], *arguments)
            # A commit across tables has an outcome for each.
            parts = reply if isinstance(reply, list) else [reply]
            for part in parts:
                outcome = {"publisher": self.name, "sent": sent, "reply": part, "error": error}
                self.notebook.recorder.write("outcome", id=intent["id"], **outcome)
            if reply is not None and intent.get("add"):
                self.confirmed.set()
                for part in parts:
                    if self.on_confirmed and part["outcome"] == "committed":
                        self.on_confirmed(self, intent, part["token"])
            if reply is not None or NOTHING_COMMITTED in error or "version_expired" in error:
                break
        return reply is not None

    def _publish(
        self,
        table: str,
        step: str,
        add: list[Source],
        remove: list[int],
        *more: Argument,
        **notes: Any,
    ) -> bool:
        flags: list[Argument] = [*map(self.sources.path, add), *more]
        flags += [f"--remove={file_name(hour)}" for hour in remove]
        if remove and any(source.hour not in remove for source in add):
            flags.append("--append")
        # An hour's rows are only ever in its own file, even after a rewrite of several.
        if remove or step == "reuse":
            flags.append("--allow-duplicates")
        if remove and self.program != LACUNA:
            flags.append("--split-compacted")
        if add and self.program == LACUNA and (notes.get("spread") or self.draw.random() < 0.5):
            flags.append("--spread")
            notes["spread"] = True
        digests = {str(source): self.sources.digest(source) for source in add}
        return self._change(table, step, "publish", *flags, add=digests, remove=remove, **notes)

    def append_to_all(self, table: str) -> bool:
        """One commit across the tables."""
        add = [Source(each, self.notebook.new_hour(each)) for each in TABLES]
        commit_id = self._new_id()
        lists = [self.bundle / f"disk/{source.table}.staged" for source in add]
        for source, staged in zip(add, lists, strict=True):
            flags = (self.sources.path(source), f"--stage={staged}", self._state_flag())
            if self.command("publish", source.table, *flags)[1]:
                return False
        digests = {str(source): self.sources.digest(source) for source in add}
        change = {"step": "together", "command": "commit", "add": digests, "remove": []}
        intent = self.notebook.intend(id=commit_id, table=table, tables=TABLES, **change)
        self.notebook.committing_together.set()
        confirmed = self._send(intent, *lists, f"--id={commit_id}", self._state_flag())
        self.notebook.committing_together.clear()
        return confirmed

    def _add_column(self, table: str) -> None:
        source = Source(table, self.notebook.new_hour(table), wide=True)
        self._publish(table, "add column", [source], [])

    def _drop_column(self, table: str) -> None:
        for name, _ in self._head_contents(table).extras[:-1][:1]:
            self._publish(table, "drop column", [], [], f"--drop-column={name}", drop=name)

    def _rename_column(self, table: str) -> None:
        names = [name for name, stored in self._head_contents(table).extras if name == stored]
        for old in names[:1]:
            new = old.replace("x", "y")
            flag = f"--rename-column={old}={new}"
            self._publish(table, "rename column", [], [], flag, rename={old: new})

    def _head_contents(self, table: str) -> Contents:
        return self.notebook.versions[table][self.notebook.head(table)]

    def _latest(self, table: str) -> Mapping[int, Source]:
        return self._head_contents(table).sources

    def _earlier(self, table: str, steps: int) -> int:
        return max(1, self.notebook.head(table) - steps)

    def _correct(self, table: str) -> None:
        old = zipf(self.draw, sorted(self._latest(table).values(), reverse=True))
        new = dataclasses.replace(old, revision=self.draw.randrange(1, 10**6), wide=False)
        self._publish(table, "correct", [new], [old.hour])

    def _hold_correction(self, table: str) -> None:
        """The newest hour's new file spreads for long enough to be rolled back or replaced."""
        old = max(self._latest(table).values())
        new = dataclasses.replace(old, revision=self.draw.randrange(1, 10**6), wide=False)
        self._publish(table, "correct", [new], [old.hour], "--hold=1s", spread=True)

    def _abandon(self, table: str) -> None:
        """Spreads other rows for the next hour, which no version will ever have."""
        hour = max(self._latest(table)) + 1
        source = Source(table, hour, revision=self.draw.randrange(1, 10**6))
        staged = f"--stage={self.bundle / 'disk/abandoned.staged'}"
        flags = (self.sources.path(source), staged, "--spread", "--hold=1s", self._state_flag())
        if not self.command("publish", table, *flags)[1]:
            self.notebook.recorder.write("abandoned", source=str(source))

    def _resort(self, table: str) -> None:
        head = self.notebook.head(table)
        old = sorted(self.notebook.versions[table][head].sources.values())[
            -self.draw.randint(1, 3) :
        ]
        new = [
            dataclasses.replace(source, by_symbol=not source.by_symbol, wide=False)
            for source in old
        ]
        self._publish(
            table, "resort", new, [s.hour for s in old], f"--based-on={head}", based_on=head
        )

    def _reuse(self, table: str) -> None:
        """Publishes a file again just as the last version that had it expires."""
        versions = {n: each.sources for n, each in list(self.notebook.versions[table].items())}
        edge = self._earlier(table, KEEP_LAST)
        alive = {s for n in range(edge + 1, len(versions)) for s in versions[n].values()}
        dying = {s for n in range(max(1, edge - 6), edge + 1) for s in versions[n].values()} - alive
        if narrow := sorted(source for source in dying if not source.wide):
            source = self.draw.choice(narrow)
            replaced = [source.hour] if source.hour in self._latest(table) else []
            self._publish(table, "reuse", [source], replaced)

    def _compact(self, table: str) -> None:
        scratch = f"--temp-dir={self.bundle / 'disk'}"
        self._change(table, "compact", "compact", f"--max-row-groups={MERGED_ROW_GROUPS}", scratch)

    def index(self, table: str) -> None:
        self._change(table, "index", "index")

    def upgrade(self, table: str) -> None:
        self._change(table, "upgrade", "upgrade")

    def _rollback(self, table: str, steps: int = 0) -> None:
        target = self._earlier(table, steps or self.draw.randint(1, 4))
        self._change(table, "rollback", "rollback", target, target=target)

    def _rollback_to_oldest(self, table: str) -> None:
        self._rollback(table, KEEP_LAST)

    def _expire(self, table: str) -> None:
        flags = ("--older-than=0s", f"--keep-last={KEEP_LAST}")
        self._change(table, "expire", "expire", *flags, keep_last=KEEP_LAST)

    def _keep(self, table: str) -> None:
        target = self._earlier(table, self.draw.randrange(KEEP_LAST + 2))
        self._change(table, "keep", "keep", target, target=target)

    def _race(self, *steps: Callable[[str], None]) -> Callable[[str], None]:
        def late(step: Callable[[str], None], table: str, delay_s: float) -> None:
            time.sleep(delay_s)
            step(table)

        def race(table: str) -> None:
            with ThreadPoolExecutor() as pool:
                for run in [pool.submit(late, s, table, self.draw.uniform(0, 0.15)) for s in steps]:
                    run.result()

        return race
