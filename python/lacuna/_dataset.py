"""A table that other libraries can scan any number of times."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs

from lacuna._arrow_filter import Filter
from lacuna._duckdb_filter import as_duckdb_means
from lacuna._errors import BadValue
from lacuna._inputs import quoted
from lacuna._lasting import Lasting
from lacuna._result import Result
from lacuna._zones import Zones, batch_in_zones

# Arrow's C++ never calls `scanner`. What it finds instead must fail, and not pass for no rows.
_NO_FILE = "/dev/null/a Lacuna dataset has no files; use its scanner() or to_table()"

Columns = Sequence[str] | Mapping[str, ds.Expression] | None


@dataclass(frozen=True)
class Source:
    """One version of a table. `ask` takes SQL and its parameters, and reads that version."""

    table: str
    versions: dict[str, str]
    schema: pa.Schema
    sql_types: Mapping[str, str]
    zones: Zones
    ask: Callable[[str, list[Any]], Result]


class Scan:
    """In place of pyarrow's `Scanner`, whose threads read ahead without a limit, even at exit."""

    def __init__(self, source: Source, columns: Columns, keep: ds.Expression) -> None:
        self._source = source
        self._columns = columns
        self._keep: ds.Expression | None = keep
        self.dataset_schema = source.schema
        self.projected_schema = self._pick(source.schema.empty_table()).schema
        self._pushed = Filter(keep, source.schema, source.sql_types)
        if self._pushed.is_exact:
            self._keep = None
        self._needed = self._needed_columns()

    def to_batches(self) -> Iterator[pa.RecordBatch]:
        return Lasting(self._batches(""))

    def to_reader(self) -> pa.RecordBatchReader:
        return pa.RecordBatchReader.from_batches(self.projected_schema, self.to_batches())

    def to_table(self) -> pa.Table:
        return pa.Table.from_batches(self.to_batches(), self.projected_schema)

    def count_rows(self) -> int:
        if self._pushed.is_exact:
            return int(self._ask("count(*)").to_arrow()[0][0].as_py())
        return sum(map(len, self.to_batches()))

    def head(self, num_rows: int) -> pa.Table:
        taken, batches = [], self._batches(f"LIMIT {num_rows:d}" if self._pushed.is_exact else "")
        while num_rows > 0 and (batch := next(batches, None)) is not None:
            taken.append(batch[:num_rows])
            num_rows -= len(batch)
        return pa.Table.from_batches(taken, self.projected_schema)

    def take(self, indices: Any) -> pa.Table:
        return self.to_table().take(indices)

    def _ask(self, values: str, limit: str = "") -> Result:
        sql = f"SELECT {values} FROM {quoted(self._source.table)} WHERE {self._pushed.sql} {limit}"
        return self._source.ask(sql, self._pushed.params)

    def _batches(self, limit: str) -> Iterator[pa.RecordBatch]:
        given = self._ask(", ".join(map(quoted, self._needed)), limit).batches()
        batches = (batch_in_zones(batch, self._source.zones) for batch in given)
        is_plain = self._keep is None and not isinstance(self._columns, Mapping)
        if is_plain and self._needed == self.projected_schema.names:
            yield from batches
            return
        for batch in batches:
            yield from self._pick(pa.Table.from_batches([batch])).to_batches()

    def _pick(self, rows: pa.Table) -> pa.Table:
        return ds.dataset(rows).to_table(self._columns, self._keep, use_threads=False)

    def _needed_columns(self) -> list[str]:
        empty, names = self.dataset_schema.empty_table(), self.dataset_schema.names

        # An expression does not say which columns it reads, but fails to bind without one.
        def needed_among(names: list[str]) -> list[str]:
            try:
                self._pick(empty.drop_columns(names))
            except pa.ArrowInvalid:
                half = len(names) // 2
                return needed_among(names[:half]) + needed_among(names[half:]) if half else names
            return []

        computed = list(self._columns.values()) if isinstance(self._columns, Mapping) else []
        # A field that is named by its position would be another among fewer columns.
        if any("FieldPath(" in str(expression) for expression in (self._keep, *computed)):
            return list(names)
        asked = dict.fromkeys(names if self._columns is None else self._columns)
        shown = [] if computed else [name for name in asked if name in names]
        # One column keeps the count of rows.
        return shown + needed_among([name for name in names if name not in shown]) or names[:1]


class _ScannerOfCaller:
    """DuckDB takes `scanner` from a dataset's class, and pyarrow from the dataset.

    Nothing else tells whose rules a filter is written by.
    """

    def __get__(self, dataset: "Dataset | None", kind: "type[Dataset]") -> Callable[..., Scan]:
        return kind._scan_for_duckdb if dataset is None else dataset._scan


class Dataset(ds.FileSystemDataset):  # type: ignore[misc]
    """One version of a table. Each scan is a query of the columns and rows that it needs.

    Attributes:
        versions: The table's token.
    """

    def __init__(self, source: Source, keep: ds.Expression | None = None) -> None:
        self._source = source
        self._keep = ds.scalar(True) if keep is None else keep
        self.versions = source.versions
        form, files = ds.IpcFileFormat(), pyarrow.fs.LocalFileSystem()
        super().__init__([form.make_fragment(_NO_FILE, files)], source.schema, form, files)

    scanner = _ScannerOfCaller()

    def _scan_for_duckdb(
        self, columns: Columns = None, filter: ds.Expression | None = None, **_: Any
    ) -> Scan:
        if filter is None:
            return self._scan(columns)
        read = pa.schema(map(self.schema.field, columns or self.schema.names))
        surely, perhaps = as_duckdb_means(filter, read)
        if (
            not surely.equals(perhaps)
            and self._scan(columns, perhaps & (~surely | surely.is_null())).head(1).num_rows
        ):
            raise BadValue(
                "DuckDB tests whether a float is at most NaN, and does not say which; write "
                "IS NOT NULL for `<= 'nan'`, or take NaN out of the other side of a join on floats",
                "bad_parameters",
            )
        return self._scan(columns, surely)

    def _scan(self, columns: Columns = None, filter: ds.Expression | None = None, **_: Any) -> Scan:
        """Takes pyarrow's other options, and ignores them."""
        return Scan(self._source, columns, self._keep if filter is None else self._keep & filter)

    def filter(self, expression: ds.Expression) -> "Dataset":
        """The rows that pass, as another dataset."""
        return Dataset(self._source, self._keep & expression)

    def __reduce__(self) -> tuple[Any, ...]:
        return Dataset, (self._source, self._keep)

    def __repr__(self) -> str:
        return f"<lacuna.Dataset: {', '.join(self.versions.values())}>"
