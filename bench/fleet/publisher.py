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

    def _run(self, *arguments: Argument) -> list[str]:
        done = run(*arguments, config=self._config, timeout=STEP_TIMEOUT_S)
        return list(done.stdout.split())

    def _commit(self, *arguments: Argument, added: range = range(0)) -> None:
        sleep_until(self._at)
        sent = time.time()
        tokens = self._run(*arguments)
        for token in tokens:
            self._machine.record(
                "commits",
                table=token.split("@")[0],
                token=token,
                together=tokens,
                command=arguments[0],
                sent=sent,
                added=[added.start, added.stop],
            )
        print(f"{' '.join(tokens)} in {time.time() - sent:.1f} s")

    def _folder(self, hours: range) -> Path:
        return self._machine.data / f"source-{self._table}-{hours.start}"

    def _list(self, name: str) -> Path:
        return self._machine.out / f"{self._table}-{name}.staged"

    def _generate(self, hours: range, shape: list[str]) -> list[Path]:
        files = [f"--first-file={hours.start}", f"--files={len(hours)}", "--overwrite"]
        run("generate", self._folder(hours), *files, *shape, timeout=STEP_TIMEOUT_S)
        return sorted(self._folder(hours).iterdir())

    def make(self, hours: range, shape: list[str]) -> None:
        """Writes those hours' files, for `upload`."""
        for hour, file in zip(hours, self._generate(hours, shape), strict=True):
            self._machine.record("files", table=self._table, hour=hour, **totals.of_file(file))

    def upload(self, hours: range, *flags: str) -> Path:
        """Stages what `make` wrote, and deletes it."""
        staged = self.stage_files(sorted(self._folder(hours).iterdir()), str(hours.start), *flags)
        shutil.rmtree(self._folder(hours))
        return staged

    def uploaded(self, hours: range) -> Path:
        """The list that `upload` wrote."""
        return self._list(str(hours.start))

    def stage_files(self, files: list[Path], name: str, *flags: str) -> Path:
        self._run("publish", self._table, *files, "--stage", self._list(name), *flags)
        return self._list(name)

    def stage(self, hours: range, shape: list[str], batch: int, *flags: str) -> list[Path]:
        """Only `batch` source files are on this machine at a time."""
        lists = []
        for part in (hours[first : first + batch] for first in range(0, len(hours), batch)):
            self.make(part, shape)
            lists.append(self.upload(part, *flags))
        return lists

    def commit(self, hours: range, lists: list[Path]) -> None:
        self._commit("publish", self._table, *(f"--staged={path}" for path in lists), added=hours)

    def commit_together(self, hours: range, lists: list[Path]) -> None:
        """The lists may be of other tables too, each of which gains those hours."""
        self._commit("commit", *lists, added=hours)

    def publish(self, hours: range, files: list[Path], *flags: str) -> None:
        """The upload too waits for `at`."""
        self._commit("publish", self._table, *files, *flags, added=hours)

    def compact(self, hours: range) -> None:
        self._commit("compact", self._table, "--where", totals.condition(hours))

    def stage_sorted(self, hours: range, shape: list[str]) -> None:
        """Stages those hours' rows in order of symbol, for `resort`."""
        files = self._generate(hours, shape)
        targets = [file.parent / "sorted" / file.name for file in files]
        targets[0].parent.mkdir()
        for file, target in zip(files, targets, strict=True):
            # Plain DuckDB would cut the nanoseconds off exchange_ts, which no query here reads.
            rows = f"SELECT * EXCLUDE (exchange_ts) FROM '{file.name}' ORDER BY symbol"
            totals.plain_duckdb(
                f"COPY ({rows}) TO 'sorted/{target.name}' (CODEC zstd)", file.parent
            )
        self.stage_files(targets, f"sorted-{hours.start}")
        shutil.rmtree(self._folder(hours))

    def resort(self, hours: range) -> None:
        """Replaces those hours' files with what `stage_sorted` staged."""
        staged = self._list(f"sorted-{hours.start}")
        removals = (f"--remove=ticks-{hour:06}.parquet" for hour in hours)
        self._commit("publish", self._table, f"--staged={staged}", *removals)
