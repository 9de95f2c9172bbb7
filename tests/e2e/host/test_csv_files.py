"""CSV changes only what a spreadsheet would run, and shows when it is cut short."""

import csv
import io
import os
import resource
import signal
import socket
import subprocess
from pathlib import Path

import pandas
import pyarrow.csv
import pytest

from harness.program import wait_until
from support.hosts import started
from support.slow_readers import ENDLESS, waits_to_write

MARK = b'"lacuna: this result was cut short\n'


def test_only_text_that_would_run_is_guarded(shared_cluster, tmp_path):
    kept = ["@", "@F", "@F I", "@  I", "@4 W", "@a_b.c", "-", "--", "- ", "=", "-1e-5", "+1,000.5"]
    run = ["=1+1", "=A1", "-2+3", "-A1", "-e5", "--1+A1", "@SUM(A1)", " @SUM (A1)", "@cmd|'x'!A0"]
    kept += ["-5 bps", "+1 day", "+44 20 7946 0000", "-0.5% on Q3"]
    run += ["-5 +A1", "-5 SUM(A1)", "- A1", "-1, A1", "-5 cmd|x", "-5 a;=A1", "-1:1 A1"]
    values = ", ".join("('" + text.replace("'", "''") + "')" for text in kept + run)
    with (tmp_path / "out.csv").open("w+") as file:
        with started(
            shared_cluster.host, "query", f"VALUES {values}", "--format=csv", stdout=file
        ) as query:
            assert query.wait() == 0
        file.seek(0)
        assert [row[0] for row in csv.reader(file)][1:] == kept + ["'" + text for text in run]


def assert_whole_rows_and_a_mark(output):
    assert output.endswith(MARK)
    for strict in (False, True):
        with pytest.raises(csv.Error):
            list(csv.reader(io.StringIO(output.decode()), strict=strict))
    rows = list(csv.reader(io.StringIO(output.partition(MARK)[0].decode()), strict=True))[1:]
    assert [int(number) for number, _ in rows] == list(range(len(rows)))


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP])
@pytest.mark.parametrize("kind", ["pipe", "socket"])
def test_a_signal_marks_the_cut_though_the_reader_has_paused(shared_cluster, number, kind):
    near, far = socket.socketpair()
    options = {
        "stdout": far if kind == "socket" else subprocess.PIPE,
        "preexec_fn": lambda: signal.signal(number, signal.SIG_DFL),  # `nohup` ignores SIGHUP.
    }
    with (
        near,
        started(shared_cluster.host, "query", ENDLESS, "--format=csv", **options) as query,
    ):
        far.close()
        wait_until(lambda: waits_to_write(query, query.stdout or near), "a full pipe")
        query.send_signal(number)
        assert query.wait() == -number
        with query.stdout or near.makefile("rb") as output:
            assert_whole_rows_and_a_mark(output.read())


def test_a_file_that_cannot_grow_gets_the_mark(shared_cluster, tmp_path):
    def limit():
        resource.setrlimit(resource.RLIMIT_FSIZE, (3_000_001, 3_000_001))

    with (
        (tmp_path / "out.csv").open("wb") as file,
        started(
            shared_cluster.host, "query", ENDLESS, "--format=csv", stdout=file, preexec_fn=limit
        ) as query,
    ):
        assert query.wait() == 1
    assert_whole_rows_and_a_mark((tmp_path / "out.csv").read_bytes())


@pytest.mark.parametrize("text", ["repeat('a', 9999)", "repeat(',', 9999)"])
def test_the_cut_is_marked_after_kill_9_in_quotes_or_not(shared_cluster, text):
    arguments = ("query", f"SELECT range, {text} FROM range(100_000)", "--format=csv")
    with started(shared_cluster.host, *arguments, stdout=subprocess.PIPE) as query:
        wait_until(lambda: waits_to_write(query, query.stdout), "a full pipe")
        query.kill()
        output = query.stdout.read()
    assert output.endswith(MARK)
    with pytest.raises(pandas.errors.ParserError):
        pandas.read_csv(io.BytesIO(output))
    with pytest.raises(csv.Error):
        list(csv.reader(io.StringIO(output.decode())))


@pytest.mark.parametrize("text", ["'plain'", "'a,b'"])
def test_a_file_is_unreadable_if_the_helper_is_killed_too(shared_cluster, tmp_path, text):
    path, sql = tmp_path / "out.csv", f"SELECT range AS n, {text} AS t FROM range(1_000_000_000)"
    with (
        path.open("w") as file,
        started(shared_cluster.host, "query", sql, "--format=csv", stdout=file) as query,
    ):
        wait_until(lambda: path.stat().st_size > 10_000_000, "some rows")
        query.send_signal(signal.SIGSTOP)
        for task in Path(f"/proc/{query.pid}/task").iterdir():
            for helper in (task / "children").read_text().split():
                os.kill(int(helper), signal.SIGKILL)
        query.kill()
        query.wait()
    with path.open("r+b") as file:
        file.truncate(file.read(100_000).rindex(b"\n") + 1)
    readers = {
        UnicodeDecodeError: lambda: path.read_text("utf-8"),
        ValueError: lambda: pandas.read_csv(path, on_bad_lines="skip"),
        (pyarrow.ArrowInvalid, UnicodeDecodeError): lambda: pyarrow.csv.read_csv(path).to_pylist(),
    }
    for error, read in readers.items():
        with pytest.raises(error):
            read()


def test_the_cut_is_marked_after_kill_9_of_the_commands_group(shared_cluster):
    options = {"stdout": subprocess.PIPE, "process_group": 0}
    with started(shared_cluster.host, "query", ENDLESS, "--format=csv", **options) as query:
        wait_until(lambda: waits_to_write(query, query.stdout), "a full pipe")
        os.killpg(query.pid, signal.SIGKILL)
        assert query.stdout.read().endswith(MARK)
