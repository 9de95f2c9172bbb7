"""The threads that receive a large result, one for each chute and one for the reply itself."""

import _thread
import atexit
import itertools
import os
import socket
import threading
import weakref
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial

import pyarrow as pa

from lacuna._columns import Columns
from lacuna._errors import ConnectionLost
from lacuna._parcels import Layout, Parcel, ask
from lacuna._transport import Json, Reply

# While so much waits for the caller, no chute asks for more.
_WAITING_BYTES_MAX = 16 << 20
_SMALL_PARCEL_MEBIBYTES = 2
_LARGE_PARCEL_MEBIBYTES = 8
_COPYING_THREADS = 3
# The others get their threads only for a result that is taken whole.
_STREAMING_CHUTES = 4
_ROWS_MISSING = "some rows of the result never came. Run the query again."

_running: "weakref.WeakSet[Chutes]" = weakref.WeakSet()


class Chutes:
    """Takes over a reply, and gives its remaining rows in order. For one thread, which closes it.

    Attributes:
        views: Whether to ask for text as Arrow's string views.
        stats: The reply's last frame, once `next` has returned None.
    """

    def __init__(
        self, reply: Reply, stream: pa.RecordBatchStreamReader, layout: Layout, first_row: int
    ) -> None:
        self.layout = layout
        self.views = False
        self.stats: Json | None = None
        self._reply = reply
        self._stream = stream
        self._pid = os.getpid()
        self._columns: Columns | None = None

        self._lock = threading.RLock()
        self._arrival = threading.Condition(self._lock)
        self._room = threading.Condition(self._lock)
        self._hunger = threading.Condition(self._lock)
        self._unused = reply.take_chutes()
        self._in_use: set[socket.socket] = set()
        self._threads = 0
        self._waiting: dict[int, Parcel] = {}  # By first row.
        self._waiting_bytes = 0
        self._next_row = first_row
        self._failure: BaseException | None = None
        self._closed = False

    def start(self) -> bool:
        """Returns False if the system has no thread. All rows then come in the reply, in order."""
        try:
            self._start(self._read_reply)
        except RuntimeError:
            self._close_unused()
            return False
        _running.add(self)
        self._open(_STREAMING_CHUTES)
        return True

    def next(self) -> Parcel | None:
        """Returns None at the result's end."""
        self._reply.check_process()
        with self._lock:
            while (parcel := self._waiting.pop(self._next_row, None)) is None:
                if self.stats and self.stats["rows"] == self._next_row:
                    return None
                if self._closed and not self._in_use:
                    raise self._failure or ConnectionLost(_ROWS_MISSING, "cut_short")
                self._hunger.notify()
                self._arrival.wait()
            self._next_row += parcel.rows
            self._waiting_bytes -= parcel.size
            if self._waiting_bytes < _WAITING_BYTES_MAX:
                self._room.notify_all()
            return parcel

    def gather(self, earlier: Iterable[pa.RecordBatch]) -> list[pa.Table]:
        """The whole result, given all that came before. Each table has one layout of text."""
        self._reply.check_process()
        columns = Columns(self.layout.widths)
        with self._lock:
            self._columns = columns
            self._open(len(self._unused))
            self._room.notify_all()

        def place(some: Iterable[Parcel]) -> None:
            for parcel in some:
                columns.copy_in(parcel.first_row, parcel.rows, parcel.values)
                parcel.values = {}

        parcels, rows = [], 0
        for batch in earlier:
            parcels.append(self.layout.parcel(rows, batch))
            rows += len(batch)
        with self._lock:
            while self._next_row in self._waiting and (arrived := self.next()):
                parcels.append(arrived)
        unplaced = iter([parcel for parcel in parcels if parcel.values])
        with suppress(RuntimeError):  # If the system has no more threads, this one does it all.
            for _ in range(_COPYING_THREADS):
                self._start(partial(place, unplaced))
        place(unplaced)
        for parcel in iter(self.next, None):
            parcels.append(parcel)
            if parcel.values:
                place([parcel])
        # One may still be copying, or reading a parcel that the host has sent another way.
        self.end()
        if self._failure:
            raise self._failure
        whole = columns.finish(self._next_row)
        runs = [list(run) for _, run in itertools.groupby(parcels, self.layout.has_views)]
        return [self._table(run, whole) for run in runs]

    def close(self) -> None:
        """Cancels the query if it is still running. The threads read what was sent, and end."""
        self._reply.interrupt()
        if os.getpid() != self._pid:
            return
        with self._lock:
            self._closed = True
            for chute in self._in_use:
                with suppress(OSError):
                    chute.shutdown(socket.SHUT_RDWR)
            self._close_unused()
            self._room.notify_all()
            self._hunger.notify()
            self._arrival.notify()

    def end(self) -> None:
        """Closes it, and waits for its threads."""
        self.close()
        if os.getpid() == self._pid:
            with self._lock:
                self._arrival.wait_for(lambda: self._threads == 0)

    def _close_unused(self) -> None:
        while self._unused:
            self._unused.pop().close()

    def _table(self, parcels: list[Parcel], whole: dict[int, pa.Buffer]) -> pa.Table:
        first, widths = parcels[0].first_row, self.layout.widths
        values = {index: whole[index].slice(first * widths[index]) for index in whole}
        return self.layout.table(parcels, values)

    def _start(self, work: Callable[[], None]) -> None:
        def run() -> None:
            try:
                work()
            except BaseException as failure:
                with self._lock:
                    self._failure = self._failure or failure
                self.close()
            with self._lock:
                self._threads -= 1
                self._arrival.notify_all()

        with self._lock:
            # `threading` would wait until each has had a core, which on a busy machine adds up.
            _thread.start_new_thread(run, ())
            self._threads += 1

    def _open(self, count: int) -> None:
        # If the system has no more threads, fewer must do.
        with self._lock, suppress(RuntimeError):
            for chute in self._unused[:count]:
                self._start(partial(self._read_chute, chute))
                self._in_use.add(self._unused.pop(0))

    def _read_chute(self, chute: socket.socket) -> None:
        try:
            while head := self._ask(chute):
                if not (parcel := self.layout.receive(chute, head, self._columns)):
                    break
                self._add(parcel)
        finally:
            self._drop(chute)

    def _drop(self, chute: socket.socket) -> None:
        with self._lock:
            self._in_use.discard(chute)
            chute.close()

    def _ask(self, chute: socket.socket) -> bytes | None:
        with self._lock:
            self._room.wait_for(self._has_room)
        # Views are for Polars, which spends a third of a millisecond on each frame of a source.
        size = _LARGE_PARCEL_MEBIBYTES if self._columns or self.views else _SMALL_PARCEL_MEBIBYTES
        return ask(chute, size, self.views)

    def _read_reply(self) -> None:
        """Rows that no chute asked for in time come this way, and then the reply's end."""
        try:
            for batch, notes in self._stream.iter_batches_with_custom_metadata():
                self._add(self.layout.parcel(int(notes["lacuna.first_row"]), batch))
                with self._lock:
                    self._hunger.wait_for(
                        lambda: self._has_room() or self._next_row not in self._waiting
                    )
            stats = self._reply.finish()
        finally:
            self._reply.close()
        with self._lock:
            self.stats = stats
        self.close()

    def _has_room(self) -> bool:
        is_unbounded = self._closed or self._columns is not None
        return is_unbounded or self._waiting_bytes < _WAITING_BYTES_MAX

    def _add(self, parcel: Parcel) -> None:
        with self._lock:
            self._waiting[parcel.first_row] = parcel
            self._waiting_bytes += parcel.size
            if parcel.first_row == self._next_row:
                self._arrival.notify()


@atexit.register
def _end_threads() -> None:
    """One that came back into Arrow's code while Python was ending would abort the process."""
    for chutes in list(_running):
        chutes.end()
