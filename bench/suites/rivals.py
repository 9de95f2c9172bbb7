"""The newest DuckDB and Polars, each in a process of its own."""

import json
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.httpfs import environment
from harness.program import ROOT


class Rival:
    def __init__(self, process: "subprocess.Popen[str]") -> None:
        assert process.stdin and process.stdout
        self._requests, self._replies = process.stdin, process.stdout
        self.name = self._replies.readline().strip()

    def seconds(self, name: str, batch: list[str], keep: Path | None = None) -> float:
        """Infinite if it has no way to answer. Give `keep` the first time that a job is asked."""
        request = {"name": name, "batch": batch, "keep": keep and str(keep)}
        print(json.dumps(request), file=self._requests, flush=True)
        return float(self._replies.readline())


@contextmanager
def open_rival(engine: str, threads: int, tables: Path, suite: str) -> Iterator[Rival]:
    python = Path(sys.executable)
    if engine == "duckdb":
        description = Path(__file__).with_name("duckdb-environment.yml")
        python = environment(ROOT / ".conda-duckdb", description) / "bin/python"
    argv = [str(python), "-m", "bench.suites.rival_process", engine, str(threads), str(tables)]
    pipe = subprocess.PIPE
    with subprocess.Popen([*argv, suite], stdin=pipe, stdout=pipe, text=True, cwd=ROOT) as process:
        yield Rival(process)
