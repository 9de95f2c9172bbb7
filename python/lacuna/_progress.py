"""A progress line for long fills, in terminals and notebooks."""

import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

ProgressCallback = Callable[[int, int], None]
Progress = bool | ProgressCallback | None

_QUIET_SECONDS = 0.5
_BAR_WIDTH = 30


class _ProgressLine:
    def __init__(self) -> None:
        self._started = time.monotonic()
        self._width = 0

    def show(self, done: int, total: int) -> None:
        if time.monotonic() - self._started < _QUIET_SECONDS or total == 0:
            return
        bar = "█" * (_BAR_WIDTH * done // total)
        line = f"fetching {bar:·<{_BAR_WIDTH}} {done / 1e6:,.1f} of {total / 1e6:,.1f} MB"
        self._width = max(self._width, len(line))
        print(f"\r{line}", end="", file=sys.stderr, flush=True)

    def clear(self) -> None:
        if self._width:
            print(f"\r{' ' * self._width}\r", end="", file=sys.stderr, flush=True)
            self._width = 0


@contextmanager
def showing(progress: Progress) -> Iterator[ProgressCallback | None]:
    """Yields what to call with (bytes done, bytes in all). None means: only if someone watches."""
    if progress is None:
        progress = "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())
    if progress is not True:
        yield progress or None
        return
    line = _ProgressLine()
    try:
        yield line.show
    finally:
        line.clear()
