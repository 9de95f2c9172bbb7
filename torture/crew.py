"""Runs clients, publishers and lanes of faults side by side."""

import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_EXCEPTION, Future, ThreadPoolExecutor, wait


class Crew:
    """Threads that run until the `with` block ends. An exception in one ends the run."""

    def __init__(self, jobs: Sequence[Callable[[threading.Event], None]]) -> None:
        self._stop = threading.Event()
        self._pool = ThreadPoolExecutor(len(jobs) + 1)
        self._jobs: list[Future[None]] = [self._pool.submit(job, self._stop) for job in jobs]

    def work_for(self, seconds: float) -> None:
        until = time.time() + seconds
        for job in wait(self._jobs, max(0, seconds), FIRST_EXCEPTION).done:
            job.result()
        time.sleep(max(0, until - time.time()))

    def __enter__(self) -> "Crew":
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._pool.shutdown()
        for job in self._jobs:
            job.result()
