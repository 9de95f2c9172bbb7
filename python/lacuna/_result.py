"""The answer to a query."""

import html
from collections import deque
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any, Self

import pyarrow as pa

from lacuna._errors import Error
from lacuna._frames import to_pandas, to_polars
from lacuna._reader import Reader
from lacuna._transport import Json, Reply

if TYPE_CHECKING:
    import pandas
    import polars

    from lacuna._numpy import Array

# A result up to this size is read at once, so that keeping it in a variable ties up no host.
_READ_AHEAD_BYTES = 32 << 20
_PREVIEW_ROWS = 10


class Result:
    """Rows, and the versions that they came from.

    Take it whole any number of times (`to_arrow`, `to_pandas`, `to_polars`, or by handing it to
    DuckDB or Polars), or stream it once with `batches` or `reader`. A result that is cut short
    raises an error. Not thread-safe.

    Attributes:
        versions: The token of each table that the query read.
        definitions: The hash of the views and macros that it used, or None.
        releases: The host's sequence number for each table that was read at its latest.
        schema: The Arrow schema.
    """

    def __init__(self, reply: Reply) -> None:
        self._reply = reply
        self._reader = pa.ipc.open_stream(reply)
        self._unread: deque[pa.RecordBatch] = deque()
        self._stats: Json | None = None
        self._table: pa.Table | None = None
        self._streamed = False
        self.versions: dict[str, str] = reply.head["versions"]
        self.definitions: str | None = reply.head.get("definitions")
        self.releases: dict[str, int] = reply.head["releases"]
        self.schema: pa.Schema = self._reader.schema

        size = 0
        while size < _READ_AHEAD_BYTES and self._receive():
            size += self._unread[-1].get_total_buffer_size()

    @property
    def stats(self) -> Json:
        """Rows, time and fills. They come last, so this reads whatever has not arrived yet."""
        while self._stats is None:
            self._receive()
        return self._stats

    def batches(self) -> Iterator[pa.RecordBatch]:
        """Streams the rows in bounded memory."""
        if self._table is not None:
            return iter(self._table.to_batches())
        self._check_not_streamed()
        self._streamed = True
        return self._drain()

    def reader(self) -> Reader:
        """`batches` as an Arrow stream. A second scan of it raises."""
        return Reader(self.schema, self.batches())

    def to_arrow(self) -> pa.Table:
        if self._table is None:
            self._check_not_streamed()
            while self._receive():
                pass
            self._table = pa.Table.from_batches(self._unread, self.schema)
            self._unread.clear()
        return self._table

    def to_pandas(self, **options: Any) -> "pandas.DataFrame":
        """Takes the options of `pyarrow.Table.to_pandas`. `attrs` keeps the versions."""
        frame = to_pandas(self.to_arrow(), options)
        frame.attrs["lacuna.versions"] = dict(self.versions)
        if self.definitions:
            frame.attrs["lacuna.definitions"] = self.definitions
        return frame

    def to_polars(self) -> "polars.DataFrame":
        return to_polars(self.to_arrow())

    def to_numpy(self, *, writable: bool = False) -> "dict[str, Array]":
        """An array for each column, by name. One that has nulls is a masked array.

        Args:
            writable: Gives copies. Otherwise they are read-only, and share the result's memory.
        """
        from lacuna._numpy import to_numpy  # noqa: PLC0415 (only those who call this need numpy)

        return to_numpy(self.to_arrow(), writable)

    def close(self) -> None:
        """Cancels the query if it is still running."""
        self._reply.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __arrow_c_schema__(self) -> object:
        return self.schema.__arrow_c_schema__()

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        # DuckDB asks for the stream more than once, so this one must be repeatable.
        return self.to_arrow().__arrow_c_stream__(requested_schema)

    def __repr__(self) -> str:
        return f"<lacuna.Result: {self._summary()}>"

    def _repr_html_(self) -> str:
        head = "".join(
            f"<th>{html.escape(field.name)}<br><small>{html.escape(str(field.type))}</small></th>"
            for field in self.schema
        )
        body = "".join(
            "<tr>" + "".join(f"<td>{html.escape(str(cell))}</td>" for cell in row) + "</tr>"
            for row in zip(*self._preview().columns, strict=True)
        )
        return (
            f"<table><thead><tr>{head}</tr></thead><tbody>{body}</tbody></table>"
            f"<p>{html.escape(self._summary())}</p>"
        )

    def _preview(self) -> pa.Table:
        table = self._table
        if table is None:
            table = pa.Table.from_batches(self._unread, self.schema)
        return table.slice(0, _PREVIEW_ROWS)

    def _summary(self) -> str:
        rows = "rows still to come" if self._stats is None else f"{self._stats['rows']:,} rows"
        source = f" from {', '.join(self.versions.values())}" if self.versions else ""
        return f"{len(self.schema)} columns, {rows}{source}"

    def _drain(self) -> Iterator[pa.RecordBatch]:
        with self:
            while self._unread or self._receive():
                yield self._unread.popleft()

    def _receive(self) -> bool:
        """Appends the next batch to the unread ones. Returns False at the end."""
        if self._stats is not None:
            return False
        if self._reply.closed:
            raise Error("this result was closed before its end. Run the query again.", "closed")
        try:
            self._unread.append(self._reader.read_next_batch())
        except StopIteration:
            self._stats = self._reply.finish()
            return False
        except BaseException:
            # An interrupt can lose a batch that was already read, so nothing may follow it.
            self.close()
            raise
        return True

    def _check_not_streamed(self) -> None:
        if self._streamed:
            raise Error(
                "this result has been streamed. Run the query again, or call to_arrow() first.",
                "streamed",
            )
