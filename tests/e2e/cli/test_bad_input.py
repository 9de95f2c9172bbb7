"""Settings that no node could start with, and inputs that could take memory without bound."""

import os
import resource
import struct
import subprocess

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from psycopg.adapt import Dumper
from psycopg.pq import Format

from harness.postgres import postgres_for
from harness.program import command_line, run
from support.publishing import write

HUGE_BYTES = 6 * 10**9


def plan(folder, lines):
    (folder / "machines").write_text(lines + "\n")
    return run("cluster", "plan", "machines", "--out=fleet", cwd=folder, check=False)


@pytest.mark.parametrize(
    ("lines", "message"),
    [
        ("* host disk_budget=50%\na\nb", "line 3: a would not start: --disk-budget: '50%' is not"),
        ("a memory_limit=16", "a host needs at least"),
        ("a query_timeout=30", "not a length of time"),
        ("a follow=maybe", "follow"),
        ("a threads=-1", "threads"),
        ("a metrics_listen=9100", "9100"),
        ("a peer_advertise=nat", "peer_advertise"),
        ("a origins=o:77000", "77000"),
        (f"a site={'x' * 200}", "site label"),
        ("a socket=/run/lacuna/", "can't be a socket"),
        ("a data=$HOME/lacuna", "'$HOME' does not exist"),
        ("a data=s3://bucket/mirror", "s3://"),
        ("a host 127.0.0.1 metrics_listen=0.0.0.0:7700", "already used on line 1"),
        (
            "a host 10.0.0.2 metrics_listen=0.0.0.0:9700\nb host 10.0.0.2:7801 metrics_listen=127.0.0.1:9700",
            "already used on line 2",
        ),
        ("* origin repair_rate=0", "o would not start"),
        ("* origin scrub_interval=weekly", "scrub-interval"),
        ("p origin 0.0.0.0\nc catalog 127.0.0.1", "others can't reach this origin"),
        ("p publisher jobs=0", "jobs"),
        ("p publisher sort_memory=1K", "sort-memory"),
        ("p publisher origins=nowhere", "nowhere"),
    ],
)
def test_plan_refuses_what_a_node_would(tmp_path, lines, message):
    done = plan(tmp_path, "o origin 127.0.0.1\n" + lines)
    assert done.returncode == 1 and "1 bad line, so nothing was written" in done.stderr
    assert message in done.stderr and not (tmp_path / "fleet").exists()


def test_plan_needs_nothing_of_the_machines(tmp_path):
    host = "a data=~/lacuna definitions=/mnt/team disk_budget=900T metrics_listen=127.0.0.1:9100"
    lines = f"o origin 192.0.2.1\n{host}\nb metrics_listen=127.0.0.1:9100\np publisher socket=s"
    assert plan(tmp_path, lines).returncode == 0


@pytest.mark.parametrize("path", ["$HOME/m", "${HOME}/m", "of-$USER/m", "%TEMP%/m", "~", "~bob/m"])
def test_a_path_for_a_shell_makes_no_folder(shared_cluster, tmp_path, path):
    (tmp_path / "config.toml").write_text(f"data = '{path}'")
    by_file = run("host", config=tmp_path / "config.toml", cwd=tmp_path, check=False)
    by_flag = shared_cluster.host.run("host", f"--data={path}", cwd=tmp_path, check=False)
    assert (by_file.returncode, by_flag.returncode) == (1, 2)
    assert "is not expanded" in by_file.stderr and "is not expanded" in by_flag.stderr
    assert os.listdir(tmp_path) == ["config.toml"]


def test_a_folder_that_has_such_a_name_still_works(cluster, tmp_path):
    (tmp_path / "$HOME").mkdir()
    cluster.host.restart(data=tmp_path / "$HOME/m")
    assert (tmp_path / "$HOME/m/mirror").is_dir()


def measured(config, *arguments, **options):
    """The exit code, standard error and resources of one command."""
    argv = command_line(*arguments, config=config)
    with subprocess.Popen(argv, stderr=subprocess.PIPE, text=True, **options) as process:
        errors = process.stderr.read()
        _, status, usage = os.wait4(process.pid, 0)
    return os.waitstatus_to_exitcode(status), errors, usage


def zeros(path, start=b""):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(start)
    os.truncate(path, HUGE_BYTES)
    return path


def assert_refused(config, message, *arguments, **options):
    code, errors, usage = measured(config, *arguments, **options)
    assert code == 1 and message in errors, errors
    # A child starts with its parent's peak.
    assert usage.ru_maxrss < 1_000_000 + resource.getrusage(resource.RUSAGE_SELF).ru_maxrss


def test_a_huge_file_in_the_wrong_place_is_not_read(shared_cluster, tmp_path):
    config = shared_cluster.publisher_config
    huge = zeros(tmp_path / "huge")
    assert_refused(config, "not a whole list", "commit", huge)
    assert_refused(config, "right file", "commit", zeros(tmp_path / "list", b"LCNSTG01"))
    assert_refused(config, "right file", "tables", "--ca", huge)
    zeros(tmp_path / "delta/_delta_log" / f"{0:020}.json")
    assert_refused(config, "a line has over", "sync", "d", tmp_path / "delta")
    iceberg = zeros(tmp_path / "iceberg/metadata/v1.metadata.json")
    assert_refused(config, "it has over", "sync", "i", iceberg)
    with huge.open() as endless:
        assert_refused(shared_cluster.host.config, "standard input", "query", "-", stdin=endless)


class LongNumbersDumper(Dumper):
    """A binary array of numerics, each of which is 8 bytes and 8,000 digits."""

    format = Format.BINARY
    oid = 1231

    def dump(self, count):
        item = struct.pack("!iHhHH", 8, 0, 1000, 0, 4000)
        return struct.pack("!5i", 1, 0, 1700, count, 1) + item * count


def test_the_gateway_refuses_long_sql_and_parameters_cheaply(shared_cluster):
    too_long = "SELECT 1 WHERE 1 IN (" + "1," * 16_000_000 + "1)"
    with postgres_for(shared_cluster.host) as server:
        with psycopg.connect(server.address, autocommit=True) as connection:
            for prepare in (False, True):
                with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="the SQL is"):
                    connection.execute(too_long, prepare=prepare)
            connection.adapters.register_dumper(int, LongNumbersDumper)
            with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="as text"):
                connection.execute("SELECT %b", [1_000_000])
            assert connection.execute(";" * 16_000_000 + "SELECT 7").fetchone() == (7,)
        with open(f"/proc/{server.process.pid}/status") as status:
            assert int(status.read().split("VmHWM:")[1].split()[0]) < 1_000_000


@pytest.mark.release_only
def test_long_texts_are_read_in_small_batches_and_not_sorted_past_the_memory(
    shared_cluster, tmp_path
):
    texts = pa.chunked_array([pa.array([str(i) * 2**20 for i in range(10)])] * 200)
    path = tmp_path / "texts.parquet"
    options = {"compression": "zstd", "use_dictionary": False, "write_batch_size": 8}
    pq.write_table(pa.table({"n": range(2000), "s": texts}), path, **options)
    config = shared_cluster.publisher_config
    assert_refused(config, "raise --sort-memory", "publish", "long", path, "--sort-by=s")
    code, _, usage = measured(config, "publish", "long", path)
    assert code == 0
    assert usage.ru_maxrss < 600_000 + resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    assert shared_cluster.host.rows("SELECT sum(n) FROM long") == [[1_999_000]]


@pytest.mark.release_only
def test_long_texts_among_many_short_ones_are_read_in_small_batches(shared_cluster, tmp_path):
    long = pa.array([str(i) * 2**20 for i in range(10)])
    texts = pa.chunked_array([pa.repeat("a", 1_000_000), *[long] * 190])
    path = tmp_path / "texts.parquet"
    options = {"compression": "zstd", "use_dictionary": False, "write_batch_size": 8}
    pq.write_table(pa.table({"n": range(len(texts)), "s": texts}), path, **options)
    code, errors, usage = measured(
        shared_cluster.publisher_config, "publish", "uneven", path, "--jobs=1"
    )
    assert code == 0, errors
    assert usage.ru_maxrss < 600_000 + resource.getrusage(resource.RUSAGE_SELF).ru_maxrss


@pytest.mark.release_only
def test_long_texts_that_rows_share_are_not_expanded(shared_cluster, tmp_path):
    # So many rows that the sort spills.
    count = 1_500_000
    words = pa.array(["a" * 2**19, "b" * 2**19, "c"])
    places = pa.array([i % 2 if i % 500 < 2 else 2 for i in range(count)], pa.int8())
    rows = pa.table({"n": range(count), "s": pa.DictionaryArray.from_arrays(places, words)})
    path = tmp_path / "shared.parquet"
    options = {"row_group_size": 100_000, "dictionary_pagesize_limit": 2**24, "store_schema": False}
    pq.write_table(rows, path, **options)
    flags = ["--sort-by=n % 500, n", "--sort-memory=64M", "--jobs=1"]
    code, errors, usage = measured(
        shared_cluster.publisher_config, "publish", "shared", path, *flags
    )
    assert code == 0, errors
    assert usage.ru_maxrss < 500_000 + resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    sql = "SELECT n, s[1], strlen(s) FROM shared WHERE n IN (1000, 1001, 1002) ORDER BY n"
    assert shared_cluster.host.rows(sql) == [[1000, "a", 2**19], [1001, "b", 2**19], [1002, "c", 1]]
    flags = ["--delete-where=lower(s) LIKE 'a%'"]
    code, errors, usage = measured(shared_cluster.publisher_config, "publish", "shared", *flags)
    assert code == 0, errors
    assert usage.ru_maxrss < 500_000 + resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    assert shared_cluster.host.rows("SELECT count(*) FROM shared") == [[count - 3000]]


def test_small_batches_sort_delete_and_bound_rightly(shared_cluster, tmp_path):
    numbers = [(i * 7) % 900 for i in range(900)]
    rows = pa.table({"n": numbers, "s": [f"{n:04}" * 25_000 for n in numbers]})
    pq.write_table(rows, tmp_path / "a.parquet", use_dictionary=False, compression="zstd")
    shared_cluster.publish("batches", tmp_path / "a.parquet", "--sort-by=n + length(s)")
    shared_cluster.publish("batches", "--delete-where=n % 2 = 1 AND s <> ''")
    sql = "SELECT n, s[-4:]::INT FROM batches WHERE n > 890"
    assert shared_cluster.host.rows(sql) == [[n, n] for n in (892, 894, 896, 898)]


@pytest.mark.parametrize(
    "words", [["--replace-all", "--id=", "--dry-run"], ["--remove=", "a.parquet"]]
)
def test_an_empty_value_does_not_take_the_next_word(shared_cluster, tmp_path, words):
    table = f"empty_value_{len(words)}"
    first = shared_cluster.publish(table, write(tmp_path / "a.parquet", x=[1]))
    other = write(tmp_path / "b.parquet", x=[2])
    assert shared_cluster.run("publish", table, other, *words, check=False).returncode == 2
    assert shared_cluster.host.query(f"FROM {table}")["versions"] == {table: first}
