"""A snapshot is a value: it holds wherever it is handed, and nowhere else."""

import os
import pickle
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import polars as pl
import pytest

import lacuna
import lacuna.dbapi
from harness.program import ROOT, command_line
from support.publishing import write

COUNT = "SELECT count(*) FROM t"
STUDY = """
import multiprocessing, sys
from concurrent.futures import ProcessPoolExecutor
import lacuna

def count(source):
    return source.sql("SELECT count(*) FROM t").to_arrow()[0][0].as_py()

if __name__ == "__main__":
    host = lacuna.connect(sys.argv[1])
    sources = [host.snapshot("t", at="t@1"), host.snapshot("t", at="t@2"), host]
    with ProcessPoolExecutor(1, multiprocessing.get_context(sys.argv[2])) as pool:
        print(*pool.map(count, sources))
"""
UNTOUCHED = """
import concurrent.futures.process, concurrent.futures.thread, multiprocessing.pool
import os, subprocess, sys, threading, pyarrow, pyarrow.compute

def everything():
    owners = [m for name, m in sys.modules.items() if name in before_import]
    owners += [c for m in owners for c in vars(m).values() if isinstance(c, type)]
    found = {(id(o), k): v for o in owners for k, v in vars(o).items() if callable(v)}
    return found | dict(os.environ)

before_import = set(sys.modules) - {"__main__"}
before = everything()
import lacuna, lacuna.dbapi
lacuna.connect(sys.argv[1]).snapshot("t").sql("FROM t")
after = everything()
print([key for key in before if after[key] is not before[key] and after[key] != before[key]])
print([key for key in os.environ if key not in before])
"""


@pytest.fixture(scope="module")
def config(shared_cluster, tmp_path_factory):
    """Version N of `t`, and of `u`, has N rows, and there are three."""
    for number in range(3):
        path = write(tmp_path_factory.mktemp("t") / f"{number}.parquet", x=[number])
        shared_cluster.publish("t", path)
        shared_cluster.publish("u", path)
    return shared_cluster.host.config


@pytest.fixture
def host(config):
    return lacuna.connect(config)


@pytest.fixture
def first(host):
    return host.snapshot("T", at="t@1")


def count(source, **options):
    return source.sql(COUNT, **options).to_arrow()[0][0].as_py()


def python(*arguments, variables=os.environ):
    variables = {**variables, "PYTHONPATH": str(ROOT / "python")}
    return subprocess.check_output([sys.executable, *arguments], env=variables, text=True).split()


def test_each_query_method_reads_it(host, first, config):
    token = first.versions["t"]
    assert (count(first), count(host, at=first), count(host)) == (1, 1, 3)
    assert first.scan_polars("t").select(pl.len()).collect().item() == 1
    assert first.dataset("t").count_rows() == 1
    assert first.schema("t")["token"] == first.files("T")["token"] == token
    assert first.explain(COUNT)["versions"] == first.fetch(COUNT)["versions"] == {"t": token}
    assert lacuna.dbapi.connect(config, at=first).cursor().execute(COUNT).fetchone() == (1,)


def test_a_named_version_wins_and_other_tables_are_at_their_latest(first):
    assert count(first, at="T@2") == 2
    assert count(first, at="u@2") == 1
    assert first.sql("FROM t UNION ALL FROM u").to_arrow().num_rows == 1 + 3


def test_it_has_its_hosts_time_zone_also_after_pickling(config):
    snapshot = lacuna.connect(config, time_zone="Asia/Tokyo").snapshot("t")
    copy = pickle.loads(pickle.dumps(snapshot))
    assert copy == snapshot and len({copy, snapshot}) == 1
    assert copy.sql("SELECT hour(to_timestamp(0))").to_arrow()[0][0].as_py() == 9


def test_with_raises_and_shows_the_spelling(first):
    with pytest.raises(lacuna.Error, match=r"snapshot\.sql\(\.\.\.\)"), first:
        pytest.fail("the block ran")


def test_the_package_changes_no_other_library(config):
    assert python("-c", UNTOUCHED, config) == ["[]", "[]"]


def test_threads_share_it(host, first):
    with ThreadPoolExecutor(3) as pool:
        assert list(pool.map(count, [first, host, host.snapshot(at="t@2")] * 5)) == [1, 3, 2] * 5


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_it_is_a_tasks_argument(config, tmp_path, method):
    (tmp_path / "study.py").write_text(STUDY)
    assert python(tmp_path / "study.py", config, method) == ["1", "2", "3"]


def test_programs_that_get_its_environment_read_it(config, host, first):
    def by_command(variables, *flags):
        line = command_line("query", COUNT, "--format=csv", "--config", config, *flags)
        return int(subprocess.check_output(line, env=variables).split()[-1])

    script = f"""
import lacuna
host = lacuna.connect({str(config)!r})
for source in (host, host.snapshot(), host.snapshot("u"), host.snapshot(at="t@2")):
    print(source.sql({COUNT!r}).to_arrow()[0][0])
"""
    second = host.snapshot("t", at="t@2")
    # Too large for one variable.
    first.versions |= {f"t{n}": f"t{n}@1-{'0' * 64}" for n in range(3000)}
    large = first.environment()
    assert (by_command(large), by_command(large, "--at=T@2")) == (1, 2)
    assert by_command(second.environment(large)) == 2
    assert by_command(os.environ) == 3
    small = host.snapshot("t", at="t@1").environment()
    assert python("-c", script, variables=small) == ["1", "1", "1", "2"]


def test_a_copy_on_another_machine_asks_the_host_there(config, first, tmp_path, monkeypatch):
    (tmp_path / "socket").symlink_to(first.socket)
    sent = pickle.dumps(lacuna.connect(socket=tmp_path / "socket").snapshot("t", at="t@1"))
    (tmp_path / "socket").unlink()
    monkeypatch.setenv("LACUNA_CONFIG", str(config))
    assert count(pickle.loads(sent)) == 1


def test_a_pickle_of_0_3_0_opens(config, first, monkeypatch):
    token = first.versions["t"]
    stored = f"clacuna._snapshot\nSnapshot\n((dVt\nV{token}\nsNtR.".encode()
    monkeypatch.setenv("LACUNA_CONFIG", str(config))
    assert count(pickle.loads(stored)) == 1
