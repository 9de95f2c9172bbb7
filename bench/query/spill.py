"""Sorts, windows and ASOF joins whose input is five times the host's memory limit."""

import stat
import time
from concurrent.futures import ThreadPoolExecutor

from bench.query.rig import Options, asking, disk_bytes, open_rig
from bench.query.tables import FIRST_REAL_FILE, SIGNALS
from bench.query.timing import Figures, checked
from bench.query.warm import REAL_HOURS

MEMORY_LIMIT = 512_000_000
DISK_BUDGET = 24_000_000_000
# 20 million rows of sixteen 8-byte columns are 2.6 GB.
COLUMNS = (
    "ts",
    "seq",
    "price",
    "size",
    *SIGNALS,
    *(f"signal_{8 * i + j}" for i in (3, 4) for j in range(4)),
)
ROWS = f"(SELECT {', '.join(COLUMNS)} FROM {{0}} WHERE {REAL_HOURS})"
DIGEST = f"count(*), bit_xor(hash({', '.join(f'a.{name}' for name in COLUMNS)}))"
QUERIES = {
    "sort": f"SELECT {DIGEST} FROM (FROM {ROWS} ORDER BY {', '.join(COLUMNS[::-1])} OFFSET 1000) a",
    "window": f"SELECT {DIGEST}, sum(step) FROM (SELECT *, signal_16 * row_number() OVER "
    f"(PARTITION BY epoch_us(ts) % 1000 ORDER BY signal_16) AS step FROM {ROWS}) a",
    "ASOF join": f"SELECT {DIGEST}, sum(epoch_us(a.ts) - epoch_us(b.ts)) FROM {ROWS} a ASOF JOIN "
    f"{ROWS} b ON epoch_us(a.ts) % 1000 = epoch_us(b.ts) % 1000 AND a.ts > b.ts",
}
# DuckDB's own limit does not count these.
TOO_LARGE = {
    "median": "SELECT median(i) FROM range(150000000) t(i)",
    "histogram": "SELECT cardinality(histogram(i)) FROM range(20000000) t(i)",
    "long strings": "SELECT sum(length(repeat(i::VARCHAR, 200000))) FROM range(10000) t(i)",
}


def spill(options: Options) -> Figures:
    with open_rig(options, "mixed") as rig, ThreadPoolExecutor(1) as pool:
        files = rig.tables.mixed()[FIRST_REAL_FILE:]
        for name, sql in QUERIES.items():
            expected = rig.truth(sql, files)
            rig.new_host(memory_limit=MEMORY_LIMIT, disk_budget=DISK_BUDGET)
            query = pool.submit(checked, asking(rig.host, sql.format("mixed"))["socket"], expected)
            spilled = used = 0
            while not query.done():
                spilled = max(spilled, disk_bytes(rig.host.data / "spill"))
                used = max(used, disk_bytes(rig.host.data))
                time.sleep(0.05)
            peak = rig.host.peak_memory_bytes()
            private = not rig.host.data.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO)
            found = f"{query.result():.1f} s, {spilled / 1e6:.0f} MB spilled, "
            found += f"{peak / 1e6:.0f} MB of memory of {MEMORY_LIMIT / 1e6:.0f}"
            yield f"Spill: {name}", found, private and used <= DISK_BUDGET and peak <= MEMORY_LIMIT
        for name, sql in TOO_LARGE.items():
            rig.new_host(memory_limit=MEMORY_LIMIT)
            outcome = rig.host.query(sql).get("reason", "answered")
            peak = rig.host.peak_memory_bytes()
            found = f"{outcome}, {peak / 1e6:.0f} MB of memory of {MEMORY_LIMIT / 1e6:.0f}"
            yield f"Can't spill: {name}", found, peak <= MEMORY_LIMIT
