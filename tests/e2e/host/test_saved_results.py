"""A command exits with 0 only if its output was stored, also where that happens only at the close."""

import subprocess

import pytest

from harness.program import LACUNA
from support.publishing import write
from support.uploading_folder import UploadingFolder


@pytest.fixture(scope="module")
def host(shared_cluster, tmp_path_factory):
    shared_cluster.publish("saved", write(tmp_path_factory.mktemp("saved") / "a.parquet", x=[1, 2]))
    shared_cluster.host.rows("FROM saved")
    return shared_cluster.host


def redirect(host, path, *words):
    """Runs `lacuna WORDS > path`."""
    command = ["sh", "-c", 'exec "$@" > "$0"', path, LACUNA, *words, "--config", host.config]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize(
    "words",
    [
        *(["query", "FROM saved", f"--format={format}"] for format in ("table", "csv", "json", "arrow", "parquet")),
        ["subscribe", "FROM saved", "--count=1"],
        ["explain", "FROM saved"],
        ["status", "--json"],
        ["tables"],
        ["log", "saved"],
        ["query", "--help"],
    ],
    ids=" ".join,
)  # fmt: skip
def test_output_that_fails_at_the_close_fails_the_command(host, tmp_path, words):
    with UploadingFolder(tmp_path / "full", room=0) as folder:
        done = redirect(host, folder.path / "out", *words)
    assert (done.returncode, folder.stored) == (1, {})
    assert "can't write to standard output: No space left on device" in done.stderr
    with UploadingFolder(tmp_path / "roomy") as folder:
        assert redirect(host, folder.path / "out", *words).returncode == 0
    assert folder.stored["out"]


def test_a_picture_that_fails_at_the_close_fails_the_command(host, tmp_path):
    with UploadingFolder(tmp_path / "full", room=0) as folder:
        done = host.run("status", "--svg", folder.path / "a.svg", check=False)
    assert done.returncode == 1
    assert "No space left on device" in done.stderr


def test_a_synced_file_that_fails_at_the_close_fails_the_command(tmp_path):
    with UploadingFolder(tmp_path / "full", room=0) as folder:
        issue = ("cert", "issue", "desk", "--role=host", "--authority", tmp_path / "authority")
        done = subprocess.run(
            [LACUNA, *issue, "--out", folder.path], capture_output=True, text=True
        )
    assert done.returncode == 1
    assert "No space left on device" in done.stderr


@pytest.mark.parametrize("rows", [3, 300_000])
def test_csv_is_stored_in_a_folder_that_takes_writes_only_in_order(host, tmp_path, rows):
    with UploadingFolder(tmp_path / "bucket") as folder:
        done = redirect(host, folder.path / "a.csv", "query", f"FROM range({rows})", "--format=csv")
    assert done.returncode == 0, done.stderr
    assert folder.stored["a.csv"].decode().split() == ["range", *map(str, range(rows))]


@pytest.mark.parametrize("format", ["table", "csv", "json", "arrow", "parquet"])
def test_a_result_does_not_go_to_the_socket_that_took_a_closed_outputs_number(host, format):
    query = [LACUNA, "query", "FROM saved", f"--format={format}", "--config", host.config]
    done = subprocess.run(
        ["sh", "-c", 'exec "$@" >&-', "sh", *query], capture_output=True, text=True, timeout=120
    )
    assert done.returncode == 1 and "can't write to standard output" in done.stderr
