"""For tests of commands that the rules of publishing can read in two ways."""

import uuid

import pytest

from support.publishing import heads, refusal


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture
def table():
    return f"doubt_{uuid.uuid4().hex}"


def is_in_doubt(cluster, verb, table, *arguments):
    """The command must fail, and change nothing."""
    before = heads(cluster)[table]
    message = refusal(cluster, verb, table, *arguments)
    assert heads(cluster)[table] == before
    return "[rows_in_doubt]" in message
