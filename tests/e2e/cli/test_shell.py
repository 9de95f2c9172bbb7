"""`lacuna shell`, from a script and on a terminal."""

import fcntl
import os
import pty
import select
import subprocess
import termios
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.program import LACUNA, wait_until
from support.publishing import write


def script(cluster, text):
    command = [LACUNA, "shell", "--config", cluster.host.config]
    done = subprocess.run(command, input=text, capture_output=True)
    return done.returncode, done.stdout.decode(), done.stderr.decode()


class Terminal:
    def __init__(self, descriptor, pid):
        self.descriptor = descriptor
        self.stat = Path(f"/proc/{pid}/stat")
        self.unread = b""

    def type(self, text):
        os.write(self.descriptor, text.encode())

    def until(self, text):
        while text.encode() not in self.unread:
            assert select.select([self.descriptor], [], [], 60)[0], self.unread
            self.unread += os.read(self.descriptor, 65536)
        before, _, self.unread = self.unread.partition(text.encode())
        return before.decode()

    def prompt(self, text="lacuna> "):
        before = self.until(text)
        wait_until(lambda: not termios.tcgetattr(self.descriptor)[3] & termios.ICANON, "editing")
        wait_until(lambda: ") S " in self.stat.read_text(), "it to read")
        return before


@contextmanager
def terminal_on(cluster, home):
    ours, theirs = pty.openpty()
    process = subprocess.Popen(
        [LACUNA, "shell", "--config", cluster.host.config],
        stdin=theirs,
        stdout=theirs,
        stderr=theirs,
        env=os.environ | {"HOME": str(home), "TERM": "dumb"},
        start_new_session=True,
        preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0),  # noqa: PLW1509
    )
    os.close(theirs)
    try:
        terminal = Terminal(ours, process.pid)
        terminal.prompt()
        yield terminal
        terminal.type("\x04")
        assert process.wait(60) == 0
    finally:
        process.kill()
        os.close(ours)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_a_script_runs_statements_and_commands(shared_cluster, append, encoding):
    table = "script_" + encoding.replace("-", "_")
    first, second = (append(shared_cluster, table, x) for x in (1, 2))
    text = f"""-- A study; of little.
.at {table}@1
.keep before
  SELECT x + 4100 AS x FROM {table};
.at
SELECT 'a;
.quit' AS text; /* ; */ SELECT count(*) + 900 FROM {table};
.tables
FROM before"""
    code, out, err = script(shared_cluster, text.replace("\n", "\r\n").encode(encoding))
    assert (code, err) == (0, "")
    kept, quoted, latest, last, _ = out.split("Took ")
    assert ("Kept 1 row" in kept, first in kept, ".quit" in quoted) == (True, True, True)
    assert ("902" in latest, second in latest) == (True, True)
    assert ("before (kept)" in last, "4101" in last, first in last) == (True, True, True)


@pytest.mark.parametrize(
    ("bad", "cause"),
    [("FROM nowhere;", "nowhere"), (".tabels", ".help"), (".forget it", "no result"), ("SELECT '", "unterminated")],
)  # fmt: skip
def test_a_script_stops_at_its_first_error(shared_cluster, bad, cause):
    code, out, err = script(shared_cluster, f"{bad}\nSELECT 1;".encode())
    assert (code, out) == (1, "")
    assert cause in err


def test_names_are_completed_and_lines_remembered(shared_cluster, tmp_path):
    token = shared_cluster.publish("zebras", write(tmp_path / "a.parquet", stripes=[4177]))
    with terminal_on(shared_cluster, tmp_path) as terminal:
        terminal.type("FROM zeb\t")
        terminal.until("zebras")
        terminal.type(" SELECT 'é', stri\t")
        terminal.until("stripes")
        terminal.type(";\n")
        answer = terminal.prompt()
        assert ("4177" in answer, "é" in answer, token in answer) == (True, True, True)
    assert (tmp_path / ".lacuna_history").stat().st_mode & 0o077 == 0
    with terminal_on(shared_cluster, tmp_path) as terminal:
        terminal.type("\x10\n")
        terminal.until("4177")
        terminal.prompt()


def test_an_interrupt_cancels_the_query_and_nothing_else(shared_cluster, tmp_path):
    def is_running():
        return "range(999" in shared_cluster.host.run("ps", "--json").stdout

    with terminal_on(shared_cluster, tmp_path) as terminal:
        terminal.type(".keep one SELECT 4000 + 188;\n")
        terminal.prompt()
        terminal.type("SELECT sum(hash(range)) FROM range(9999999999999);\n")
        wait_until(is_running, "the query")
        terminal.type("\x03")
        assert "cancelled" in terminal.prompt()
        wait_until(lambda: not is_running(), "its end")
        terminal.type("SELECT 'unfinished\n")
        terminal.prompt("...> ")
        terminal.type("\x03")
        terminal.prompt()
        terminal.type("FROM one;\n")
        assert "4188" in terminal.prompt()


def test_a_command_after_a_statement_ends_with_its_line(shared_cluster, append):
    for x in (4101, 4102):
        append(shared_cluster, "one_line", x)
    text = b"SELECT 1; .at one_line@1\nSELECT sum(x) + 1000 FROM one_line;\n"
    code, out, _ = script(shared_cluster, text)
    assert code == 0 and "5101" in out


def test_a_lost_result_is_refused_until_it_is_forgotten(cluster, append, tmp_path):
    append(cluster, "hidden", 4199)
    with terminal_on(cluster, tmp_path) as terminal:
        terminal.type(".keep hidden SELECT 1;\n")
        terminal.prompt()
        cluster.host.restart()
        for _ in range(2):
            terminal.type("FROM hidden;\n")
            assert "gone" in terminal.prompt()
        terminal.type(".forget hidden\n")
        terminal.prompt()
        terminal.type("FROM hidden;\n")
        assert "4199" in terminal.prompt()
