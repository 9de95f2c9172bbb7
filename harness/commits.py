"""Commits empty versions straight to an origin, hundreds a second, to build long histories."""

import hashlib
import secrets
import struct
import time

import pyarrow as pa

from harness.cluster import Cluster
from harness.node import Node
from harness.tier import OriginConnection, tls_context

NO_FILES = bytes(9)


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + varint(number >> 7)


def string(text: str) -> bytes:
    return varint(len(text)) + text.encode()


def empty_root(table: str, number: int, parent: bytes | None, tree: bytes = NO_FILES) -> bytes:
    """In format 1 of docs/formats.md: one BIGINT column named x, and no files but `tree`'s."""
    head = b"LCRT\x01" + string(table) + string("0" * 32) + varint(number)
    commit = bytes(8) + string("append") + string("") + string("") + bytes(2)
    columns = b"\x01\x00" + string("x") + string("BIGINT") + b"\x01\x00\x01"
    return head + (b"\x01" + parent if parent else b"\x00") + commit + columns + tree


class Committer:
    """Not thread-safe. It must be the only one to commit to its tables.

    `patience_s` is how long it waits, as a publisher does, for origins that were just restarted.
    """

    def __init__(self, cluster: Cluster, origin: Node | None = None, patience_s: float = 0) -> None:
        self._patience_s = patience_s
        self._link = OriginConnection(
            origin or cluster.origin, tls_context(cluster.publisher_config), max(60, patience_s)
        )
        self._heads: dict[str, tuple[int, bytes | None]] = {}

    def commit(self, table: str, tree: bytes = NO_FILES) -> str:
        """Returns the token. The commit's id is `id-NUMBER`."""
        number, parent = self._heads.get(table, (0, None))
        root = empty_root(table, number + 1, parent, tree)
        self._heads[table] = (number + 1, digest := hashlib.sha256(root).digest())
        packed = pa.compress(root, "zstd", asbytes=True)
        token = f"{table}@{number + 1}-{digest.hex()}"
        stage = {"Lacuna-Stage": secrets.token_hex(16)}
        for call, body in (
            ("pages", b"LMI1\x01" + struct.pack("<I", len(packed)) + packed),
            ("commit", f'{{"token": "{token}", "commit_id": "id-{number + 1}"}}'.encode()),
        ):
            deadline = time.monotonic() + self._patience_s
            path = f"/v1/tables/{table}/{call}"
            response, text = self._link.call("POST", path, body, **stage)
            while b'"code":"unavailable"' in text and time.monotonic() < deadline:
                time.sleep(0.1)
                response, text = self._link.call("POST", path, body, **stage)
            if response.status != 200:
                raise RuntimeError(f"{call} of {token}: {text.decode()}")
        return token
