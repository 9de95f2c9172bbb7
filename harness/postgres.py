"""Runs `lacuna postgres` in front of a host."""

import contextlib
import re
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from harness.node import Node
from harness.program import Argument, command_line, wait_until


@dataclass
class Postgres:
    folder: Path
    port: int | None  # with --tcp
    process: subprocess.Popen[bytes]

    @property
    def address(self) -> str:
        return f"host={self.folder} dbname=lacuna"


@contextlib.contextmanager
def postgres_for(host: Node, *flags: Argument) -> Iterator[Postgres]:
    # Not beside the host's files, since clients can't reach a socket with a long path.
    with tempfile.TemporaryDirectory() as scratch:
        folder, log = Path(scratch, "sockets"), Path(scratch, "log")
        argv = command_line("postgres", "--socket-dir", folder, *flags, config=host.config)
        with log.open("wb") as output, subprocess.Popen(argv, stderr=output) as process:
            try:
                wait_until(
                    lambda: "psql" in log.read_text() or process.poll() is not None, "a socket"
                )
                port = re.search(r"listening on \S+:(\d+)", log.read_text())
                if process.poll() is None:
                    yield Postgres(folder, int(port[1]) if port else None, process)
            finally:
                process.terminate()
        if process.returncode != 0:
            raise RuntimeError(
                f"lacuna postgres exited with {process.returncode}: {log.read_text()}"
            )
