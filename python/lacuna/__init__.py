"""Query the Lacuna host on this machine.

import lacuna

host = lacuna.connect()
result = host.sql("SELECT symbol, max(price) FROM ticks WHERE size > ? GROUP BY 1", [100])
result.versions, result.to_pandas()
"""

from lacuna._errors import (
    Cancelled,
    Confirmed,
    ConnectionLost,
    Error,
    Missing,
    QueryError,
    Refused,
    Stale,
)
from lacuna._host import Host, connect
from lacuna._result import Result
from lacuna._snapshot import Snapshot

__all__ = [
    "Cancelled",
    "Confirmed",
    "ConnectionLost",
    "Error",
    "Host",
    "Missing",
    "QueryError",
    "Refused",
    "Result",
    "Snapshot",
    "Stale",
    "connect",
]
