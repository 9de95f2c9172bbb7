"""Every output format is exact, and a result that is cut short is an error."""

import base64
import csv
import http.client
import io
import json
import os
import pty
import signal
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.host_client import HostConnection
from harness.program import wait_until
from support.hosts import publish, started

NANOS = 1_799_141_400_123_456_789
HOSTILE = '\x1b]0;title\x07\x9b2J, "quoted"\nline'
VALUES = pa.table(
    {
        "zoned": pa.array([NANOS, None], pa.timestamp("ns", "UTC")),
        "naive": pa.array([-1, NANOS], pa.timestamp("ns")),
        "real": [float("inf"), 0.1 + 0.2],
        "money": [Decimal("1234567890123456789012345678.0123456789"), None],
        "big": pa.array([2**64 - 1, 0], pa.uint64()),
        "text": [HOSTILE, ""],
        "bytes": [b"\x00\xff\\a", None],
        "nested": [{"x": [1, None], "y": "é"}, None],
    }
)
LONG = "SELECT range AS n, 'row ' || range AS text FROM range(20_000_000)"
FAILS_LATE = (
    "SELECT CASE WHEN range < 3e6 THEN range ELSE error('late') END AS n FROM range(4000000)"
)
READERS = {
    "arrow": lambda data: pa.ipc.open_stream(data).read_all(),
    "parquet": lambda data: pq.read_table(io.BytesIO(data)),
    "csv": lambda data: pd.read_csv(io.BytesIO(data), low_memory=False),
    "json": json.loads,
}


@pytest.fixture(scope="module")
def token(shared_cluster):
    return publish(shared_cluster, VALUES, table="v")


@pytest.fixture
def host(shared_cluster, token):
    return shared_cluster.host


def output(host, sql, format, *flags):
    return host.run("query", sql, f"--format={format}", *flags, text=False)


@pytest.mark.parametrize("format", ["arrow", "parquet"])
def test_binary_formats_keep_types_values_and_versions(host, token, format):
    table = READERS[format](output(host, "FROM v", format).stdout)
    assert json.loads(table.schema.metadata[b"lacuna.versions"]) == {"v": token}
    for name in VALUES.column_names:
        assert table[name].cast(VALUES[name].type).equals(VALUES[name]), name
    assert table.schema.field("zoned").type == pa.timestamp("ns", "UTC")


@pytest.mark.parametrize(
    ("values", "wanted"),
    [
        ("[[1, 2], NULL]::INT[2][]", [[1, 2], None]),
        ("[NULL, {p: [1, 2]}]::STRUCT(p INT[2])[]", [None, {"p": [1, 2]}]),
        ("[[[1, 2], NULL], NULL]::INT[2][][]", [[[1, 2], None], None]),
        ("[[[1, 2], NULL], NULL]::INT[2][2][]", [[[1, 2], None], None]),
        ("[MAP {1: NULL, 2: [1, 2]}]::MAP(INT, INT[2])[]", [[(1, None), (2, [1, 2])]]),
        ("[if(i < 9999, [1, 2], NULL) FOR i IN range(10000)]::INT[2][]", [[1, 2]] * 9999 + [None]),
    ],
)
def test_parquet_with_a_null_array_can_be_read(host, token, values, wanted):
    sql = f"SELECT unnest({values}) AS a, [1, NULL]::INT[2] AS whole, (FROM v SELECT count(*))"
    table = READERS["parquet"](output(host, sql, "parquet").stdout)
    assert table["a"].to_pylist() == wanted
    assert table["whole"].type.list_size == 2
    assert json.loads(table.schema.metadata[b"lacuna.versions"]) == {"v": token}


def test_json_is_exact(host, token):
    reply = json.loads(output(host, "FROM v", "json").stdout, parse_float=Decimal)
    assert (reply["versions"], reply["columns"]) == ({"v": token}, VALUES.column_names)
    assert reply["rows"] == [
        [
            "2027-01-05T09:30:00.123456789Z",
            "1969-12-31T23:59:59.999999999",
            "Infinity",
            VALUES["money"][0].as_py(),
            2**64 - 1,
            HOSTILE,
            base64.b64encode(b"\x00\xff\\a").decode(),
            {"x": [1, None], "y": "é"},
        ],
        [None, "2027-01-05T09:30:00.123456789", Decimal(repr(0.1 + 0.2)), None, 0, "", None, None],
    ]
    assert host.rows("SELECT 'NaN'::DOUBLE") == [["NaN"]]


def test_csv_tells_null_from_empty_text(host):
    assert output(host, "SELECT NULL::VARCHAR AS a, '' AS b", "csv").stdout == b'a,b\n,""\n'


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT NULL::TEXT",
        "SELECT NULL::BLOB",
        "SELECT NULL::ENUM('', 'a')",
        "SELECT unnest(['', NULL])",
        "SELECT CASE WHEN range < 2999999 THEN '' END FROM range(3000000)",
    ],
)
def test_csv_of_one_column_never_writes_null_like_empty_text(host, sql):
    done = host.run("query", sql, "--format=csv", check=False)
    assert done.returncode == 1 and "second column" in done.stderr


def test_the_fields_of_a_row_get_names(host):
    assert host.rows("SELECT [(1, (2, 3))]") == [[[{"v1": 1, "v2": {"v1": 2, "v2": 3}}]]]


def test_csv_is_exact_and_puts_its_versions_on_standard_error(host, token):
    done = output(host, "FROM v", "csv", "--time-zone=Asia/Kolkata")
    assert done.stderr.decode() == token + "\n"
    header, first, _ = csv.reader(io.StringIO(done.stdout.decode(), newline=""))
    assert header == VALUES.column_names
    assert first == [
        "2027-01-05T15:00:00.123456789+05:30",
        "1969-12-31T23:59:59.999999999",
        "Infinity",
        str(VALUES["money"][0].as_py()),
        str(2**64 - 1),
        HOSTILE,
        r"\x00\xFF\x5Ca",
        '{"x":[1,null],"y":"é"}',
    ]


@pytest.mark.parametrize("format", [*READERS, "table"])
def test_every_type_of_the_engine_can_be_written(host, format):
    sql = """SELECT true, 1::TINYINT, 1::HUGEINT, 1.5::FLOAT, DATE '2027-01-05', TIME '09:30:00',
        INTERVAL 90 MINUTE, uuid(), 'b'::ENUM('a', 'b'), MAP {1: 'a'}, [1, 2]::INT[2], NULL,
        union_value(n := 2), TIMESTAMP_S '2027-01-05', now(), '101'::BIT, [INTERVAL 1 DAY]"""
    for where in ("true", "false"):
        data = output(host, f"{sql} WHERE {where}", format).stdout
        result = READERS.get(format, bytes.decode)(data)
        if format == "table":
            assert ("01:30:00" in result) == (where == "true")
        else:
            assert len(result["rows"] if format == "json" else result) == (where == "true")


def on_terminal(host, *arguments):
    ours, theirs = pty.openpty()
    with started(host, *arguments, stdout=theirs) as process:
        os.close(theirs)
        code = process.wait()
    try:
        return code, os.read(ours, 1 << 16).decode()
    except OSError:  # Nothing was written.
        return code, ""
    finally:
        os.close(ours)


@pytest.mark.parametrize("format", ["table", "csv", "json"])
def test_escapes_in_data_stay_text_on_a_terminal(host, format):
    code, shown = on_terminal(host, "query", 'SELECT text AS "\x1b[31m" FROM v', "--format", format)
    assert code == 0
    assert "title" in shown
    assert not set(shown) & set("\x1b\x07\x9b")


def test_a_terminal_gets_a_screenful_and_no_binary(host, token):
    _, shown = on_terminal(host, "query", "SELECT range FROM range(500), v")
    assert "1,000 rows" in shown
    assert "Showing the first 40" in shown
    assert token in shown
    assert on_terminal(host, "query", "FROM v", "--format=arrow") == (1, "")
    assert len(host.run("query", "FROM range(500)").stdout.splitlines()) > 500


@pytest.mark.parametrize("format", READERS)
def test_an_error_after_the_first_rows_spoils_the_output(host, format):
    done = host.run("query", FAILS_LATE, f"--format={format}", text=False, check=False)
    assert done.returncode == 1
    assert b"late" in done.stderr
    if format == "json" and done.stdout.startswith(b'{"error"'):
        pytest.fail("the query failed before its first row, so this test shows nothing")
    with pytest.raises((ValueError, OSError)):
        READERS[format](done.stdout)


@pytest.mark.parametrize("format", READERS)
@pytest.mark.parametrize("cut", ["host crashes", "host stops", "interrupt"])
def test_a_result_cut_short_is_an_error_for_its_reader_too(cluster, format, cut):
    with started(cluster.host, "query", LONG, f"--format={format}") as query:
        data = query.stdout.read(2_000_000)
        if cut == "interrupt":
            query.send_signal(signal.SIGINT)
        else:
            cluster.host.stop(signal.SIGKILL if cut == "host crashes" else signal.SIGTERM)
        data += query.stdout.read()
        assert query.wait() == (-signal.SIGINT if cut == "interrupt" else 1)
    with pytest.raises((ValueError, OSError)):
        READERS[format](data)


def test_plain_http_is_left_unfinished_by_a_late_error(host):
    connection = HostConnection(host.socket)
    connection.request("POST", "/v1/query", json.dumps({"sql": FAILS_LATE, "format": "csv"}))
    response = connection.getresponse()
    assert response.status == 200
    with pytest.raises(http.client.IncompleteRead):
        response.read()


@pytest.mark.release_only
def test_a_large_result_streams_in_bounded_memory(make_cluster):
    host = make_cluster(threads=2).host
    host.arrow("FROM range(10_000_000)")
    before = host.peak_memory_bytes()
    with started(host, "query", "FROM range(200_000_000)", "--format=arrow") as query:
        assert sum(len(batch) for batch in pa.ipc.open_stream(query.stdout)) == 200_000_000
    assert host.peak_memory_bytes() - before < 400_000_000  # The result is 1.6 GB.


def test_a_reader_that_leaves_cancels_the_query(cluster):
    with started(cluster.host, "query", "FROM range(100_000_000_000)", "--format=csv") as query:
        query.stdout.read(100)
        query.stdout.close()
        assert query.wait() == -signal.SIGPIPE
    wait_until(lambda: cluster.host.status()["queries"]["cancelled"] == 1, "the cancel")
