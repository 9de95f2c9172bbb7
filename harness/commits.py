"""Commits empty versions straight to an origin, hundreds a second, to build long histories."""

import hashlib
import secrets
import struct
import time

import pyarrow as pa

from harness.cluster import Cluster
from harness.node import Node
from harness.tier import OriginConnection, tls_context


def _varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + _varint(number >> 7)


def _string(text: str) -> bytes:
    return _varint(len(text)) + text.encode()


def empty_root(table: str, number: int, parent: bytes | None) -> bytes:
    """In format 1 of docs/formats.md: one BIGINT column named x, and no files."""
    head = b"LCRT\x01" + _string(table) + _string("0" * 32) + _varint(number)
    commit = bytes(8) + _string("append") + _string("") + _string("") + bytes(2)
    columns = b"\x01\x00" + _string("x") + _string("BIGINT") + b"\x01\x00\x01"
    return head + (b"\x01" + parent if parent else b"\x00") + commit + columns + bytes(9)


class Committer:
    """Not thread-safe. It must be the only one to commit to its tables.

    `patience_s` is how long it waits, as a publisher does, for origins that were just restarted.
    """

    def __init__(self, cluster: Cluster, origin: Node | None = None, patience_s: float = 0) -> None:
        self._patience_s = patience_s
        self._link = OriginConnection(
            origin or cluster.origin, tls_context(cluster.publisher_config)
        )
        self._heads: dict[str, tuple[int, bytes | None]] = {}

    def commit(self, table: str) -> str:
        """Returns the token. The commit's id is `id-NUMBER`."""
        number, parent = self._heads.get(table, (0, None))
        root = empty_root(table, number + 1, parent)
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
