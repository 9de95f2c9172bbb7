"""Who reads a snapshot: other connections, child processes and pools."""

import asyncio
import multiprocessing.pool
import os
import pickle
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import polars as pl
import pytest

import lacuna
import lacuna.dbapi
from harness.program import ROOT, command_line
from support.publishing import write

COUNT = "SELECT count(*) FROM t"
STUDY = """
import multiprocessing, subprocess, sys
from concurrent.futures import ProcessPoolExecutor
import lacuna

def count(host=None):
    return (host or lacuna.connect(sys.argv[1])).sql("SELECT count(*) FROM t").to_arrow()[0][0].as_py()

def count_later(go, answers):
    go.wait()
    answers.put(count())

def count_by_program():
    argv = [*sys.argv[3:], "SELECT count(*) FROM t", "--format=csv", "--config", sys.argv[1]]
    return int(subprocess.run(argv, capture_output=True, check=True).stdout.split()[-1])

def count_in(snapshot):
    with snapshot:
        return count()

if __name__ == "__main__":
    context, host = multiprocessing.get_context(sys.argv[2]), lacuna.connect(sys.argv[1])
    go, answers = context.Event(), context.Queue()
    with context.Pool(1) as early, ProcessPoolExecutor(1, context) as lazy:
        print(early.apply(count))
        for number in (1, 2):
            with host.snapshot("t", at=f"t@{number}"):
                print(early.apply(count), early.apply(count, [host]), lazy.submit(count).result())
                context.Process(target=count_later, args=(go, answers)).start()
        context.Process(target=count_later, args=(go, answers)).start()
        go.set()
        print(*sorted(answers.get() for _ in range(3)))
        print(lazy.submit(count).result(), early.apply(count_in, [host.snapshot("t", at="t@1")]))
        # Each pool's one worker is busy until both blocks have ended.
        with context.Manager() as manager:
            free, late = manager.Event(), []
            early.apply_async(free.wait), lazy.submit(free.wait)
            for number in (1, 2):
                with host.snapshot("t", at=f"t@{number}"):
                    late += [early.apply_async(count, [host]).get, lazy.submit(count).result]
                    late += [lazy.submit(count_by_program).result]
            free.set()
            print(*(answer() for answer in late), lazy.submit(count_by_program).result())
"""


@pytest.fixture(scope="module")
def config(shared_cluster, tmp_path_factory):
    """Version N of `t` has N rows, and there are three."""
    for number in range(3):
        shared_cluster.publish(
            "t", write(tmp_path_factory.mktemp("t") / f"{number}.parquet", x=[number])
        )
    return shared_cluster.host.config


def count(host):
    return host.sql(COUNT).to_arrow()[0][0].as_py()


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_a_process_keeps_its_snapshot_and_a_pool_follows_each_block(config, tmp_path, method):
    (tmp_path / "study.py").write_text(STUDY)
    done = subprocess.run(
        [sys.executable, tmp_path / "study.py", config, method, *command_line("query")],
        env={"PYTHONPATH": str(ROOT / "python")}, stdout=subprocess.PIPE, text=True, check=True,
    )  # fmt: skip
    assert done.stdout.splitlines() == ["3", "1 1 1", "2 2 2", "1 2 3", "3 1", "1 1 1 2 2 2 3"]


def test_a_pools_method_that_was_looked_up_before_the_first_block_follows_it(config):
    program = f"""
import multiprocessing, lacuna
def count(host): return host.sql({COUNT!r}).to_arrow()[0][0].as_py()
host = lacuna.connect({str(config)!r})
with multiprocessing.get_context("fork").Pool(1) as pool:
    mapper, start = pool.map, pool.apply_async
    print(mapper(count, [host]))
    with host.snapshot("t", at="t@1"):
        print(mapper(count, [host]), start(count, [host]).get())
"""
    printed = subprocess.check_output([sys.executable, "-c", program], cwd=ROOT / "python")
    assert printed == b"[3]\n[1] 1\n"


def test_a_process_that_was_made_before_the_first_block_reads_the_one_that_starts_it(config):
    ask = f"import lacuna; print(lacuna.connect({str(config)!r}).sql({COUNT!r}).to_arrow()[0][0])"
    program = f"""
import multiprocessing, lacuna
context = multiprocessing.get_context("forkserver")
early, late = (context.Process(target=exec, args=[{ask!r}]) for _ in range(2))
early.start(), early.join()
start = late.start
with lacuna.connect({str(config)!r}).snapshot("t", at="t@1"):
    start(), late.join()
"""
    environment = {"PYTHONPATH": str(ROOT / "python")}
    assert subprocess.check_output([sys.executable, "-c", program], env=environment) == b"3\n1\n"


def test_a_function_that_polars_calls_reads_it(config):
    column = pl.col("a").map_elements(lambda _: count(lacuna.connect(config)), pl.Int64)
    with lacuna.connect(config).snapshot("t", at="t@1"):
        assert pl.DataFrame({"a": [0]}).select(column, b=column + 0).row(0) == (1, 1)


def by_task(config, pool):
    return pool.submit(lambda: count(lacuna.connect(config))).result()


def by_thread(config, _):
    counts = []
    thread = threading.Thread(target=lambda: counts.append(count(lacuna.connect(config))))
    thread.start()
    thread.join()
    return counts[0]


def by_program(config, _):
    line = command_line("query", COUNT, "--format=csv", "--config", config)
    return int(subprocess.check_output(line).split()[-1])


def by_fork(config, _):
    context = multiprocessing.get_context("fork")
    counts = context.SimpleQueue()
    child = context.Process(target=lambda: counts.put(by_program(config, None)))
    child.start()
    child.join()
    assert child.exitcode == 0
    return counts.get()


def by_asyncio(config, _):
    return asyncio.run(asyncio.to_thread(lambda: count(lacuna.connect(config))))


def count_in_polars(counter):
    column = pl.col("a").map_elements(lambda _: counter(), pl.Int64)
    return pl.DataFrame({"a": [0]}).select(column, b=column + 0).row(0)


@pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
@pytest.mark.parametrize("counter", [by_task, by_thread, by_program, by_fork, by_asyncio])
def test_work_that_a_function_of_polars_hands_out_reads_it(config, counter):
    with ThreadPoolExecutor(1) as pool:
        for number in (1, 2):
            with lacuna.connect(config).snapshot("t", at=f"t@{number}"):
                assert count_in_polars(lambda: counter(config, pool)) == (number, number)
        assert count_in_polars(lambda: counter(config, pool)) == (3, 3)


def test_work_that_a_function_of_polars_hands_out_raises_between_two_snapshots(config):
    other = lacuna.connect(config).snapshot("t", at="t@2")
    with ThreadPoolExecutor(1) as pool, ThreadPoolExecutor(1) as holder:
        opened, done = threading.Event(), threading.Event()

        def hold():
            with other:
                opened.set()
                done.wait()

        holder.submit(hold)
        opened.wait()
        try:
            with lacuna.connect(config).snapshot("t", at="t@1"), pytest.raises(lacuna.QueryError):
                count_in_polars(lambda: by_task(config, pool))
        finally:
            done.set()


def test_programs_that_are_started_inside_read_it(config, shared_cluster, tmp_path, make_cluster):
    host, node, elsewhere = lacuna.connect(config), shared_cluster.host, make_cluster()
    elsewhere.publish("t", write(tmp_path / "other.parquet", x=range(7)))
    script = (
        f"import lacuna; print(lacuna.connect({str(config)!r}).sql({COUNT!r}).to_arrow()[0][0])"
    )
    snapshot = host.snapshot("t", at="t@1")
    snapshot.versions |= {f"t{n}": f"t{n}@1-{'0' * 64}" for n in range(3000)}
    with snapshot:
        assert (
            subprocess.check_output([sys.executable, "-c", script], cwd=ROOT / "python") == b"1\n"
        )
        assert (node.rows(COUNT), node.rows(COUNT, at="T@2")) == ([[1]], [[2]])
        assert elsewhere.host.rows(COUNT) == [[7]]
        assert count(lacuna.connect(elsewhere.host.config)) == 7
    assert node.rows(COUNT) == [[3]]


def test_connections_read_it_and_other_hosts_keep_to_their_own(config):
    def through(connection):
        return connection.cursor().execute(COUNT).fetchone()[0]

    host, other, early = (
        lacuna.connect(config),
        lacuna.connect(config),
        lacuna.dbapi.connect(config),
    )
    with host.snapshot("t", at="t@1"), ThreadPoolExecutor(1) as thread:
        inside = lacuna.connect(config)
        assert (through(early), through(lacuna.dbapi.connect(config)), count(inside)) == (1, 1, 1)
        assert thread.submit(lambda: through(lacuna.dbapi.connect(config))).result() == 1
        assert through(lacuna.dbapi.connect(config, at="t@2")) == 2
        assert (count(other), thread.submit(count, other).result()) == (3, 1)
        assert thread.submit(lambda: count(lacuna.connect(config))).result() == 1
    assert (through(early), count(inside)) == (3, 3)


def test_each_thread_and_its_programs_read_its_own_snapshot(config, shared_cluster, tmp_path):
    host, together = lacuna.connect(config), threading.Barrier(3, timeout=60)
    query = " ".join(map(str, command_line("query", f"'{COUNT}'", config=config)))

    def study(number):
        with host.snapshot("t", at=f"t@{number}"), ThreadPoolExecutor(1) as helper:
            together.wait()
            counts = count(host), helper.submit(count, host).result()
            rows = shared_cluster.host.rows(COUNT)
            together.wait()
        return *counts, rows

    with ThreadPoolExecutor(2) as pool:
        studies = pool.map(study, [1, 2])
        together.wait()
        try:
            with pytest.raises(lacuna.QueryError, match="two snapshots"):
                count(host)
            assert os.system(f"{query} 2> {tmp_path}/error") != 0
            assert "two snapshots" in (tmp_path / "error").read_text()
            with host.snapshot("t"):
                assert count(host) == 3
            assert (count(lacuna.connect(config)), shared_cluster.host.rows(COUNT)) == (3, [[3]])
        finally:
            together.wait()
        assert list(studies) == [(1, 1, [[1]]), (2, 2, [[2]])]


def test_work_for_threads_keeps_its_snapshot_after_the_block(config):
    host, go, late, counts = lacuna.connect(config), threading.Event(), [], {}

    def later(_=None):
        go.wait()
        return count(lacuna.connect(config))

    with ThreadPoolExecutor(1) as executor, multiprocessing.pool.ThreadPool(1) as pool:
        for number in (1, 2):
            with host.snapshot("t", at=f"t@{number}"):
                late += [executor.submit(later).result, pool.imap(later, [0]).next]
                thread = threading.Thread(target=lambda n=number: counts.update({n: later()}))
                thread.start()
                late.append(lambda n=number, thread=thread: thread.join() or counts[n])
        late += [executor.submit(later).result, pool.apply_async(later).get]
        go.set()
        assert [answer() for answer in late] == [1, 1, 1, 2, 2, 2, 3, 3]


def test_a_thread_that_outlives_its_block_does_not_serve_the_next(config):
    host, go, outcome = lacuna.connect(config), threading.Event(), []

    def serve():
        go.wait()
        with pytest.raises(lacuna.QueryError, match="two snapshots") as error:
            count(host)
        outcome.append(error.value.reason)

    with host.snapshot("t", at="t@1"):
        (thread := threading.Thread(target=serve)).start()
    with host.snapshot("t", at="t@2"):
        go.set()
        thread.join()
    assert outcome == ["bad_version"]


def test_a_task_does_not_read_a_later_snapshot(config):
    host, go = lacuna.connect(config), threading.Event()
    with ThreadPoolExecutor(1) as pool:
        for _ in range(2):  # The first may come before any snapshot of this process.
            go.clear()
            early = pool.submit(lambda: go.wait() and count(host))
            with host.snapshot("t", at="t@1"):
                go.set()
                assert early.result() == 3


def test_asyncio_tasks_keep_to_their_own(config):
    host = lacuna.connect(config)

    async def study(number):
        with host.snapshot("t", at=f"t@{number}"):
            await asyncio.sleep(0)
            inside, late = count(host), asyncio.create_task(asyncio.to_thread(count, host))
        return inside, await late

    async def both():
        return await asyncio.gather(study(1), study(2))

    assert asyncio.run(both()) == [(1, 1), (2, 2)]


def test_what_a_task_borrows_holds_in_the_thread_that_it_asks(config):
    host = lacuna.connect(config)

    async def ask():
        return count(host), await asyncio.to_thread(count, host)

    async def study():
        older = asyncio.create_task(ask())
        with host.snapshot("t", at="t@1"):
            return await older

    assert asyncio.run(study()) == (1, 1)


def test_a_block_that_another_thread_closes_has_ended(config):
    host = lacuna.connect(config)
    snapshot = host.snapshot("t", at="t@1").__enter__()
    with ThreadPoolExecutor(1) as pool:
        pool.submit(snapshot.__exit__).result()
    assert count(host) == 3


def test_a_pickled_snapshot_holds_for_a_host_at_another_path(make_cluster, tmp_path):
    cluster = make_cluster(hosts=2)
    cluster.publish("t", write(tmp_path / "1.parquet", x=[1]))
    here, there = (lacuna.connect(host.config) for host in cluster.hosts)
    sent = pickle.dumps(here.snapshot("t"))
    cluster.publish("t", write(tmp_path / "2.parquet", x=[2]))
    with pickle.loads(sent):
        assert (count(there), cluster.hosts[1].rows(COUNT)) == (1, [[1]])
    assert count(there) == 2
