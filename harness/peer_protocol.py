"""Just enough of the protocol between hosts (docs/herd.md) to stand in for one in a test."""

import enum
import socket
import ssl
import struct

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
