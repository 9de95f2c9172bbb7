"""Tables with more files than could be published in good time, for loading the origins' upkeep.

Their blobs are written straight to the disks of a tier without labels. They have neither a name
index nor bounds, so they are not for publishers or hosts.
"""

import ctypes
import hashlib
import os
import struct
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster
from harness.commits import Committer, string, varint
from harness.node import Node
from harness.tier import OriginConnection, tls_context

COPIES = 3
ITEMS_PER_PAGE = 16
CLAIMS_AT_ONCE = 16_384
MARK = b"0123456789abcdef"  # In the footer. Each file has another in its place.

xxh3 = ctypes.CDLL(f"{sys.prefix}/lib/libxxhash.so").XXH3_64bits_withSeed
xxh3.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
xxh3.restype = ctypes.c_uint64


def owners(origins: list[Node], digest: bytes) -> list[Node]:
    """Of a file in a tier without labels, in the order in which it is passed on."""

    def draw(origin: Node) -> int:
        return int(xxh3(digest, len(digest), xxh3(origin.address.encode(), len(origin.address), 0)))

    return sorted(origins, key=draw, reverse=True)[:COPIES]


class _Item(NamedTuple):
    position: int  # Of its first file.
    files: int
    digest: bytes


def _name(position: int) -> str:
    return f"{position}.parquet"


class LargeTable:
    """Not thread-safe."""

    def __init__(self, cluster: Cluster, committer: Committer, name: str, rows: int = 1) -> None:
        self.name = name
        self._cluster, self._committer, self._rows = cluster, committer, rows
        self._sealed = self._seal()
        self._footer_size = 8 + int.from_bytes(self._sealed[-8:-4], "little")
        self._files_made = 0
        self._levels: list[list[_Item]] = [[]]  # The files, and then their pages up to the top one.
        for origin in cluster.origins:
            (origin.data / "blobs" / name).mkdir()

    def append(self, count: int) -> None:
        """Commits so many new files."""
        self._commit_from(len(self._levels[0]), count)

    def replace_last(self) -> list[Path]:
        """Commits a new file in place of the last one, and returns the old one's copies."""
        last = self._levels[0].pop()
        self._commit_from(last.position, 1)
        return self._paths(last.digest, "file")

    def stage(self, count: int) -> None:
        """Leaves so many new files in a stage that is never committed."""
        claims = defaultdict(list)
        for _ in range(count):
            digest = self._new_file()
            for origin in self._owners(digest):
                claims[origin.address].append(b"\x02" + digest)
        for origin in self._cluster.origins:
            link = OriginConnection(origin, tls_context(self._cluster.publisher_config))
            for first in range(0, len(claims[origin.address]), CLAIMS_AT_ONCE):
                some = claims[origin.address][first : first + CLAIMS_AT_ONCE]
                body = struct.pack("<4sI", b"LBL1", len(some)) + b"".join(some)
                path = f"/v1/tables/{self.name}/claim"
                response, text = link.call("POST", path, body, **{"Lacuna-Stage": "import"})
                if response.status != 200:
                    raise RuntimeError(text.decode())

    def _seal(self) -> bytes:
        values = pa.array(memoryview(os.urandom(8 * self._rows)).cast("q").tolist())
        with tempfile.TemporaryDirectory() as folder:
            with pq.ParquetWriter(f"{folder}/0.parquet", pa.schema({"x": pa.int64()})) as writer:
                writer.write_table(pa.table({"x": values}))
                writer.add_key_value_metadata({"mark": MARK.decode()})
            self._cluster.publish(f"{self.name}_model", folder)
        pattern = f"blobs/{self.name}_model/*.file"
        return next(p for o in self._cluster.origins for p in o.data.glob(pattern)).read_bytes()

    def _owners(self, digest: bytes) -> list[Node]:
        return owners(self._cluster.origins, digest)

    def _paths(self, digest: bytes, kind: str) -> list[Path]:
        return [o.data / f"blobs/{self.name}/{digest.hex()}.{kind}" for o in self._owners(digest)]

    def _store(self, blob: bytes, kind: str) -> bytes:
        digest = hashlib.sha256(blob[-self._footer_size :] if kind == "file" else blob).digest()
        written, *linked = self._paths(digest, kind)
        if not written.exists():
            written.write_bytes(blob)
            for path in linked:
                path.hardlink_to(written)
        return digest

    def _new_file(self) -> bytes:
        self._files_made += 1
        return self._store(self._sealed.replace(MARK, b"%016x" % self._files_made), "file")

    def _summary(self, files: int) -> bytes:
        totals = (files, files * len(self._sealed), files * self._rows, files, 1)
        return b"".join(map(varint, totals)) + string("")

    def _encode(self, item: _Item, level: int) -> bytes:
        if level > 0:
            key = item.position.to_bytes(8, "big") + _name(item.position).encode()
            return varint(len(key)) + key + item.digest + self._summary(item.files)
        facts = (len(self._sealed), self._footer_size, self._rows, 1, 1, 0)
        head = varint(item.position) + string(_name(item.position)) + item.digest
        return head + b"".join(map(varint, facts)) + string("")

    def _new_page(self, items: list[_Item], level: int) -> _Item:
        page = b"LCPG\x01\x00" + bytes([level]) + varint(len(items))
        page += b"".join(self._encode(item, level) for item in items)
        files = sum(item.files for item in items)
        return _Item(items[0].position, files, self._store(page, "page"))

    def _commit_from(self, first: int, count: int) -> None:
        self._levels[0] += (_Item(at, 1, self._new_file()) for at in range(first, first + count))
        level = 0
        while level == 0 or len(self._levels[level]) > 1:
            if level + 1 == len(self._levels):
                self._levels.append([])
            items, pages = self._levels[level : level + 2]
            del pages[first // ITEMS_PER_PAGE :]
            first = len(pages)
            for at in range(first * ITEMS_PER_PAGE, len(items), ITEMS_PER_PAGE):
                pages.append(self._new_page(items[at : at + ITEMS_PER_PAGE], level))
            level += 1
        (top,) = self._levels[level]
        tree = b"\x01" + top.digest + b"\x00" + self._summary(top.files) + varint(top.files)
        self._committer.commit(self.name, tree)
