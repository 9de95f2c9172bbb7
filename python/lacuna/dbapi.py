"""A host as a connection of PEP 249, for libraries that take one.

connection = lacuna.dbapi.connect()
frame = polars.read_database("FROM ticks LIMIT 10", connection)
"""

import builtins
import datetime
import os
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cached_property
from typing import Any, NoReturn, Self

import pyarrow as pa

import lacuna
from lacuna._frames import check_times, with_durations, with_plain_sums
from lacuna._inputs import Params
from lacuna._queries import At, Timeout
from lacuna._tuples import Row, tuples_of

apilevel = "2.0"
threadsafety = 2
paramstyle = "qmark"

_PEEK_ROWS = 4096

Date, Time, Timestamp, Binary = datetime.date, datetime.time, datetime.datetime, bytes
TimestampFromTicks = datetime.datetime.fromtimestamp
DateFromTicks = datetime.date.fromtimestamp


def TimeFromTicks(ticks: float) -> datetime.time:
    return TimestampFromTicks(ticks).time()


class _TypeObject:
    """Equals each Arrow type of one kind, as a cursor's `description` has them."""

    def __init__(self, *tests: Callable[[pa.DataType], bool]) -> None:
        self._tests = tests

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, pa.DataType):
            return other is self
        kind = other.value_type if pa.types.is_dictionary(other) else other
        return any(test(kind) for test in self._tests)

    __hash__ = object.__hash__


STRING = _TypeObject(pa.types.is_string, pa.types.is_large_string)
BINARY = _TypeObject(pa.types.is_binary, pa.types.is_large_binary, pa.types.is_fixed_size_binary)
NUMBER = _TypeObject(pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal)
DATETIME = _TypeObject(pa.types.is_temporal)
ROWID = _TypeObject()


class Warning(builtins.Warning):  # noqa: A001 (the standard's name)
    """Never raised."""


class Error(lacuna.Error):
    """`reason` and `message` are the host's, and `__cause__` is the package's own exception."""


class InterfaceError(Error):
    """The connection or the cursor is closed, or has no result."""


class DatabaseError(Error):
    """Base of all that the host reports."""


class OperationalError(DatabaseError):
    """A refusal, a cancellation or a lost connection."""


class ProgrammingError(DatabaseError):
    """The request is wrong."""


class NotSupportedError(DatabaseError):
    """It would write."""


class DataError(DatabaseError, ValueError):
    """Python can't hold a value of the row."""


class IntegrityError(DatabaseError):
    """Never raised."""


class InternalError(DatabaseError):
    """Never raised."""


@contextmanager
def _standard_errors() -> Iterator[None]:
    try:
        yield
    except lacuna.Error as error:
        kind = ProgrammingError if isinstance(error, lacuna.QueryError) else OperationalError
        raise kind(error.message, error.reason) from error


@contextmanager
def _data_errors() -> Iterator[None]:
    try:
        yield
    except lacuna.Error as error:
        raise DataError(error.message, error.reason) from error


def _as_tuples(table: pa.Table) -> list[Row]:
    with _data_errors():
        return tuples_of(table)


def connect(
    config: str | os.PathLike[str] | None = None,
    *,
    at: At = None,
    time_zone: str = "UTC",
    timeout: Timeout = None,
) -> "Connection":
    """Finds the host as `lacuna.connect` does. `at` and `timeout` hold for every query."""
    with _standard_errors():
        host = lacuna.connect(config, time_zone=time_zone, timeout=timeout)
    return Connection(host, at)


class Connection:
    """Each query reads the latest versions, except under `at`, which may be a snapshot."""

    def __init__(self, host: lacuna.Host, at: At = None) -> None:
        self.host = host
        self.at = at
        self.closed = False

    def cursor(self) -> "Cursor":
        self._check_open()
        return Cursor(self)

    def commit(self) -> None:
        """Nothing is ever written."""
        self._check_open()

    def rollback(self) -> None:
        """Nothing is ever written."""
        self._check_open()

    def close(self) -> None:
        self.closed = True

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _check_open(self) -> None:
        if self.closed:
            raise InterfaceError("the connection is closed", "closed")


class Rows:
    """A sequence of tuples. Polars takes it as Arrow, which keeps every type and nanosecond."""

    def __init__(self, table: pa.Table) -> None:
        self._table = table

    @cached_property
    def _tuples(self) -> list[Row]:
        return _as_tuples(self._table)

    def __len__(self) -> int:
        return len(self._table)

    def __getitem__(self, index: Any) -> Any:
        # Polars looks at the first row, which must not cost the conversion of all.
        return _as_tuples(self._table[:1])[0] if index == 0 else self._tuples[index]

    def __iter__(self) -> Iterator[Row]:
        return iter(self._tuples)

    def __eq__(self, other: object) -> bool:
        return self._tuples == (list(other) if isinstance(other, Rows) else other)

    def __repr__(self) -> str:
        return repr(self._tuples)

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        with _data_errors():
            check_times(self._table)
        return with_plain_sums(self._table, decimals_too=False).__arrow_c_stream__(requested_schema)


class Cursor:
    """Streams one answer at a time. `versions` and `definitions` are as in `lacuna.Result`."""

    rowcount = -1

    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        self.arraysize = 1
        self.closed = False
        self.description: list[Row] | None = None
        self.versions: dict[str, str] = {}
        self.definitions: str | None = None
        self._result: lacuna.Result | None = None
        self._batches: Iterator[pa.RecordBatch] = iter(())
        self._unread = pa.table({})
        # The first of those as tuples, and how many of them `fetchone` has given since.
        self._peeked: list[Row] = []
        self._peeked_given = 0

    def execute(self, operation: str, parameters: Params | None = None) -> Self:
        self._check_open()
        self._drop_result()
        with _standard_errors():
            result = self.connection.host.sql(operation, parameters, at=self.connection.at)
            # A column has one type, and whether that is a duration depends on its last row too.
            if pa.month_day_nano_interval() in result.schema.types:
                self._unread, self._batches = with_durations(result.to_arrow()), iter(())
            else:
                self._unread, self._batches = result.schema.empty_table(), result.batches()
        self._result, self.versions = result, result.versions
        self.definitions = result.definitions
        self.description = [(f.name, f.type, None, None, None, None, True) for f in result.schema]
        return self

    def executemany(self, operation: str, rows: Iterable[Params]) -> NoReturn:
        raise NotSupportedError("a host only reads; pass a list as one parameter", "not_read_only")

    def fetchone(self) -> Row | None:
        self._check_open()
        if self._peeked_given < len(self._peeked):
            self._peeked_given += 1
            return self._peeked[self._peeked_given - 1]
        row = next(iter(self.fetchmany(1)), None)
        # A value that Python can't hold is an error only once its row is asked for.
        with suppress(DataError):
            self._peeked = _as_tuples(self._unread[:_PEEK_ROWS])
        return row

    def fetchmany(self, size: int | None = None) -> Rows:
        return self._take(self.arraysize if size is None else size)

    def fetchall(self) -> Rows:
        return self._take(sys.maxsize)

    def setinputsizes(self, sizes: object) -> None:
        """Has no effect."""

    def setoutputsize(self, size: int, column: int | None = None) -> None:
        """Has no effect."""

    def close(self) -> None:
        """Cancels the query if it is still running. The cursor can't be used again."""
        self._drop_result()
        self.closed = True

    def __iter__(self) -> Iterator[Row]:
        return iter(self.fetchone, None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _check_open(self) -> None:
        self.connection._check_open()
        if self.closed:
            raise InterfaceError("the cursor is closed", "closed")

    def _drop_result(self) -> None:
        if self._result is not None:
            self._result.close()
        self._result = self.description = None
        self._peeked, self._peeked_given = [], 0

    def _take(self, count: int) -> Rows:
        self._check_open()
        if self._result is None:
            raise InterfaceError("the cursor has no result; call execute", "closed")
        unread = self._unread[self._peeked_given :]
        self._peeked, self._peeked_given = [], 0
        batches, rows = unread.to_batches(), len(unread)
        try:
            with _standard_errors():
                while rows < count and (batch := next(self._batches, None)) is not None:
                    batches.append(batch)
                    rows += len(batch)
        except BaseException:
            self._drop_result()  # Or a later fetch would take the cut for the end.
            raise
        table = pa.Table.from_batches(batches, self._unread.schema)
        self._unread = table[min(count, rows) :]
        return Rows(table[:count])
