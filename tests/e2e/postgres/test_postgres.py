"""`lacuna postgres`, with PostgreSQL's own clients."""

import datetime as dt
import random
import shutil
import socket
import struct
import subprocess
import threading
import uuid
from decimal import Decimal
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest

from harness.postgres import postgres_for
from harness.program import ROOT, wait_until
from support.postgres_clients import JDBC_DRIVER, certificate
from support.sql import publish_rows

START = 1_799_159_400_123_456_789
ENDLESS = "SELECT count(*) FROM range(1000000000000000)"


@pytest.fixture(scope="module")
def token(shared_cluster, tmp_path_factory):
    ids = range(1000)
    columns = {
        "id": ids,
        "sym": [f"S{n // 100}" for n in ids],
        "price": pa.array([Decimal(n) / 4 for n in ids], pa.decimal128(10, 2)),
        "ts": pa.array([START + n for n in ids], pa.timestamp("ns", "UTC")),
        "tags": [[n] for n in ids],
    }
    folder = tmp_path_factory.mktemp("ticks")
    return publish_rows(shared_cluster, folder, "ticks", pa.table(columns), row_group_size=100)


@pytest.fixture(scope="module")
def server(shared_cluster, token):
    with postgres_for(shared_cluster.host) as server:
        yield server


@pytest.fixture
def db(server):
    with psycopg.connect(server.address, autocommit=True) as connection:
        yield connection


def psql(server, *commands):
    argv = [ROOT / ".conda/bin/psql", "-XAt", "-v", "ON_ERROR_STOP=1", server.address]
    done = subprocess.run(
        [*argv, *(f"--command={c}" for c in commands)], capture_output=True, text=True
    )
    assert done.returncode == 0, done.stderr
    return done


def test_psql_gets_rows_with_every_digit_and_their_version(server, token):
    done = psql(server, "SET TIME ZONE 'Asia/Tokyo'; FROM ticks WHERE id = 1; SHOW lacuna.versions")
    assert done.stdout == f"SET\n1|S0|0.25|2027-01-05 23:30:00.123456790+09:00|{{1}}\n{token}\n"
    assert done.stderr == f"NOTICE:  versions: {token}\n"


def test_psql_lists_tables_and_columns(server):
    assert "public|ticks|table|lacuna" in psql(server, r"\dt").stdout
    assert psql(server, r"\d ticks").stdout.split() == [
        *("id|bigint|||", "sym|text|||", "price|numeric(10,2)|||", "ts|text|||", "tags|bigint[]|||")
    ]
    assert "public|ticks|table|lacuna" in psql(server, r"\dt+").stdout
    assert psql(server, r"\dn", r"\l").stdout.startswith("public|lacuna\nlacuna|lacuna|UTF8")


def test_names_of_the_catalog_elsewhere_in_a_query_mean_nothing(db):
    sql = "SELECT 'FROM pg_class', pg_index /* pg_catalog.x */ FROM (SELECT 1 AS pg_index) ORDER BY 1, pg_index"
    assert db.execute(sql).fetchall() == [("FROM pg_class", 1)]


def test_information_schema_lists_tables_and_columns(db, shared_cluster):
    sql = "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = 'ticks' AND table_schema = 'public' ORDER BY ordinal_position"
    right = [("id", "bigint"), ("sym", "text"), ("price", "numeric"), ("ts", "text"), ("tags", "ARRAY")]  # fmt: skip
    assert db.execute(sql).fetchall() == right
    listed = shared_cluster.host.rows("SELECT table_name FROM information_schema.tables ORDER BY 1")
    assert listed == shared_cluster.host.rows("SHOW TABLES")
    assert db.execute("SELECT count(*) FROM public.ticks").fetchone() == (1000,)


VALUES = [
    True, None, -(2**15), 2**31 - 1, -(2**63), 2**64, 0.1 + 0.2, float("-inf"), "it's \\ $1; é", "", b"\0\xff\\x",
    Decimal("0"), Decimal("-0.00000012"), Decimal("12345678901234567890.123456789"), Decimal("1E+5"),
    dt.date(1969, 12, 31), dt.time(23, 59, 59, 999_999), dt.datetime(1969, 12, 31, 23, 59, 59, 1),
    dt.datetime(2027, 1, 5, 9, 30, 0, 5, dt.UTC), dt.timedelta(days=-3, microseconds=7), dt.timedelta(0),
]  # fmt: skip


@pytest.mark.parametrize("binary", [False, True])
@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_values_come_back_as_they_were_sent(db, placeholder, binary):
    for value in VALUES:
        assert db.execute(f"SELECT {placeholder}", [value], binary=binary).fetchone() == (value,)
    for items in [["a,b", 'q"\\', None, "NULL", " x"], [1, None], [Decimal("1.5"), Decimal("10")]]:
        cast = "::text[]" if isinstance(items[0], str) else ""
        rows = db.execute(f"SELECT unnest({placeholder}{cast})", [items], binary=binary).fetchall()
        assert [row[0] for row in rows] == items
    key = uuid.uuid4()
    assert db.execute(f"SELECT {placeholder}", [key], binary=binary).fetchone() == (str(key),)
    sql = "SELECT 255::UTINYINT, 4294967295::UINTEGER, 18446744073709551615::UBIGINT, 1.5::FLOAT, {'a': [1]}, TIMESTAMP_S '2020-01-01 00:00:01'"
    right = (255, 2**32 - 1, 2**64 - 1, 1.5, {"a": [1]}, dt.datetime(2020, 1, 1, 0, 0, 1))
    assert db.execute(sql, binary=binary).fetchone() == right


def test_parameters_prune_and_stay_text(make_cluster, tmp_path):
    cluster = make_cluster()
    rows = pa.table({"sym": [f"S{n // 100}" for n in range(1000)]})
    publish_rows(cluster, tmp_path, "t", rows, row_group_size=100)
    with postgres_for(cluster.host) as server, psycopg.connect(server.address) as db:
        symbols = ["S3", "S7", "x') OR true --"]
        assert len(db.execute("FROM t WHERE sym = ANY(%s)", [symbols]).fetchall()) == 200
        assert db.execute("FROM t WHERE sym = %s", ["' OR true --"]).fetchall() == []
        assert len(db.execute("FROM t WHERE sym LIKE %s", ["S3%"]).fetchall()) == 100
    assert cluster.host.status()["held_chunks"] == 2


def test_what_is_rewritten_still_prunes(make_cluster, tmp_path):
    cluster = make_cluster()
    days = [dt.datetime(2027, 1, 1, tzinfo=dt.UTC) + dt.timedelta(days=n) for n in range(1000)]
    rows = pa.table({"px": pa.array(map(Decimal, range(1000)), pa.decimal128(9, 2)), "ts": days})
    publish_rows(cluster, tmp_path, "t", rows, row_group_size=100)
    with postgres_for(cluster.host) as server, psycopg.connect(server.address) as db:
        db.execute("SET TIME ZONE 'America/New_York'")
        for sql in (
            "SELECT px FROM t WHERE px * 2 > '1997.999'",
            "SELECT px FROM t WHERE px = ANY('{999, 5.5e6}')",
            "SELECT px FROM t ORDER BY px DESC LIMIT 1",
            "SELECT px FROM t WHERE ts::date = '2029-09-25 +09' AND extract(year FROM ts) = 2029",
            "SELECT px FROM t WHERE extract(epoch FROM ts) > 1885075199",
            "SELECT px FROM t WHERE TIMESTAMPTZ '2029-09-26 12:00Z' - ts < INTERVAL '1 day'",
        ):
            assert db.execute(sql).fetchall() == [(999,)], sql
            assert cluster.host.status()["held_chunks"] <= 2, sql


@pytest.mark.parametrize("binary", [False, True])
def test_nanoseconds_are_cut_only_on_request(db, binary):
    sql = "SELECT ts, '1969-12-31 23:59:59.999999999'::TIMESTAMP_NS FROM ticks WHERE id = 0"
    right = ("2027-01-05 14:30:00.123456789+00", "1969-12-31 23:59:59.999999999")
    assert db.execute(sql, binary=binary).fetchone() == right
    assert db.execute("SELECT id FROM ticks WHERE ts = %s", right[:1]).fetchall() == [(0,)]
    db.execute("SET lacuna.nanoseconds = 'truncate'")
    cut = dt.datetime(2027, 1, 5, 14, 30, 0, 123_456, dt.UTC), dt.datetime(1969, 12, 31, 23, 59, 59, 999_999)  # fmt: skip
    assert db.execute(sql, binary=binary).fetchone() == cut


def test_a_read_only_transaction_is_a_snapshot_and_another_is_not(server, shared_cluster, tmp_path):
    def append(table):
        return publish_rows(shared_cluster, tmp_path, table, pa.table({"n": [random.random()]}))

    first = append("early")
    append("other")
    counts = "SELECT (SELECT count(*) FROM early), (SELECT count(*) FROM other)"
    with psycopg.connect(server.address) as frozen, psycopg.connect(server.address) as live:
        frozen.read_only = True
        for db in (frozen, live):
            assert db.execute("SELECT count(*) FROM early").fetchone() == (1,)
        for table in ("early", "other", "late"):
            append(table)
        assert frozen.execute(counts).fetchone() == (1, 1)
        assert live.execute(counts).fetchone() == (2, 2)
        with pytest.raises(psycopg.errors.SerializationFailure):
            frozen.execute("FROM late")
        with pytest.raises(psycopg.errors.InFailedSqlTransaction):
            frozen.execute(counts)
        frozen.rollback()
        assert frozen.execute(counts).fetchone() == (2, 2)
        live.execute(f"SET LOCAL lacuna.at = '{first}'")
        assert live.execute(counts).fetchone() == (1, 2)
        live.commit()
        assert live.execute(counts).fetchone() == (2, 2)


@pytest.mark.parametrize(
    "begin",
    [
        "SET default_transaction_read_only = true; BEGIN",
        "BEGIN; SET transaction_isolation = 'REPEATABLE READ'",
        "BEGIN; SET LOCAL transaction_read_only TO 1",
        "START TRANSACTION; SET TRANSACTION READ ONLY",
    ],
)
def test_each_way_to_ask_for_a_snapshot_gives_one(db, shared_cluster, tmp_path, begin):
    table = f"t{uuid.uuid4().hex}"
    first, _ = (publish_rows(shared_cluster, tmp_path, table, pa.table({"n": [n]})) for n in (1, 2))
    newest = f"SELECT max(n) FROM {table}"
    db.execute(begin)
    assert db.execute(newest).fetchone() == (2,)
    publish_rows(shared_cluster, tmp_path, table, pa.table({"n": [3]}))
    assert db.execute(newest).fetchone() == (2,)
    db.execute(f"SAVEPOINT s; SET lacuna.at = '{first}'")
    assert db.execute(newest).fetchone() == (1,)
    db.execute("ROLLBACK TO s")
    assert db.execute(newest).fetchone() == (2,)


def test_a_snapshot_does_not_need_the_tables_that_it_never_reads(make_cluster, tmp_path):
    cluster = make_cluster()
    for table in ("t", "other"):
        publish_rows(cluster, tmp_path, table, pa.table({"n": [1]}))
    with postgres_for(cluster.host) as server, psycopg.connect(server.address) as db:
        db.read_only = True
        db.execute("SET lacuna.at = 'other@7'")
        assert db.execute("FROM t").fetchall() == [(1,)]
        publish_rows(cluster, tmp_path, "t", pa.table({"n": [2]}))
        assert db.execute("FROM t").fetchall() == [(1,)]
        with pytest.raises(psycopg.Error, match="other"):
            db.execute("FROM other")


def test_errors_and_refusals_have_their_own_states(make_cluster, tmp_path):
    cluster = make_cluster()
    publish_rows(cluster, tmp_path, "t", pa.table({"n": range(1000)}))
    with (
        postgres_for(cluster.host) as server,
        psycopg.connect(server.address, autocommit=True) as db,
    ):

        def failure(sql):
            with pytest.raises(psycopg.Error) as caught:
                db.execute(sql)
            return caught.value.sqlstate, caught.value.diag.message_detail

        assert failure("SELEC 1") == ("42601", "bad_sql")
        assert failure("FROM nothing") == ("42P01", "no_such_table")
        assert failure("CREATE TABLE x (n INT)") == ("25006", "not_read_only")
        assert failure("SET client_encoding = 'LATIN1'")[0] == "0A000"
        assert (
            failure("SELECT if(range = 3000000, error('late'), range) FROM range(4000000)")[0]
            == "42000"
        )
        assert failure("SET lacuna.fetch_limit = 0; SELECT sum(n) FROM t") == (
            "LA003",
            "fetch_limit",
        )
        cluster.origin.kill()
        assert failure("SELECT sum(n) FROM t") == ("LA004", "latest_unconfirmed")
        cluster.host.kill()
        assert failure("SELECT 1") == ("08001", "no_host")
        cluster.host.start()
        assert db.execute("SELECT 1").fetchone() == (1,)


def running(cluster):
    return cluster.host.status()["queries"]["running"]


def test_cancelling_a_timeout_and_leaving_each_end_the_query(db, server, shared_cluster):
    def cancel():
        wait_until(lambda: running(shared_cluster) == 1, "the query")
        db.cancel_safe()

    thread = threading.Thread(target=cancel)
    thread.start()
    with pytest.raises(psycopg.errors.QueryCanceled, match="user request"):
        db.execute(ENDLESS)
    thread.join()
    with pytest.raises(psycopg.errors.QueryCanceled, match="timeout"):
        db.execute(f"SET statement_timeout = 200; {ENDLESS}")
    wait_until(lambda: running(shared_cluster) == 0, "the queries to end")
    leaver = psycopg.connect(server.address)
    leaver.pgconn.send_query(ENDLESS.encode())
    wait_until(lambda: running(shared_cluster) == 1, "the query")
    leaver.close()
    wait_until(lambda: running(shared_cluster) == 0, "the query to end")


def test_rows_stream_and_a_cursor_takes_an_endless_answer_in_pieces(db, shared_cluster):
    with db.transaction(), db.cursor("endless") as cursor:
        cursor.execute("FROM range(%s)", [10**15])
        assert cursor.fetchmany(2) == [(0,), (1,)]
        assert db.execute("SELECT 7").fetchone() == (7,)
        assert cursor.fetchmany(200_000)[-1] == (200_001,)
    wait_until(lambda: running(shared_cluster) == 0, "the query to end")
    assert sum(n for (n,) in db.cursor().stream("FROM range(100000)", size=999)) == 4_999_950_000


@pytest.mark.parametrize("held", [False, True])
def test_a_cursor_that_lost_rows_gives_no_more(db, shared_cluster, held):
    db.execute("SELECT 1" if held else "BEGIN")
    db.execute(f"DECLARE c CURSOR {'WITH HOLD' * held} FOR FROM range(1000000000000000)")
    db.execute("SELECT 1" if held else "SAVEPOINT s")
    with pytest.raises(psycopg.errors.QueryCanceled):
        db.execute("SET statement_timeout = 100; FETCH ALL FROM c")
    db.execute("SELECT 1" if held else "ROLLBACK TO s")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        db.execute("FETCH 1 FROM c")


def test_prepared_statements_and_pipelines(db):
    for number in range(8):
        assert db.execute(
            "SELECT id FROM ticks WHERE id = %s", [number], prepare=True
        ).fetchone() == (number,)
    db.pgconn.prepare(b"mine", b"SELECT id, id, sym FROM ticks WHERE id > $1")
    described = db.pgconn.describe_prepared(b"mine")
    assert [(described.fname(i), described.ftype(i)) for i in range(3)] == [(b"id", 20), (b"id", 20), (b"sym", 25)]  # fmt: skip
    assert db.pgconn.exec_prepared(b"mine", [b"997"]).ntuples == 2
    with pytest.raises(psycopg.errors.UndefinedTable), db.pipeline():
        db.execute("FROM nothing")
        db.execute("SELECT 1")
    assert db.execute("DISCARD ALL; SELECT 1").statusmessage == "DISCARD ALL"


def test_garbage_ends_only_its_own_connection(server, db):
    assert (server.folder / ".s.PGSQL.5432").stat().st_mode & 0o077 == 0
    draw, hello = random.Random(1), struct.pack("!ii", 16, 3 << 16) + b"user\0u\0\0"
    parse, bind = (
        b"\0SELECT $1\0\0\1\0\0\6\xa4",
        b"\0\0\0\1\0\1\0\1\0\0\0\x0a\0\1\0\0\0\0\0\0\0\7\0\0",
    )
    messages = [(b"P", parse), (b"D", b"S\0"), (b"B", bind), (b"D", b"P\0"), (b"E", bytes(5)), (b"C", b"P\0")]  # fmt: skip
    messages += [(b"S", b""), (b"Q", b"DECLARE c CURSOR FOR SELECT 1; FETCH 2 FROM c; CLOSE c\0")]
    for _ in range(200):
        chosen = draw.choice([messages, draw.choices(messages, k=9)])
        sent = bytearray(hello + b"".join(k + struct.pack("!i", len(b) + 4) + b for k, b in chosen))
        for _ in range(draw.randrange(3)):
            sent[draw.randrange(len(sent))] = draw.randrange(256)
        with socket.socket(socket.AF_UNIX) as client:
            client.connect(str(server.folder / ".s.PGSQL.5432"))
            client.sendall(sent)
            client.shutdown(socket.SHUT_WR)
            assert client.makefile("rb").read(1) in b"REv"
    assert db.execute("SELECT 1").fetchone() == (1,)


@pytest.fixture(scope="module")
def keys(tmp_path_factory):
    folder = tmp_path_factory.mktemp("keys")
    for name in ("server", "ca", "stranger"):
        certificate(folder, name)
    certificate(folder, "friend", "-CA", "ca.pem", "-CAkey", "ca.key")
    (folder / "users").write_bytes(b"\xef\xbb\xbf# Analysts\r\nana:s3:cret\r\n")
    (folder / "users").chmod(0o600)
    return folder


@pytest.fixture(scope="module")
def port(shared_cluster, token, keys):
    flags = ["--tcp=127.0.0.1:0", f"--tls-cert={keys}/server.pem", f"--tls-key={keys}/server.key"]
    flags += [f"--passwords={keys}/users", f"--client-ca={keys}/ca.pem"]
    with postgres_for(shared_cluster.host, *flags) as server:
        yield server.port


def test_tcp_needs_tls_and_a_password_or_a_certificate(port, keys, shared_cluster, tmp_path):
    def admitted(**options):
        options = {"sslmode": "verify-full", "sslrootcert": str(keys / "server.pem"), **options}
        try:
            with psycopg.connect(host="127.0.0.1", port=port, **options) as db:
                return db.execute("SELECT count(*) FROM ticks").fetchone() == (1000,)
        except psycopg.OperationalError:
            return False

    assert admitted(user="ana", password="s3:cret")
    assert admitted(user="bo", sslcert=f"{keys}/friend.pem", sslkey=f"{keys}/friend.key")
    assert not admitted(user="ana", password="s3")
    assert not admitted(user="bo", password="s3:cret")
    assert not admitted(user="ana", password="s3:cret", sslmode="disable")
    assert not admitted(user="bo", sslcert=f"{keys}/stranger.pem", sslkey=f"{keys}/stranger.key")
    done = shared_cluster.host.run(
        "postgres", "--socket-dir", tmp_path, "--tcp=127.0.0.1:0", check=False
    )
    assert done.returncode == 1 and "--tls-cert" in done.stderr


@pytest.mark.skipif(not JDBC_DRIVER.exists() or not shutil.which("java"), reason="needs a JDK and libpostgresql-jdbc-java")  # fmt: skip
def test_jdbc(port, token):
    url = f"jdbc:postgresql://127.0.0.1:{port}/lacuna?user=ana&password=s3:cret&sslmode=require"
    argv = ["java", "-cp", JDBC_DRIVER, Path(__file__).with_name("PostgresCheck.java"), url]
    done = subprocess.run(argv, capture_output=True, text=True)
    assert done.stdout.splitlines() == [
        "table ticks",
        *(f"column {c}" for c in ("id int8", "sym text", "price numeric", "ts text", "tags _int8")),
        "key false",
        *(f"row {n} {Decimal(n) / 4:.2f} {123_456_789 + n} 123456000" for n in range(8)),
        f"notice versions: {token}",
        "types true 1 days",
        "dated 1 1 5",
        f"sum {sum(range(10500))}",
        "state 57014",
    ], done.stderr
