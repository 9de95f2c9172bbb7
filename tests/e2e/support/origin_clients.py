"""Clients that talk to an origin directly."""

import contextlib
import struct

from harness.tier import (
    OriginConnection,
    blob_paths,
    tls_context,
)

RANGES = "/v1/tables/ticks/ranges"


def connect(cluster, config=None):
    return OriginConnection(cluster.origin, tls_context(config or cluster.host.config))


def ranges_request(ranges):
    items = (bytes.fromhex(file) + struct.pack("<QQ", *place) for file, *place in ranges)
    return b"LRG1" + struct.pack("<I", len(ranges)) + b"".join(items)


def stall(cluster, config, stack):
    """Asks for more than the sockets' buffers hold, and reads none of it."""
    (path,) = blob_paths(cluster.origin, "*.file")
    link = stack.enter_context(contextlib.closing(connect(cluster, config)))
    link.request("POST", RANGES, ranges_request([(path.stem, 0, path.stat().st_size)] * 10_000))
    return link
