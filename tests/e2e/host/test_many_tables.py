"""An ordinary HTTP client can read an answer, and learn its versions, however many there are."""

import contextlib
import json

import pytest

from harness.commits import Committer
from harness.host_client import HostConnection

SQL = "SELECT count(*) AS n FROM information_schema.columns"


@pytest.fixture(scope="module")
def tokens(shared_cluster):
    """With names this long, 360 tables fill a header as 1,000 short ones do."""
    committer = Committer(shared_cluster)
    return {name: committer.commit(name) for name in (f"t{n:059}" for n in range(360))}


def post(connection, body, **headers):
    connection.request("POST", "/v1/query", json.dumps(body), headers)
    reply = connection.getresponse()
    return reply.headers, reply.read()


@pytest.mark.parametrize("form", ["json", "csv"])
def test_versions_that_no_header_has_room_for_are_a_call_away(shared_cluster, tokens, form):
    with contextlib.closing(HostConnection(shared_cluster.host.socket)) as connection:
        headers, body = post(connection, {"sql": SQL, "format": form})
        head = connection.call("/v1/head", {"id": headers["Lacuna-Head"]})
    assert head["versions"] == tokens and head["releases"].keys() == tokens.keys()
    assert body == b"n\n360\n" if form == "csv" else json.loads(body)["versions"] == tokens


def test_they_stay_in_the_header_while_they_fit_unless_the_client_asks(shared_cluster, tokens):
    some = dict(list(tokens.items())[:300])
    body = {"sql": " UNION ALL ".join(f"FROM {name}" for name in some)}
    with contextlib.closing(HostConnection(shared_cluster.host.socket)) as connection:
        assert json.loads(post(connection, body)[0]["Lacuna-Versions"]) == some
        headers, _ = post(connection, body, Prefer="return=minimal")
        assert "Lacuna-Versions" not in headers and "Lacuna-Releases" not in headers
        assert connection.call("/v1/head", {"id": headers["Lacuna-Head"]})["versions"] == some
        assert connection.call("/v1/head", {"id": "0"})["reason"] == "no_such_query"
