"""Requests that only a program before 0.5.0 sends are refused, with the upgrade step."""

import contextlib
import json

import pytest

from harness.tier import OriginConnection, tls_context
from support.publishing import heads


@pytest.mark.parametrize(
    ("path", "message"),
    [
        ("/v1/tables/aged/head", {}),
        ("/v1/heads", {"tables": [{"table": "aged"}]}),
        (
            "/v1/tables/aged/drop",
            {"number": 1, "grace_s": 0, "force": True, "undo": False, "undos": 0},
        ),
    ],
    ids=["head", "heads", "drop"],
)
def test_they_are_told_to_upgrade(shared_cluster, append, path, message):
    token = heads(shared_cluster).get("aged") or append(shared_cluster, "aged", 1)
    body = json.dumps(message).encode()
    context = tls_context(shared_cluster.publisher_config)
    with contextlib.closing(OriginConnection(shared_cluster.origin, context)) as link:
        # They send no headers but these.
        link.putrequest("POST", path, skip_accept_encoding=True)
        link.putheader("Content-Length", str(len(body)))
        link.endheaders(body)
        reply = json.load(link.getresponse())
    assert reply["reason"] == "program_too_old" and "upgrade this machine" in reply["message"]
    assert heads(shared_cluster)["aged"] == token


@pytest.mark.parametrize("path", ["/v1/notices", "/v1/tables/aged/seen"])
def test_so_are_the_calls_that_only_they_make(shared_cluster, path):
    context = tls_context(shared_cluster.publisher_config)
    with contextlib.closing(OriginConnection(shared_cluster.origin, context)) as link:
        reply = link.post(path, number=1, mark=True, listener="", tables={})
    assert reply["reason"] == "program_too_old" and "upgrade this machine" in reply["message"]
