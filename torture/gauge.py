"""Measures how starved a machine is, so that the checks need not guess.

A process of its own does a little work and one sync, ten times a second, and records each time that
this took too long. Usage: python -m torture.gauge RECORDS MACHINE DISK_FOLDER
"""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from harness.program import ROOT
from torture.records import Recorder

PERIOD_S = 0.1
WORK_S = 0.002
STALL_S = 0.25


@contextlib.contextmanager
def gauging(records: Path, machine: str, disk: Path) -> Iterator[subprocess.Popen[bytes]]:
    line = [sys.executable, "-m", "torture.gauge", str(records), machine, str(disk)]
    with subprocess.Popen(line, cwd=ROOT) as process:
        try:
            yield process
        finally:
            process.kill()


def main(records: str, machine: str, disk: str) -> None:
    recorder = Recorder(Path(records), "gauge")
    parent = os.getppid()
    descriptor = os.open(Path(disk, "gauge"), os.O_WRONLY | os.O_CREAT)
    now = time.time()
    while os.getppid() == parent:
        due = now + PERIOD_S
        time.sleep(PERIOD_S)
        until = time.process_time() + WORK_S
        while time.process_time() < until:
            pass
        os.pwrite(descriptor, b"x", 0)
        os.fsync(descriptor)
        now = time.time()  # It also starts the next round, so no stall falls between two.
        if now - due > STALL_S:
            recorder.write("stall", machine=machine, began=due)


if __name__ == "__main__":
    main(*sys.argv[1:])
