"""A client whose slow query on one table spans a commit across tables, while quick ones see the
other table's part of it.

It needs a host to itself. Any other reader of the slow query's table would raise that table's
floor, and so hide a host that keeps no note of the part that it has not read.
"""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass

from torture import queries
from torture.clients import Caller, Sightings
from torture.sources import TABLES, VALUES

HOURS = 5
POLL_S = 0.03


@dataclass
class Straddler:
    caller: Caller
    sightings: Sightings
    committing_together: threading.Event

    def run(self, stop: threading.Event) -> None:
        turns = itertools.cycle(itertools.permutations(TABLES))
        with ThreadPoolExecutor(1) as beside:
            while not stop.is_set():
                if self.committing_together.wait(0.1) and all(self.sightings[t] for t in TABLES):
                    self._straddle(beside, *next(turns))
                    stop.wait(POLL_S)

    def _straddle(self, beside: ThreadPoolExecutor, slow_table: str, quick_table: str) -> None:
        newest = self.sightings[slow_table][0][1]
        query = queries.totals(slow_table, VALUES, newest - HOURS + 1, newest)
        slow = beside.submit(self.caller.ask, query)
        while not wait([slow], POLL_S).done:
            self.caller.ask(queries.count(quick_table))
        slow.result()
        self.caller.upkeep("evict", {"table": slow_table})
