"""Known bugs of the PostgreSQL port."""

import psycopg
import pytest

from harness.postgres import postgres_for, real_postgres

DIFFERENCES = {
    "root": "SELECT sqrt(2.0)",
    "ntile": "SELECT ntile(x) OVER (ORDER BY x) FROM generate_series(1, 4) x ORDER BY x",
    "later": "WITH b AS (SELECT 1 x) SELECT * FROM (WITH RECURSIVE a AS (SELECT x FROM b), b AS (SELECT 2 x) SELECT x FROM a) z",
    "space": "SELECT CAST(1.23456 AS\xa0numeric)::text",
    "array": "SELECT ARRAY(SELECT CASE WHEN n > 2 THEN 0 ELSE n END FROM generate_series(1, 3) n ORDER BY n)",
    "branch": "SELECT CASE WHEN n <> 0 THEN (SELECT 1::float8 / n) END FROM generate_series(0, 1) n",
}  # fmt: skip


@pytest.fixture(scope="module")
def servers(shared_cluster):
    with postgres_for(shared_cluster.host) as ours, real_postgres() as real:
        yield ours, real


@pytest.mark.xfail(strict=True, reason="the port gives another value, type or name than PostgreSQL")
@pytest.mark.parametrize("name", DIFFERENCES)
def test_the_port_answers_as_postgresql_does(servers, name):
    answers = []
    for server in servers:
        with psycopg.connect(server.address) as db:
            cursor = db.execute("SET TIME ZONE 'America/New_York'").execute(DIFFERENCES[name])
            answers.append(
                ([column.name for column in cursor.description], repr(cursor.fetchall()))
            )
    assert answers[0] == answers[1]
