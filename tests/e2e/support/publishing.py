"""What the tests of the publisher's commands share."""

import json
import subprocess

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from harness.program import command_line


def write(path, columns=None, **named):
    """write(path, x=[1, 2]) makes a Parquet file, and any folders above it."""
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns or named), path)
    return path


def listing(cluster, *arguments):
    return json.loads(cluster.run(*arguments, "--json").stdout)


def upgrade_all(cluster):
    """Lets this release publish to each table that an earlier one made."""
    for table in heads(cluster):
        cluster.run("upgrade", table)


def names(cluster, table, *flags):
    return cluster.run("files", table, "--names", *flags).stdout.splitlines()


def columns(cluster, table, *flags):
    found = listing(cluster, "schema", table, *flags)["columns"]
    return [(column["name"], column["type"]) for column in found]


def values(cluster, table, column="x", **options):
    rows = cluster.host.rows(f"SELECT {column} FROM {table} ORDER BY 1", **options)
    return [value for (value,) in rows]


def heads(cluster):
    return {table["table"]: table["token"] for table in listing(cluster, "tables")}


def refusal(cluster, *arguments, code=1):
    """Runs a command that must fail and change no table. Returns its message."""
    before = heads(cluster)
    done = cluster.run(*arguments, check=False)
    assert (done.returncode, done.stdout) == (code, ""), done.stderr
    assert heads(cluster) == before
    return done.stderr


def start(cluster, *arguments):
    line = command_line(*arguments, config=cluster.publisher_config)
    return subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def plain_duckdb():
    connection = duckdb.connect()
    connection.execute("SET TimeZone = 'UTC'")
    return connection


def as_text(source):
    """A query whose rows compare exactly, NaN and nested values included."""
    return f"SELECT COLUMNS(*)::VARCHAR FROM {source}"


def assert_same_rows(cluster, table, path, **options):
    expected = plain_duckdb().execute(as_text("read_parquet(?)"), [str(path)]).fetch_arrow_table()
    found = cluster.host.arrow(as_text(table), **options)
    assert found.column_names == expected.column_names
    assert found.to_pylist() == expected.to_pylist()


def lose_token(cluster, *arguments):
    """The command commits, and then can't print."""
    with open("/dev/full", "w") as full:
        line = command_line(*arguments, config=cluster.publisher_config)
        assert subprocess.run(line, stdout=full, stderr=subprocess.DEVNULL).returncode != 0
