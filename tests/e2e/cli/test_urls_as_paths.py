"""A URL that a command can't use is refused, and never taken for a relative path."""

import pytest

from harness.program import run
from support.publishing import write

URL = "gs://user:secret@bucket/folder"
PUBLISHER = [
    ["backup", URL],
    ["restore", URL],
    ["export", "t", URL],
    ["export", "t", "s3://bucket/folder"],
    ["export", "t", "s3:/bucket/folder"],
    ["export", "t", "file:///folder"],
    ["commit", URL],
    ["publish", "t", URL],
    ["publish", "t", "a.parquet", "--stage", URL],
    ["publish", "t", "a.parquet", "--base", URL],
    ["publish", "t", "a.parquet", "--base", "s3:/user:secret@bucket"],
    ["publish", "t", "--staged", URL],
    ["publish", "t", "--remove-list", URL],
    ["publish", "t", "a.parquet", "--temp-dir", URL],
    ["publish", "t", "a.parquet", "--state-dir", URL],
    ["sync", "u", URL],
]
OTHERS = [
    ["generate", URL],
    ["cluster", "up", "--dir", URL],
    ["cluster", "plan", "machines.toml", "--out", URL],
    ["cert", "renew", URL, "--authority", "authority"],
    ["status", "--svg", URL],
    ["query", "SELECT 1", "--config", URL],
    ["postgres", "--socket-dir", URL],
    ["host", "--data", URL],
]


@pytest.fixture
def folder(shared_cluster, tmp_path):
    shared_cluster.publish("t", write(tmp_path / "a.parquet", x=[1]))
    return tmp_path


def assert_refused(done, folder):
    assert done.returncode in (1, 2) and "://" in done.stderr and "can't be" in done.stderr
    assert "secret" not in done.stderr and not list(folder.glob("*:"))


@pytest.mark.parametrize("arguments", PUBLISHER + OTHERS, ids=" ".join)
def test_a_url_is_refused(shared_cluster, folder, arguments):
    runner = shared_cluster.run if arguments in PUBLISHER else run
    assert_refused(runner(*arguments, check=False, cwd=folder), folder)


def test_a_base_with_credentials_is_not_repeated(shared_cluster, folder):
    arguments = ("publish", "t", "a.parquet", "--base", "s3://user:secret@bucket")
    done = shared_cluster.run(*arguments, check=False, cwd=folder)
    assert (
        done.returncode == 1 and "give credentials" in done.stderr and "secret" not in done.stderr
    )


def test_a_url_in_a_config_file_is_refused(folder):
    (folder / "host.toml").write_text(f'data = "{URL}"\n')
    assert_refused(run("host", "--config", "host.toml", check=False, cwd=folder), folder)


@pytest.mark.parametrize("name", ["./s3:/out", "2027-01-05T09:00:00Z/out"])
def test_a_folder_with_a_colon_is_still_a_folder(shared_cluster, folder, name):
    shared_cluster.run("export", "t", name, cwd=folder)
    assert (folder / name / "a.parquet").exists()
