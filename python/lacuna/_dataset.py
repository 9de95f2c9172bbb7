"""A table that other libraries can scan any number of times."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NoReturn

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs

from lacuna._inputs import quoted
from lacuna._result import Result

# Arrow's C++ never calls `scanner`. What it finds instead must fail, and not pass for no rows.
_NO_FILE = "/dev/null/a Lacuna dataset has no files; use its scanner() or to_table()"


class Scan:
    """In place of pyarrow's `Scanner`, whose threads read ahead without a limit, even at exit."""

    def __init__(self, schema: pa.Schema, batches: Callable[[], Iterator[pa.RecordBatch]]) -> None:
        self.projected_schema = schema
        self.to_batches = batches

    def to_reader(self) -> pa.RecordBatchReader:
        return pa.RecordBatchReader.from_batches(self.projected_schema, self.to_batches())

    def to_table(self) -> pa.Table:
        return self.to_reader().read_all()

    def count_rows(self) -> int:
        return sum(map(len, self.to_batches()))

    def head(self, num_rows: int) -> pa.Table:
        taken, batches = [], self.to_batches()
        while num_rows > 0 and (batch := next(batches, None)) is not None:
            taken.append(batch[:num_rows])
            num_rows -= len(batch)
        return pa.Table.from_batches(taken, self.projected_schema)

    def take(self, indices: Any) -> pa.Table:
        return self.to_table().take(indices)


class Dataset(ds.FileSystemDataset):  # type: ignore[misc]
    """One version of a table. Each scan is a query of the columns that it needs, and streams.

    Attributes:
        versions: The table's token.
    """

    def __init__(self, table: str, versions: dict[str, str], ask: Callable[[str], Result]) -> None:
        self._table = table
        self._ask = ask
        self.versions = versions
        form, files = ds.IpcFileFormat(), pyarrow.fs.LocalFileSystem()
        schema = ask(f"FROM {quoted(self._table)} LIMIT 0").schema
        super().__init__([form.make_fragment(_NO_FILE, files)], schema, form, files)

    def scanner(
        self,
        columns: Sequence[str] | Mapping[str, ds.Expression] | None = None,
        filter: ds.Expression | None = None,
        **_: Any,
    ) -> "Scan":
        """Takes pyarrow's other options, and ignores them."""

        def pick(rows: pa.Table) -> pa.Table:
            return ds.dataset(rows).to_table(columns=columns, filter=filter, use_threads=False)

        empty = self.schema.empty_table()

        # An expression does not say which columns it reads, but fails to bind without one.
        def needed_among(names: list[str]) -> list[str]:
            try:
                pick(empty.drop_columns(names))
            except pa.ArrowInvalid:
                half = len(names) // 2
                return needed_among(names[:half]) + needed_among(names[half:]) if half else names
            return []

        schema, names = pick(empty).schema, self.schema.names
        shown = set() if isinstance(columns, Mapping) else set(schema.names)
        tested = needed_among([name for name in names if name not in shown])
        # One column keeps the count of rows.
        needed = [name for name in names if name in shown or name in tested] or names[:1]
        sql = f"SELECT {', '.join(map(quoted, needed))} FROM {quoted(self._table)}"

        def batches() -> Iterator[pa.RecordBatch]:
            for batch in self._ask(sql).batches():
                yield from pick(pa.Table.from_batches([batch])).to_batches()

        return Scan(schema, batches)

    def filter(self, expression: ds.Expression) -> NoReturn:
        raise NotImplementedError("give the filter to scanner() or to_table()")

    def __reduce__(self) -> tuple[Any, ...]:
        return Dataset, (self._table, self.versions, self._ask)

    def __repr__(self) -> str:
        return f"<lacuna.Dataset: {', '.join(self.versions.values())}>"
