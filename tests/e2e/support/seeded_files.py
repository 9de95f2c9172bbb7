"""Seeded files of every type, and what the origins store of them."""

import shutil
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

ROWS = 16_000
DAY_MS = 86_400_000
NS_MAX = 9_200_000_000 * 10**9  # in the year 2261
INTEGERS = {
    **{
        name: (pa.from_numpy_dtype(name), int(np.iinfo(name).min), int(np.iinfo(name).max))
        for name in ("int8", "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64")
    },
    "date": (pa.date32(), -700_000, 2_900_000),
    "time_ms": (pa.time32("ms"), 0, DAY_MS - 1),
    "time_us": (pa.time64("us"), 0, DAY_MS * 1000 - 1),
    "time_ns": (pa.time64("ns"), 0, DAY_MS * 10**6 - 1),
    "ts_ms": (pa.timestamp("ms"), -(10**14), 10**14),
    "ts_us": (pa.timestamp("us", "UTC"), -(10**17), 10**17),
    "ts_ns": (pa.timestamp("ns"), -NS_MAX, NS_MAX),
    "ts_ns_utc": (pa.timestamp("ns", "UTC"), -NS_MAX, NS_MAX),
    "duration": (pa.duration("us"), -9 * 10**15, 9 * 10**15),
    "decimal9": (pa.decimal128(9, 2), 1 - 10**9, 10**9 - 1),
    "decimal18": (pa.decimal128(18, 6), 1 - 10**18, 10**18 - 1),
    "decimal38": (pa.decimal128(38, 4), 1 - 10**38, 10**38 - 1),
}
FLOATS = {"float16": pa.float16(), "float32": pa.float32(), "float64": pa.float64()}
BYTES = {"text": pa.string(), "blob": pa.binary(), "fixed": pa.binary(5), "uuid": pa.uuid()}
TYPES = [*INTEGERS, *FLOATS, *BYTES, "bool"]
NESTINGS = ["flat", "required", "list", "struct", "map", "deep"]


def from_bytes(kind, count, data):
    return pa.Array.from_buffers(kind, count, [None, pa.py_buffer(data)])


def integers(random, name, count):
    """Either a walk with leaps to both ends of the type, or a few values from all over it."""
    kind, low, high = INTEGERS[name]
    ends = np.array([low, high, low + 1, high - 1, 0], object)
    if random.random() < 0.5 or name == "decimal38":
        spread = [low + (high - low) * int(n) // 2**53 for n in random.integers(0, 2**53, 200)]
        numbers = random.choice(np.concatenate([ends, np.array(spread, object)]), count)
    else:
        steps = random.integers(-3, 2 ** random.integers(2, 12), count)
        numbers = low + np.abs(np.cumsum(steps)).astype(object) % (high - low)
        numbers[random.integers(0, count, 12)] = random.choice(ends, 12)
    width = kind.bit_width // 8
    data = b"".join(int(n).to_bytes(width, "little", signed=low < 0) for n in numbers)
    return from_bytes(kind, count, data)


def floats(random, kind, count):
    """Both zeros, infinities, the smallest and largest, and NaNs of each sign and many payloads."""
    bits = np.dtype(f"u{kind.bit_width // 8}")
    info = np.finfo(f"f{bits.itemsize}")
    special = np.array([0, np.inf, np.nan, info.max, info.smallest_subnormal], info.dtype).view(
        bits
    )
    nans = special[1] + np.arange(1, 12, dtype=bits)
    pool = np.concatenate([special, nans, random.random(12).astype(info.dtype).view(bits)])
    pool = np.concatenate([pool, pool | bits.type(1 << (kind.bit_width - 1))])
    return from_bytes(kind, count, random.choice(pool, count).tobytes())


def leaves(random, name, count):
    if name in INTEGERS:
        return integers(random, name, count)
    if name in FLOATS:
        return floats(random, FLOATS[name], count)
    if name == "bool":
        return pa.array(random.random(count) < 0.5)
    if name == "text":
        pool = ["", "\0", "é\U0010ffff", "x" * 5000, *(random.bytes(n).hex() for n in range(60))]
    else:
        width = {"fixed": 5, "uuid": 16}.get(name)
        pool = [random.bytes(width or n % 40) for n in range(200)]
    return pa.array(pool, BYTES[name]).take(random.integers(0, len(pool), count))


def column(random, name, nesting, count=ROWS):
    def nulls(size):
        return pa.array(random.random(size) < random.choice([0, 0.01, 0.3]))

    if nesting == "required":
        return leaves(random, name, count)
    if nesting == "flat":
        places = pa.array(np.arange(count), mask=np.array(nulls(count)))
        return leaves(random, name, count).take(places)
    if nesting == "struct":
        fields = [column(random, name, "flat", count), pa.array(np.arange(count))]
        return pa.StructArray.from_arrays(fields, ["v", "n"], mask=nulls(count))
    absent = nulls(count)
    lengths = np.where(absent, 0, random.integers(0, 4, count))
    lengths[random.integers(count)] *= 5000  # longer than a batch
    offsets = pa.array(np.concatenate([[0], np.cumsum(lengths)]), pa.int32())
    items = column(random, name, "struct" if nesting == "deep" else "flat", int(lengths.sum()))
    if nesting == "map":
        return pa.MapArray.from_arrays(offsets, pa.array(np.arange(len(items))), items, mask=absent)
    return pa.ListArray.from_arrays(offsets, items, mask=absent)


def chunks_of(path):
    metadata = pq.read_metadata(path)
    groups = map(metadata.row_group, range(metadata.num_row_groups))
    return [group.column(leaf) for group in groups for leaf in range(group.num_columns)]


def stored_file(cluster, table, source, folder, *flags):
    done = cluster.run("publish", table, source, *flags)
    assert "re-encoding failed" not in done.stderr
    cluster.run("export", table, folder / table)
    (path,) = (folder / table).rglob("*.parquet")
    if any(chunk.physical_type == "INT96" for chunk in chunks_of(source)):  # It is written again.
        (path,) = (cluster.origin.data / "blobs" / table).glob("*.file")
        path = Path(shutil.copy(path, folder / f"{table}.parquet"))
    return path


def nestings_of(seed):
    """Each type comes in each nesting once in six seeds."""
    return {name: NESTINGS[(seed + i) % len(NESTINGS)] for i, name in enumerate(TYPES)}


def write_seeded(path, seed, names=TYPES):
    """The first six are plain and not compressed, which leaves the most to gain."""
    random = np.random.default_rng(seed)
    nestings = nestings_of(seed)
    arrays = [column(random, name, nestings[name]) for name in names]
    fields = [
        pa.field(n, a.type, nestings[n] != "required") for n, a in zip(names, arrays, strict=True)
    ]
    pq.write_table(
        pa.table(arrays, pa.schema(fields)),
        path,
        row_group_size=ROWS - 100,
        compression="none" if seed < 6 else ["snappy", "lz4", "zstd", "gzip"][seed % 4],
        use_dictionary=seed >= 6 and seed % 2 == 0,
        dictionary_pagesize_limit=random.choice([500, 1 << 20]),
        data_page_size=random.choice([20_000, 1 << 20]),
        data_page_version=random.choice(["1.0", "2.0"]),
        store_decimal_as_integer=seed % 5 != 2,
        use_deprecated_int96_timestamps=seed == 9,
        write_page_index=seed % 2 == 0,
        write_page_checksum=seed % 3 == 0,
    )
    return path
