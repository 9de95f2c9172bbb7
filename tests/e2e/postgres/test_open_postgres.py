"""Where the port still differs from PostgreSQL. Each test asks for what PostgreSQL does."""

import psycopg
import pytest

from harness.postgres import postgres_for


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a ROLLBACK closes it")
def test_a_held_cursor_ends_with_the_message_that_failed(shared_cluster):
    declare = b"DECLARE h CURSOR WITH HOLD FOR SELECT 1"
    with postgres_for(shared_cluster.host) as port, psycopg.connect(port.address) as db:
        db.pgconn.exec_(declare + b"; SELECT nope")
        assert db.pgconn.exec_(declare).error_message == b""
