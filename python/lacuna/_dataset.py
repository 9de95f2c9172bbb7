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
        **options: Any,
    ) -> ds.Scanner:
        """Nothing is fetched until its rows are asked for, which they can be once."""

        def scan(fields: list[pa.Field]) -> ds.Scanner:
            batches, schema = self._batches(fields), pa.schema(fields)
            return ds.Scanner.from_batches(
                batches, schema=schema, columns=columns, filter=filter, **options
            )

        # An expression does not say which columns it reads, but fails to bind without one.
        def needed_among(some: list[pa.Field]) -> list[pa.Field]:
            names = {field.name for field in some}
            try:
                scan([field for field in self.schema if field.name not in names])
            except pa.ArrowInvalid:
                half = len(some) // 2
                return needed_among(some[:half]) + needed_among(some[half:]) if half else some
            return []

        needed = list(self.schema) if columns is None else needed_among(list(self.schema))
        return scan(needed or [self.schema[0]])  # One column keeps the count of rows.

    def filter(self, expression: ds.Expression) -> NoReturn:
        raise NotImplementedError("give the filter to scanner() or to_table()")

    def __reduce__(self) -> tuple[Any, ...]:
        return Dataset, (self._table, self.versions, self._ask)

    def __repr__(self) -> str:
        return f"<lacuna.Dataset: {', '.join(self.versions.values())}>"

    def _batches(self, fields: list[pa.Field]) -> Iterator[pa.RecordBatch]:
        names = ", ".join(quoted(field.name) for field in fields)
        yield from self._ask(f"SELECT {names} FROM {quoted(self._table)}").batches()
