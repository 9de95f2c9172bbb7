"""Makes and changes the table, recording each file's totals and each version's hours."""

import shutil
import time
from pathlib import Path

from bench.fleet import totals
from bench.fleet.machine import Machine, sleep_until
from harness.program import Argument, run

STEP_TIMEOUT_S = 3600


class Publisher:
    """A commit waits for `at`, a wall-clock time, once its files are made and staged."""

    def __init__(self, machine: Machine, table: str, at: float) -> None:
        self._machine = machine
        self._table = table
        self._at = at
        self._config = machine.bundle(machine.fleet[machine.address][0]) / "config.toml"

    def _run(self, command: str, *arguments: Argument) -> str:
        done = run(command, self._table, *arguments, config=self._config, timeout=STEP_TIMEOUT_S)
        return str(done.stdout.strip())

    def _commit(self, command: str, *arguments: Argument, added: range = range(0)) -> None:
        sleep_until(self._at)
        sent = time.time()
        token = self._run(command, *arguments)
        self._machine.record(
            "commits", table=self._table, token=token, sent=sent, added=[added.start, added.stop]
        )
        print(f"{token} in {time.time() - sent:.1f} s")

    def _generate(self, hours: range, shape: list[str]) -> list[Path]:
        folder = self._machine.data / "source"
        shutil.rmtree(folder, ignore_errors=True)
        run("generate", folder, f"--first-file={hours.start}", f"--files={len(hours)}", *shape)
        return sorted(folder.iterdir())

    def stage_files(self, files: list[Path], name: str) -> Path:
        staged = self._machine.out / f"{self._table}-{name}.staged"
        self._run("publish", *files, "--stage", staged)
        return staged

    def stage(self, hours: range, shape: list[str], batch: int) -> list[Path]:
        """Only `batch` source files are on this machine at a time."""
        lists = []
        for part in (hours[first : first + batch] for first in range(0, len(hours), batch)):
            files = self._generate(part, shape)
            for hour, file in zip(part, files, strict=True):
                self._machine.record("files", table=self._table, hour=hour, **totals.of_file(file))
            lists.append(self.stage_files(files, str(part.start)))
        return lists

    def commit(self, hours: range, lists: list[Path]) -> None:
        self._commit("publish", *(f"--staged={path}" for path in lists), added=hours)

    def publish(self, hours: range, files: list[Path], *flags: str) -> None:
        """The upload too waits for `at`."""
        self._commit("publish", *files, *flags, added=hours)

    def compact(self, hours: range) -> None:
        self._commit("compact", "--where", totals.condition(hours))

    def resort(self, hours: range, shape: list[str]) -> None:
        """Replaces those hours' files with the same rows in order of symbol."""
        files = self._generate(hours, shape)
        targets = [file.with_name(f"sorted-{file.name}") for file in files]
        for file, target in zip(files, targets, strict=True):
            # Plain DuckDB would cut the nanoseconds off exchange_ts, which no query here reads.
            rows = f"SELECT * EXCLUDE (exchange_ts) FROM '{file.name}' ORDER BY symbol"
            totals.plain_duckdb(f"COPY ({rows}) TO '{target.name}' (CODEC zstd)", file.parent)
        staged = self.stage_files(targets, f"sorted-{hours.start}")
        self._commit("publish", f"--staged={staged}", *(f"--remove={file.name}" for file in files))
