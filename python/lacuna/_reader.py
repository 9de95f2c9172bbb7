"""A stream of rows that raises if it is scanned twice."""

import threading
from collections.abc import Callable, Iterator
from typing import Any, Self

import pyarrow as pa

from lacuna._errors import Error
from lacuna._frames import to_pandas
from lacuna._lasting import Lasting

_ONLY_ONCE = (
    "a reader gives its rows only once. For a query that scans a table twice, use "
    "host.dataset(TABLE), or the result itself."
)


class Reader:
    """Has the methods of `pyarrow.RecordBatchReader`, and is an Arrow stream for other libraries.

    It is not of that class, whose end a second scan takes for an empty table. Here each consumer
    gets a stream of its own, and all but the first to read from one get an error.
    """

    def __init__(
        self, schema: pa.Schema, batches: Iterator[pa.RecordBatch], cancel: Callable[[], None]
    ) -> None:
        self.schema = schema
        self._batches = batches
        self._cancel = cancel
        self._taken = threading.Lock()
        self._reading_all = threading.Lock()
        self._ended = False
        self._own = self._stream()

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return self._stream().__arrow_c_stream__(requested_schema)

    def __getattr__(self, name: str) -> Any:
        if not hasattr(pa.RecordBatchReader, name):
            raise AttributeError(name)
        return getattr(self._own, name)

    def __iter__(self) -> Self:
        self._check_not_ended()
        return self

    def __next__(self) -> pa.RecordBatch:
        return self.read_next_batch()

    def read_next_batch(self) -> pa.RecordBatch:
        try:
            return self._own.read_next_batch()
        except StopIteration:
            self._ended = True
            raise

    def read_all(self) -> pa.Table:
        with self._reading_all:  # Or two threads would each take a part for the whole.
            return pa.Table.from_batches(list(self), self.schema)

    def read_pandas(self, **options: Any) -> Any:
        return to_pandas(self.read_all(), options)

    def close(self) -> None:
        """Cancels the query if it is still running."""
        self._cancel()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _check_not_ended(self) -> None:
        if self._ended:
            raise Error(_ONLY_ONCE, "streamed")

    def _stream(self) -> pa.RecordBatchReader:
        batches = Lasting(_once(self._batches, self._taken))
        return pa.RecordBatchReader.from_batches(self.schema, batches)


def _once(batches: Iterator[pa.RecordBatch], taken: "threading.Lock") -> Iterator[pa.RecordBatch]:
    if not taken.acquire(blocking=False):
        raise Error(_ONLY_ONCE, "streamed")
    yield from batches
