"""What Bloom filters would make a host fetch for an id that does not exist.

The product has none. These are Parquet's own, written by pyarrow and probed here.
"""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import pyarrow.parquet as pq

from bench.order.lookups import HOURS, column_mb
from bench.order.market import ranked_symbols, write_hour

Words = npt.NDArray[Any]  # of uint64, whose arithmetic wraps

ABSENT_IDS = 200_000
PIECE_BYTES = 4096
HASH_BYTES = 32
# The lookup's query reads these wherever a filter says "perhaps".
COLUMNS = ("order_id", "ts", "bid", "size")
# From Parquet's BloomFilter.md, and from XXH64.
SALTS = (
    *(0x47B6137B, 0x44974D91, 0x8824AD5B, 0xA2B7289D),
    *(0x705495C7, 0x2DF1424B, 0x9EFC4947, 0x5C6BFB31),
)
PRIMES = (
    *(0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9),
    *(0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5),
)


def xxh64(ids: Words) -> Words:
    def rotated(words: Words, bits: int) -> Words:
        return words << bits | words >> (64 - bits)

    hashes = rotated((PRIMES[4] + 8) ^ rotated(ids * PRIMES[1], 31) * PRIMES[0], 27)
    hashes = hashes * PRIMES[0] + PRIMES[3]
    hashes = (hashes ^ hashes >> 33) * PRIMES[1]
    hashes = (hashes ^ hashes >> 29) * PRIMES[2]
    return np.asarray(hashes ^ hashes >> 32)


def may_have(bits: bytes, ids: Words) -> npt.NDArray[np.bool]:
    blocks, hashes = np.frombuffer(bits, "<u4").reshape(-1, 8), xxh64(ids)
    places = hashes.astype(np.uint32)[:, None] * np.array(SALTS, np.uint32) >> 27
    return np.asarray((blocks[(hashes >> 32) * len(blocks) >> 32] >> places & 1).all(axis=1))


@dataclass
class Cost:
    """In bytes, over all files."""

    filters: int = 0
    pieces: int = 0  # one of each filter, and the hashes of all its pieces
    false_hits: float = 0  # for one lookup, on average


def add_cost(file: Path, copy: Path, group_rows: int, false_share: float, cost: Cost) -> None:
    ids = pq.read_table(file, columns=["order_id"])
    wanted = {"order_id": {"ndv": group_rows, "fpp": false_share}}
    pq.write_table(ids, copy, row_group_size=group_rows, bloom_filter_options=wanted)
    footer, written = pq.read_metadata(copy), copy.read_bytes()
    row_bytes = sum(column_mb([file], name) for name in COLUMNS) * 1e6 / len(ids)
    absent = 2 * np.random.default_rng(0).integers(0, 2**61, ABSENT_IDS, np.uint64) + 1
    for group in range(footer.num_row_groups):
        chunk = footer.row_group(group).column(0)
        # The bits are a power of two in size, and follow a short header.
        size = 1 << (chunk.bloom_filter_length.bit_length() - 1)
        end = chunk.bloom_filter_offset + chunk.bloom_filter_length
        bits = written[end - size : end]
        present = ids[0][group * group_rows :][:group_rows].to_numpy().astype(np.uint64)
        assert may_have(bits, present).all()
        cost.filters += size
        cost.pieces += min(size, PIECE_BYTES) + size // PIECE_BYTES * HASH_BYTES
        cost.false_hits += may_have(bits, absent).mean() * len(present) * row_bytes


def run_filters(folder: Path, rows: int) -> list[dict[str, object]]:
    files = [write_hour(folder / "lake", 0, h, rows, ranked_symbols(2000)) for h in range(HOURS)]
    percent = column_mb(files, "order_id") * 1e6 / 100
    results: list[dict[str, object]] = []
    for scope, group_rows in {"row group": 131_072, "file": rows}.items():
        for false_share in (0.1, 0.01, 0.0001):
            cost = Cost()
            for file in files:
                add_cost(file, folder / "copy.parquet", group_rows, false_share, cost)
            results.append(
                {
                    "a filter for each": scope,
                    "bits a row": 8 * cost.filters / rows / HOURS,
                    "stored, % of table": 100 * cost.filters / sum(f.stat().st_size for f in files),
                    "false hits, % of column": cost.false_hits / percent,
                    "with whole filters": (cost.false_hits + cost.filters) / percent,
                    "with pieces": (cost.false_hits + cost.pieces) / percent,
                }
            )
    return results
