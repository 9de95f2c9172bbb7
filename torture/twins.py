"""Two hosts that differ only in `peers`, and get the same cold queries at the same instant."""

import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from harness.draws import zipf
from torture import queries
from torture.clients import Caller, Sightings
from torture.sources import TABLES

REST_S = 0.1


@dataclass
class Twins:
    callers: list[Caller]
    sightings: Sightings
    draw: random.Random

    def run(self, stop: threading.Event) -> None:
        pairs = itertools.count()
        with ThreadPoolExecutor(len(self.callers)) as pool:
            while not stop.wait(self.draw.uniform(0, 2 * REST_S)):
                table = zipf(self.draw, TABLES)
                if self.sightings[table]:
                    self._ask_both(pool, table, next(pairs))

    def _ask_both(self, pool: ThreadPoolExecutor, table: str, pair: int) -> None:
        """The queries are those of the other hosts, which hold, fetch or have evicted the same."""
        token, newest = self.sightings[table][0]
        herd, cold = queries.herd(table, newest), queries.cold(self.draw, table, newest)
        usual = queries.usual(self.draw, table, newest)
        (query,) = self.draw.choices([herd, usual, cold], [4, 5, 1])
        list(pool.map(lambda caller: caller.upkeep("evict", {"all": True}), self.callers))
        self.draw.shuffle(self.callers)
        list(pool.map(lambda caller: caller.ask(query, token, pair=pair), self.callers))
