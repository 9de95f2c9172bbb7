"""reader.py SYSTEM PLACE: one system in a process of its own, perhaps in another environment.

It prints its jobs, and then for each job that it reads, the seconds and the answer's checksum.
"""

import json
import sys
import time
from typing import Any

import numpy as np

from bench.results.ways import SYSTEMS, Place


def checksum(rows: Any) -> list[int]:
    """It depends on the rows' order."""
    sizes = np.asarray(rows["size"])
    return [len(sizes), int(sizes.sum()), int(sizes[::7].sum()), int(sizes[::1009].cumsum().sum())]


def main() -> None:
    ways = SYSTEMS[sys.argv[1]](Place(**json.loads(sys.argv[2])))
    print(json.dumps(list(ways)), flush=True)
    for line in sys.stdin:
        start = time.perf_counter()
        rows = ways[line.strip()]()
        reply = [time.perf_counter() - start, checksum(rows)]
        del rows
        print(json.dumps(reply), flush=True)


if __name__ == "__main__":
    main()
