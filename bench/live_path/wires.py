"""Three data centres and a far site, in network namespaces that no link leads out of."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness.sites import Sites

CENTRES = 3
FAR = 3  # The far site's number.


class Wires(Sites):
    def __init__(self, between_ms: int, far_ms: int) -> None:
        self._to_hub_ms = [between_ms // 2] * CENTRES + [far_ms - between_ms // 2]
        super().__init__(CENTRES + 1, 0)

    def _connect(self, site: int, round_trip_ms: int) -> None:
        super()._connect(site, self._to_hub_ms[site])

    def inside[T](self, site: int, work: Callable[[], T]) -> T:
        """Runs `work` on a thread at that site."""

        def run() -> T:
            with open(f"/run/netns/{self._sites[site]}") as namespace:
                os.setns(namespace.fileno(), os.CLONE_NEWNET)
            return work()

        with ThreadPoolExecutor(1) as thread:
            return thread.submit(run).result()
