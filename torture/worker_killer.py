"""Kills a host's workers until its input is closed: busy or idle, and now and then their template.

It is a process of its own because, among the driver's threads, one look for workers takes seconds.
Usage: python -m torture.worker_killer HOST_PID SEED
"""

import contextlib
import os
import random
import select
import signal
import sys

from harness import memory


def strike(host: int, draw: random.Random) -> None:
    while not select.select([sys.stdin], [], [], draw.uniform(0, 0.05))[0]:
        victims = memory.children(host, memory.TEMPLATE if draw.random() < 0.05 else memory.WORKER)
        for victim in draw.sample(victims, min(1, len(victims))):
            with contextlib.suppress(ProcessLookupError):
                os.kill(victim, signal.SIGKILL)


if __name__ == "__main__":
    strike(int(sys.argv[1]), random.Random(sys.argv[2]))
