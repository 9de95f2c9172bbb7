"""The memory in which a large result's columns of fixed width arrive, each in one piece."""

import mmap
import threading
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress

import pyarrow as pa

_HUGE_PAGE_BYTES = 2 << 20
# Room that is not yet written takes only addresses, but those can have a limit too.
_GROWTH = 4
_SPARE_BYTES_MAX = 2 << 30


class Columns:
    """Threads fill it in any order. It grows by moving pages, and never copies them."""

    def __init__(self, widths: Mapping[int, int]) -> None:
        self._widths = widths
        self._memory = {index: _private_memory() for index in widths}
        self._rows_max = 0
        self._writers = 0
        self._changed = threading.Condition()

    @contextmanager
    def space(self, first_row: int, rows: int) -> Iterator[list[memoryview]]:
        """Where those rows of each column go. No view of it may outlast the block."""
        end = first_row + rows
        with self._changed:
            self._make_room(end)
            self._writers += 1
        views = [
            memoryview(self._memory[index])[first_row * width : end * width]
            for index, width in self._widths.items()
        ]
        try:
            yield views
        finally:
            views.clear()
            with self._changed:
                self._writers -= 1
                if self._writers == 0:
                    self._changed.notify_all()

    def copy_in(self, first_row: int, rows: int, values: Mapping[int, pa.Buffer]) -> None:
        with self.space(first_row, rows) as space:
            for place, index in enumerate(self._widths):
                # Unlike an assignment, this lets other threads run.
                pa.FixedSizeBufferWriter(pa.py_buffer(space[place])).write(values[index])

    def finish(self, rows: int) -> dict[int, pa.Buffer]:
        for index, width in self._widths.items():
            self._memory[index].resize(rows * width)
        return {index: pa.py_buffer(memory) for index, memory in self._memory.items()}

    def _make_room(self, rows: int) -> None:
        # Writers of earlier rows soon run out, so this can't starve.
        self._changed.wait_for(lambda: rows <= self._rows_max or self._writers == 0)
        if rows <= self._rows_max:
            return
        row_bytes = max(sum(self._widths.values()), 1)
        rows_max = min(rows * _GROWTH, rows + _SPARE_BYTES_MAX // row_bytes)
        for index, width in self._widths.items():
            pages = -(-rows_max * width // _HUGE_PAGE_BYTES)
            self._memory[index].resize(pages * _HUGE_PAGE_BYTES)
        self._rows_max = rows_max


def _private_memory() -> mmap.mmap:
    memory = mmap.mmap(-1, _HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
    with suppress(OSError):  # The kernel may have no huge pages.
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memory
