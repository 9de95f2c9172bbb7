"""Just enough of docs/peer-protocol.md to stand in for a host in a test."""

import enum
import hashlib
import random
import socket
import ssl
import struct
from collections.abc import Iterable

from harness.node import Node


class Message(enum.IntEnum):
    HELLO = 0
    WANT = 1
    LIST = 2
    REQUEST = 3
    DONE = 4
    ASK_LIST = 5
    OFFER = 6
    DATA = 7
    DECLINE = 8
    READY = 9
    CLOSED = 10


def tls_context(node: Node, server: bool) -> ssl.SSLContext:
    """With the node's certificate."""
    ca, cert, key = (node.config.parent / node.settings[name] for name in ("ca", "cert", "key"))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(ca)
    context.load_cert_chain(cert, key)
    return context


def peer_address(host: Node) -> tuple[str, int]:
    name, port = host.settings["peer_listen"].rsplit(":", 1)
    return name, int(port)


def dial(host: Node, caller: Node) -> ssl.SSLSocket:
    plain = socket.create_connection(peer_address(host), timeout=30)
    return tls_context(caller, server=False).wrap_socket(plain)


def encode(kind: int, body: bytes) -> bytes:
    return struct.pack("<I", len(body) << 8 | kind) + body


def take(buffer: bytearray) -> tuple[int, bytes] | None:
    """Removes the first message, if it is all there."""
    if len(buffer) < 4:
        return None
    kind, length = buffer[0], int.from_bytes(buffer[1:4], "little")
    if len(buffer) < 4 + length:
        return None
    body = bytes(buffer[4 : 4 + length])
    del buffer[: 4 + length]
    return kind, body


def varint(number: int) -> bytes:
    low, rest = number & 0x7F, number >> 7
    return bytes([low | 0x80]) + varint(rest) if rest else bytes([low])


def counted(text: bytes) -> bytes:
    return varint(len(text)) + text


def want_chunks(table: str, hashes: list[bytes], claimed_table: str | None = None) -> bytes:
    """A greeting, then stream 1 for these chunks."""
    kind, listed = b"\4", varint(len(hashes)) + b"".join(hashes)
    list_id = hashlib.sha256(counted(table.encode()) + kind + listed).digest()
    claimed = counted((claimed_table or table).encode())
    return (
        encode(Message.HELLO, counted(b"LPP1") + varint(random.getrandbits(63)) + counted(b""))
        + encode(Message.WANT, b"\1" + claimed + kind + list_id)
        + encode(Message.LIST, b"\1" + listed)
    )


class Downloader:
    """Asks `host` for up to 128 chunks, as `caller`, and drops them. Use it in a `with` block."""

    def __init__(self, host: Node, caller: Node, table: str, hashes: list[bytes]) -> None:
        self.link = dial(host, caller)
        self.link.sendall(want_chunks(table, hashes))
        self._count = len(hashes)
        self._unread = bytearray()

    def request(self, places: Iterable[int]) -> None:
        self.link.sendall(b"".join(encode(Message.REQUEST, b"\1" + varint(p)) for p in places))

    def await_replies(self, count: int) -> dict[int, Message]:
        """DATA or DECLINE, by place. Fewer than `count` if the host closes the stream."""
        replies: dict[int, Message] = {}
        while len(replies) < count:
            kind, body = self._receive()
            if kind == Message.CLOSED:
                break
            if kind == Message.DECLINE or (kind == Message.DATA and body[2] == 0):
                replies[body[1]] = Message(kind)
        return replies

    def fetch_all(self, at_once: int) -> bool:
        """Asks again for what is declined. False if the host closes the stream first."""
        lacking = list(range(self._count))
        while asked := lacking[:at_once]:
            self.request(asked)
            replies = self.await_replies(len(asked))
            if len(replies) < len(asked):
                return False
            lacking = [place for place in lacking if replies.get(place) != Message.DATA]
        return True

    def _receive(self) -> tuple[int, bytes]:
        while not (message := take(self._unread)):
            data = self.link.recv(1 << 16)
            if not data:
                raise ConnectionError("the host hung up")
            self._unread += data
        return message

    def __enter__(self) -> "Downloader":
        return self

    def __exit__(self, *_: object) -> None:
        self.link.close()
