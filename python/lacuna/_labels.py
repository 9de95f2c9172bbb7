"""Which levels of a pandas index a writer stores, though they have no name."""

import logging
import sys
from collections.abc import Callable
from typing import Any

# An index of greater integers holds times or ids, since no frame has so many rows.
_ROW_NUMBER_MAX = 10**9
_LEFT_OUT = (
    "the table has no %s, so a frame's unnamed index of small integers is taken for row numbers, "
    "and left out; to store it, name it with rename_axis()"
)
_STORED = (
    "the new table stores a frame's unnamed index as %s; if those are only row numbers, "
    "call reset_index(drop=True), and drop that column"
)
_log = logging.getLogger("lacuna")


class Labels:
    """One for each writer.

    Attributes:
        stored: The columns that the table is known to have for levels of indexes.
        has_table: Whether the table exists. Until then, nothing tells ids from row numbers.
    """

    def __init__(self, look: Callable[[], object]) -> None:
        """`look` renews both attributes, since another writer may have made the table."""
        self._look = look
        self.stored: set[str] = set()
        self.has_table = False
        self._has_told = False

    def name_of(self, index: Any, level: int) -> str | None:
        """That of its column, as in a file that pandas writes, or None for mere row numbers."""
        name, values = f"__index_level_{level}__", index.get_level_values(level)
        if (values.empty and values.dtype == object) or (index.nlevels == 1 and _is_default(index)):
            return None
        # Grouping and concatenating put their keys before a frame's own index.
        if level < index.nlevels - 1 or not _may_number_rows(values):
            return name
        if not self.has_table:
            self._look()
        if name in self.stored:
            return name
        if not self._has_told:
            self._has_told = True
            _log.warning(_LEFT_OUT if self.has_table else _STORED, name)
        return None if self.has_table else name


def _is_default(index: Any) -> bool:
    pandas = sys.modules["pandas"]
    return isinstance(index, pandas.RangeIndex) and index.equals(pandas.RangeIndex(len(index)))


def _may_number_rows(values: Any) -> bool:
    return values.dtype == "int64" and bool(((values >= 0) & (values < _ROW_NUMBER_MAX)).all())
