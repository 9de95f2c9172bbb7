"""Who gets in over TCP, and what of the port's owner they see."""

import shutil

import psycopg
import pytest

import lacuna
from harness.postgres import postgres_for
from harness.program import run, wait_until
from support.postgres_clients import certificate


def over_tcp(host, folder, *flags):
    certificate(folder, "server")
    (folder / "users").write_text("ana:one\nbo:two\n")
    (folder / "users").chmod(0o600)
    keys = [f"--tls-cert={folder}/server.pem", f"--tls-key={folder}/server.key"]
    return postgres_for(host, "--tcp=127.0.0.1:0", f"--passwords={folder}/users", *keys, *flags)


def log_in(server, user="ana", password="one", **options):
    return psycopg.connect(
        host="127.0.0.1", port=server.port, user=user, password=password, autocommit=True, **options
    )


def test_a_guest_gets_the_teams_definitions_and_not_the_owners(cluster, tmp_path):
    (tmp_path / "team.sql").write_text("CREATE VIEW common AS SELECT 1;")
    (tmp_path / "own.sql").write_text("CREATE VIEW weights AS SELECT 7; CREATE MACRO edge() AS 8;")
    cluster.host.restart(definitions=str(tmp_path / "team.sql"))
    host = lacuna.connect(cluster.host.config)
    host.define(tmp_path / "own.sql")
    with over_tcp(cluster.host, tmp_path) as server, log_in(server) as guest:
        with psycopg.connect(server.address) as owner:
            assert owner.execute("SELECT * FROM weights").fetchall() == [(7,)]
        assert guest.execute("SELECT * FROM common").fetchall() == [(1,)]
        listed = guest.execute("SELECT table_name FROM information_schema.tables").fetchall()
        assert listed == [("common",)]
        repeat = f"SET lacuna.at_definitions = '{host.sql('FROM weights').definitions}';"
        for sql in ("SELECT * FROM weights", "SELECT edge()", repeat + "SELECT * FROM weights"):
            with pytest.raises(psycopg.Error):
                guest.execute(sql)


def test_an_edit_of_the_users_counts_from_the_next_login(shared_cluster, tmp_path):
    with over_tcp(shared_cluster.host, tmp_path) as server:
        log_in(server, "bo", "two").close()
        for users in ("no colon", "ana:new\n"):
            (tmp_path / "users").write_text(users)
            for gone in (("bo", "two"), ("ana", "one")):
                with pytest.raises(psycopg.OperationalError):
                    log_in(server, *gone)
        log_in(server, "ana", "new").close()


@pytest.mark.parametrize("users", ["ana:one\n", "ana:one\nbo:new\n"])
def test_a_session_ends_with_its_password(shared_cluster, tmp_path, users):
    with over_tcp(shared_cluster.host, tmp_path) as server, log_in(server) as other:
        plain, with_cursor = (log_in(server, "bo", "two") for _ in range(2))
        with_cursor.execute("BEGIN; DECLARE open CURSOR FOR SELECT 1")
        (tmp_path / "users").write_text(users)
        for session, sql in ((plain, "SELECT 1"), (with_cursor, "FETCH 1 FROM open")):
            with pytest.raises(psycopg.OperationalError, match="removed or changed"):
                session.execute(sql)
            session.close()
        assert other.execute("SELECT 1").fetchall() == [(1,)]


def test_a_revoked_certificate_reads_nothing_more(cluster, tmp_path):
    authority, desk = cluster.directory / "authority", tmp_path / "desk"
    run("cert", "issue", "desk", "--role=host", f"--authority={authority}", cwd=tmp_path)
    own = {"password": "", "sslcert": f"{desk}/cert.pem", "sslkey": f"{desk}/key.pem"}
    trust = f"--client-ca={cluster.host.config.with_name('ca.pem')}"
    with over_tcp(cluster.host, tmp_path, trust) as server, log_in(server, **own) as session:

        def is_refused():
            try:
                return not session.execute("SELECT 1").fetchall()
            except psycopg.Error as error:
                return "revoked" in str(error)

        assert not is_refused()
        run("cert", "revoke", "desk", f"--authority={authority}")
        shutil.copy(authority / "revoked.pem", cluster.origin.config.parent)
        wait_until(is_refused, "the revocation")
        with pytest.raises(psycopg.OperationalError, match="revoked"):
            log_in(server, **own)
