"""The clients that the history checker does not run, while nodes die under them."""

import contextlib
import os
import socket

import psycopg
import pytest

import lacuna
from harness.host_client import HostConnection
from harness.postgres import postgres_for
from support.hosts import GROUP_ROWS, numbers, publish, sparse_files
from support.joint_commits import commit_together
from support.publishing import heads
from support.tiers import replace_catalog, start_all, wait_for_head

NOBODY = 65534


def kill_the_host(cluster):
    cluster.host.kill()
    return cluster.host.start


def kill_the_host_and_damage_its_chunks(cluster):
    cluster.host.kill()
    assert sparse_files(cluster.host)
    for path in sparse_files(cluster.host):
        path.write_bytes(b"\x07" * path.stat().st_size)
    return cluster.host.start


def kill_the_origins(cluster):
    for origin in cluster.origins:
        origin.kill()
    return lambda: start_all(cluster.origins)


def lose_the_catalog(cluster):
    for member in cluster.catalogs:
        member.kill()
    return lambda: replace_catalog(cluster)


FAULTS = [kill_the_host, kill_the_host_and_damage_its_chunks, kill_the_origins, lose_the_catalog]


@pytest.fixture
def cluster(make_cluster, tmp_path):
    """Every commit adds one row to both `a` and `b`, and the team's view `sums` reads both."""
    team = tmp_path / "team"
    team.mkdir()
    sums = ", ".join(f"(SELECT sum(x)::INT FROM {table}) AS {table}" for table in "ab")
    (team / "sums.sql").write_text(f"CREATE VIEW sums AS SELECT {sums}")
    cluster = make_cluster(
        origins=3, definitions=team, socket_for_group=True, follow=False, reuse=False
    )
    commit_together(cluster, tmp_path, 1)
    return cluster


@contextlib.contextmanager
def suffering(cluster, fault):
    latest = heads(cluster)["a"]
    mend = fault(cluster)
    yield
    mend()
    wait_for_head(cluster, latest)


@pytest.mark.release_only
@pytest.mark.parametrize("fault", FAULTS)
def test_a_python_snapshot_keeps_its_versions(cluster, tmp_path, fault):
    host = lacuna.connect(cluster.host.config)

    snapshot = host.snapshot("a", "b")

    def read(sql, source=snapshot):
        return [tuple(row.values()) for row in source.sql(sql).to_arrow().to_pylist()]

    assert read("FROM a") == [(1,)]  # So the host holds one table and lacks the other.
    commit_together(cluster, tmp_path, 2)
    with suffering(cluster, fault), contextlib.suppress(lacuna.Missing, lacuna.ConnectionLost):
        assert read("FROM sums") == [(1, 1)]
    assert read("FROM sums") == [(1, 1)]
    assert read("FROM sums", host) == [(3, 3)]


@pytest.mark.release_only
@pytest.mark.parametrize("fault", FAULTS)
def test_a_postgres_transaction_keeps_its_versions(cluster, tmp_path, fault):
    with (
        postgres_for(cluster.host) as server,
        psycopg.connect(server.address, autocommit=True) as db,
        psycopg.connect(server.address, autocommit=True) as other,
    ):
        db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert db.execute("SELECT * FROM a").fetchall() == [(1,)]
        db.execute("SAVEPOINT s")
        commit_together(cluster, tmp_path, 2)
        with suffering(cluster, fault):
            try:
                assert db.execute("SELECT * FROM sums").fetchall() == [(1, 1)]
            except psycopg.Error as error:
                assert error.sqlstate in ("LA003", "08001", "08006")
                db.execute("ROLLBACK TO s")
            with pytest.raises(psycopg.Error) as latest:
                other.execute("SELECT * FROM sums")
            assert latest.value.sqlstate in ("LA004", "08001", "08006")
        assert db.execute("SELECT * FROM sums").fetchall() == [(1, 1)]
        db.execute("COMMIT")
        for session in (db, other):
            assert session.execute("SELECT * FROM sums").fetchall() == [(3, 3)]


def test_a_postgres_cursor_whose_host_dies_does_not_end_as_if_whole(make_cluster):
    cluster = make_cluster()
    publish(cluster, numbers(groups=4))
    with postgres_for(cluster.host) as server, psycopg.connect(server.address) as db:
        endless = f"SELECT id FROM t UNION ALL SELECT * FROM range({4 * GROUP_ROWS}, {10**10})"
        db.execute(f"DECLARE c CURSOR FOR {endless}")
        seen = db.execute(f"FETCH {GROUP_ROWS} c").fetchall()
        cluster.host.kill()
        cluster.host.start()
        with pytest.raises(psycopg.Error) as lost:
            while rows := db.execute(f"FETCH {GROUP_ROWS} c").fetchall():
                seen += rows
        assert lost.value.sqlstate == "08006"
        assert seen == [(number,) for number in range(len(seen))]


def as_guest(host, path, body):
    host.socket.parent.chmod(0o755)
    folder = os.open(host.socket.parent, os.O_PATH)
    with contextlib.closing(HostConnection(host.socket)) as connection:
        connection.sock = socket.socket(socket.AF_UNIX)
        os.seteuid(NOBODY)
        try:
            connection.sock.connect(f"/proc/self/fd/{folder}/{host.socket.name}")
        finally:
            os.seteuid(0)
            os.close(folder)
        return connection.call(path, body)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as a second user")
@pytest.mark.parametrize("fault", FAULTS[:2])
def test_two_users_keep_their_own_views_and_pins(cluster, tmp_path, fault):
    host = cluster.host
    host.restart(reuse=True)
    (tmp_path / "mine.sql").write_text("CREATE VIEW mine AS SELECT a + b FROM sums")
    host.run("define", tmp_path / "mine.sql")
    theirs = "CREATE VIEW mine AS SELECT a - b FROM sums"
    assert "definitions" in as_guest(host, "/v1/define", {"name": "mine.sql", "sql": theirs})
    host.run("fetch", "FROM mine", "--pin=early")
    assert host.rows("FROM mine") == [[2]]
    mend = fault(cluster)
    commit_together(cluster, tmp_path, 2)
    mend()
    assert as_guest(host, "/v1/unpin", {"pin": "early"})["reason"] == "no_such_pin"
    for at, total in (([], 6), (["early"], 2)):
        assert host.rows("FROM mine", at=at) == [[total]]
        assert as_guest(host, "/v1/query", {"sql": "FROM mine", "at": at})["rows"] == [[0]]
