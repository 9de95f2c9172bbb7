"""Commands that add to one receipt at the same time keep each other's entries."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.tier import OriginConnection, tls_context

WRITERS, ROUNDS = 6, 25


@pytest.mark.parametrize("verb", ["map", "lists"])
def test_no_confirmed_entry_is_lost(shared_cluster, append, verb):
    table = f"raced_{verb}"
    append(shared_cluster, table, 1)
    context = tls_context(shared_cluster.publisher_config)

    def add(entries):
        link = OriginConnection(shared_cluster.origin, context)
        store = {"verb": verb, "id": "raced", "number": 1, "lists": entries}
        store |= {"request": "", "made_version": False, "time_ms": 0, "undos": 0, "ends_ms": 0}
        request = {"verb": verb, "id": "raced", "store": store, "settle": []}
        request |= {"open_with": "", "with_dropped": False}
        # An origin gives up on a call that keeps losing the race, and says so.
        while "receipt" not in (reply := link.post(f"/v1/tables/{table}/receipts", **request)):
            assert "catalog_busy" in str(reply), reply
        link.close()
        return reply["receipt"]["lists"]

    # A large receipt takes long to join, which gives the others time.
    earlier = add([f"old{i}=1" for i in range(1500)])
    entries = [f"new{i}=1" for i in range(WRITERS * ROUNDS)]
    with ThreadPoolExecutor(WRITERS) as pool:
        list(pool.map(lambda entry: add([entry]), entries))
    assert set(earlier + entries) - set(add([])) == set()
