"""What a market's day consists of: its columns, its hours, and what each host asks."""

import json
import random
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

from bench.fleet import totals
from bench.fleet.questions import Question, total_of
from bench.fleet.script import TICKS
from harness.draws import zipf

# The table's columns are those of several tapes side by side, the most wanted first.
TAPE = ("ts", "price", "size", "symbol", "bid", "seq", "exchange_ts", "venue", "report_ts")
_NAMES = {"price_1": "ask", "size_1": "bid_size", "size_2": "ask_size"} | {
    f"bid_{tape}": signal for tape, signal in enumerate(totals.SIGNALS, start=1)
}
TAPES = 14


def column_name(column: str, tape: int) -> str:
    name = f"{column}_{tape}" if tape else column
    return _NAMES.get(name, name)


COLUMNS = [column_name(column, tape) for tape in range(TAPES) for column in TAPE][:120]
COLUMNS_OF_A_HOST = 8

# Each file counts as an hour. The open is one publish of four large files.
EARLIER = range(4)
QUIET = [range(hour, hour + 1) for hour in range(4, 8)]
OPEN = range(8, 12)
PUBLISHES = [*QUIET, OPEN]
# A table that is only there to fill the mirrors.
FILLER = "filler"
FILLER_FILES = range(10)

_ALL = (0, OPEN.stop)
DASHBOARD = [
    Question("totals", [TICKS], ["price", "size"], _ALL),
    Question("totals", [TICKS], ["size"], _ALL),
    Question("top", [TICKS], totals.TOP_COLUMNS[:1], _ALL),
    *(Question("symbol", [TICKS], ["price", "size"], _ALL, [each]) for each in totals.SYMBOLS[:4]),
]


def columns_of(host: str) -> list[str]:
    draw, drawn = random.Random(host), set[str]()
    while len(drawn) < COLUMNS_OF_A_HOST:
        drawn.add(zipf(draw, COLUMNS[1:]))
    return sorted(drawn)


def own_question(host: str, hours: range) -> Question:
    """It reads `ts` too."""
    return total_of(TICKS, columns_of(host), hours)


@dataclass(frozen=True)
class Market:
    """The folder that every machine has a copy of."""

    folder: Path

    @cached_property
    def sites(self) -> dict[str, str]:
        """For each host's address."""
        return dict(json.loads((self.folder / "sites.json").read_text()))

    @cached_property
    def files(self) -> list[dict[str, Any]]:
        """What plain DuckDB found in each hour."""
        return list(json.loads((self.folder / "totals.json").read_text()))

    @cached_property
    def open_bytes(self) -> dict[str, int]:
        """As the user wrote them: of each column, and under "" of the footers."""
        return {c: sum(self.files[hour]["sizes"][c] for hour in OPEN) for c in ["", *COLUMNS]}
