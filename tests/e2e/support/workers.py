"""Starting long queries, and finding the workers that run them."""

import contextlib
import json

from harness.host_client import HostConnection
from harness.program import wait_until

LIMIT_BYTES = 400 * 10**6
# It never looks at its interrupt flag.
SPIN = "SELECT levenshtein(repeat('a', 3000000), repeat('b', 3000000))"


def start(host, sql, **options):
    connection = HostConnection(host.socket)
    connection.request("POST", "/v1/query", json.dumps({"sql": sql, **options}).encode())
    return connection


def call(host, path, body):
    with contextlib.closing(HostConnection(host.socket)) as connection:
        return connection.call(f"/v1/{path}", body)


def running(host):
    return call(host, "ps", {})["running"]


def worker_of(host, other_than=None):
    """Of the one query that is running."""
    found = []

    def look():
        found[:] = [each["worker"] for each in running(host)]
        return found and found[0] not in (None, other_than)

    wait_until(look, "the query to have a worker")
    return found[0]
