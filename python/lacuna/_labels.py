"""Which levels of a pandas index a writer stores, though they have no name."""

import logging
import sys
from typing import Any

# An index of greater integers holds times or ids, since no frame has so many rows.
_ROW_NUMBER_MAX = 10**9
_log = logging.getLogger("lacuna")


class Labels:
    """One for each writer.

    Attributes:
        stored: The columns that the table is known to have for levels of indexes.
    """

    def __init__(self) -> None:
        self.stored: set[str] = set()
        self._has_told = False

    def name_of(self, index: Any, level: int) -> str | None:
        """That of its column, as in a file that pandas writes, or None for mere row numbers."""
        name, values = f"__index_level_{level}__", index.get_level_values(level)
        if (values.empty and values.dtype in ("int64", object)) or (
            index.nlevels == 1 and _is_default(index)
        ):
            return None
        # Grouping and concatenating put their keys before a frame's own index.
        if name in self.stored or level < index.nlevels - 1 or not _may_number_rows(values):
            return name
        if not self._has_told:
            self._has_told = True
            _log.warning(
                "a frame's unnamed index of small integers is taken for row numbers, and left out; "
                "to store it, name it with rename_axis()"
            )
        return None


def _is_default(index: Any) -> bool:
    return isinstance(index, sys.modules["pandas"].RangeIndex) and (index.start, index.step) == (
        0,
        1,
    )


def _may_number_rows(values: Any) -> bool:
    return values.dtype == "int64" and bool(((values >= 0) & (values < _ROW_NUMBER_MAX)).all())
