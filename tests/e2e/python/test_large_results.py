"""A large result comes down several chutes at once, and is what one plain stream would give."""

import _thread
import contextlib
import fcntl
import functools
import gc
import os
import select
import signal
import subprocess
import sys
import termios
import threading

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import lacuna
from harness import memory
from harness.program import ROOT, wait_until
from lacuna import _chutes, _parcels
from support.workers import running, start, worker_of

# Each is more than is read ahead.
ROWS = 3_000_000
NUMBERS = f"""SELECT i, i / 2 AS half, make_timestamp_ns(i) AS ts, (-i)::INTEGER AS less,
    make_timestamptz(i) AS zoned FROM range({ROWS}) r(i)"""
MIXED = """SELECT i, nullif(i % 100, 7)::TINYINT AS often, if(i IN (3, 499_999), NULL, i) AS seldom,
    NULL::DOUBLE AS never, i % 3 = 0 AS flag, (i / 100)::DECIMAL(12, 2) AS money,
    DATE '2026-01-05' + (i % 9)::INTEGER AS day, to_microseconds(i) AS span,
    nullif(repeat('é', i % 40), 'é') AS text, ['a', 'b'][1 + i % 2]::ENUM('a', 'b') AS side,
    [i, NULL] AS list, {'n': i, 's': i::VARCHAR} AS pair
    FROM range(600_000) r(i) WHERE i % 11 > 0"""
ENDLESS = "FROM range(10_000_000_000)"


@pytest.fixture(scope="module")
def host(shared_cluster):
    return lacuna.connect(shared_cluster.host.config, time_zone="Asia/Tokyo")


def plain(host, sql):
    with contextlib.closing(start(host, sql, format="arrow", time_zone=host.time_zone)) as call:
        return pa.ipc.open_stream(call.getresponse()).read_all()


def is_counting(values, rows=ROWS):
    return np.array_equal(values, np.arange(rows))


def test_every_way_of_taking_it_gives_the_same_rows(host):
    right = plain(host, MIXED)
    assert right == duckdb.sql(MIXED).to_arrow_table()
    assert pa.Table.from_batches(host.sql(MIXED).batches()).equals(right, check_metadata=True)
    whole, for_polars = host.sql(MIXED), host.sql(MIXED)
    assert whole.to_arrow().equals(right, check_metadata=True)
    assert for_polars.to_polars().equals(whole.to_polars())
    assert for_polars.to_arrow().equals(right, check_metadata=True)


def test_row_groups_that_are_read_at_once_keep_their_order(host, shared_cluster, tmp_path):
    rows = pl.select(i=pl.int_range(ROWS)).with_columns(text=(pl.col("i") ** 2).cast(pl.String))
    rows.write_parquet(tmp_path / "1.parquet", row_group_size=70_001)
    shared_cluster.publish("counting", tmp_path / "1.parquet")
    assert host.sql("FROM counting").to_polars().equals(rows)
    assert host.scan_polars("counting").collect().equals(rows)
    assert is_counting(host.dataset("counting").to_table(["i"])["i"])


def test_more_columns_than_one_system_call_takes(host):
    columns = ", ".join(f"((i + {n}) % 100)::TINYINT" for n in range(1100))
    sql = f"SELECT {columns} FROM range(5000) r(i)"
    assert host.sql(sql).to_arrow() == plain(host, sql)


def test_its_forms_share_memory_and_none_can_change_another(host):
    result = host.sql(NUMBERS)
    frame, arrays, table = result.to_pandas(), result.to_numpy(), result.to_arrow()
    pd.testing.assert_frame_equal(frame, plain(host, NUMBERS).to_pandas(), check_exact=True)
    for values in (arrays["i"], result.to_polars()["i"]):
        assert np.shares_memory(values, table["i"].chunk(0))
    frame.loc[5, "i"] = -1
    frame["i"].array[4] = -1
    for name in ("ts", "zoned"):
        numbers = frame[name].astype("int64")
        numbers[4] = -1
        assert is_counting(table[name].cast(pa.int64()))
    result.to_numpy(writable=True)["i"][6] = -1
    with pytest.raises(ValueError, match="read-only"):
        arrays["i"][7] = -1
    again = result.to_pandas()
    del result
    again.loc[8, "i"] = -1
    assert (frame["i"][5], again["i"][5], again["i"][8]) == (-1, 5, -1)
    assert is_counting(table["i"]) and is_counting(arrays["i"])


@pytest.fixture
def asked_first(make_cluster, monkeypatch):
    """A host that can't finish NUMBERS before it has taken a chute's first request for a parcel.

    A client that is late would get none. But this host has no room for the unread rest, and its
    client reads no more of the reply until then.
    """
    read_reply, taken = _chutes.Chutes._read_reply, threading.Event()

    class Watched:
        def __init__(self, chute):
            self.chute, self.recvmsg_into = chute, chute.recvmsg_into

        def sendall(self, *request):
            self.chute.sendall(*request)
            unread = functools.partial(fcntl.ioctl, self.chute, termios.TIOCOUTQ, bytes(4))
            wait_until(lambda: taken.is_set() or not any(unread()), "the host's reading")
            taken.set()

    monkeypatch.setattr(_chutes, "ask", lambda chute, *rest: _parcels.ask(Watched(chute), *rest))
    monkeypatch.setattr(_chutes.Chutes, "_read_reply", lambda own: taken.wait() and read_reply(own))
    return lacuna.connect(make_cluster(disk_budget="64M").host.config)


def test_a_parcel_that_a_client_stalls_in_comes_again_through_the_daemon(asked_first, monkeypatch):
    receive, given_up = _parcels.Layout.receive, []
    first = threading.Lock()

    def stall_once(layout, chute, *rest):
        if first.acquire(blocking=False):
            hang_up = select.poll()
            hang_up.register(chute, select.POLLRDHUP)
            given_up.extend(hang_up.poll())
        return receive(layout, chute, *rest)

    monkeypatch.setattr(_parcels.Layout, "receive", stall_once)
    assert is_counting(asked_first.sql(NUMBERS).to_numpy()["i"]) and given_up


def test_a_parcel_that_never_comes_is_an_error(asked_first, monkeypatch):
    receive, first = _parcels.Layout.receive, threading.Lock()

    def lose_one(*arguments):
        parcel = receive(*arguments)
        return None if parcel and first.acquire(blocking=False) else parcel

    monkeypatch.setattr(_parcels.Layout, "receive", lose_one)
    with pytest.raises(lacuna.ConnectionLost, match="never came"):
        asked_first.sql(NUMBERS).to_arrow()


@pytest.mark.parametrize("threads", [0, 1, 2])
def test_a_client_that_is_short_of_threads_gets_its_rows(host, monkeypatch, threads):
    starts = [_thread.start_new_thread] * threads

    def start_while_allowed(*arguments):
        if not starts:
            raise RuntimeError("can't start new thread")
        starts.pop()(*arguments)

    monkeypatch.setattr(_thread, "start_new_thread", start_while_allowed)
    assert is_counting(host.sql(NUMBERS).to_numpy()["i"])


def test_a_result_that_is_left_for_later_gives_up_its_worker(host):
    result = host.sql("FROM range(20_000_000)")
    wait_until(lambda: not any(query["worker"] for query in running(host)), "the spooling")
    assert is_counting(result.to_numpy()["range"], 20_000_000)


def test_results_leave_no_thread_or_socket_behind(host):
    def in_use():
        gc.collect()
        return len(os.listdir("/proc/self/fd")), len(sys._current_frames())

    before = in_use()
    host.sql(NUMBERS).to_arrow()
    next(host.sql(ENDLESS).batches())
    host.sql(ENDLESS)
    wait_until(lambda: np.less_equal(in_use(), before).all(), "their end")


def test_a_killed_worker_is_an_error_and_a_killed_client_leaves_nothing(cluster):
    result = lacuna.connect(cluster.host.config).sql(ENDLESS)
    os.kill(worker_of(cluster.host), signal.SIGKILL)
    with pytest.raises(lacuna.Missing, match="killed"):
        result.to_numpy()

    def descriptors():
        return len(os.listdir(f"/proc/{cluster.host.pid}/fd"))

    program = f"""import lacuna, os
batches = lacuna.connect({str(cluster.host.config)!r}).sql({ENDLESS!r}).batches()
os.kill(os.getpid(), 9)"""
    before = descriptors()
    assert subprocess.run([sys.executable, "-c", program], cwd=ROOT / "python").returncode == -9
    wait_until(lambda: not memory.children(cluster.host.pid, "lacuna-worker"), "the worker's end")
    # It may have opened a connection or two to its origin meanwhile.
    wait_until(lambda: descriptors() <= before + 3, "the daemon to close its sockets")


@pytest.mark.parametrize("spare", [1, 3])
def test_a_client_that_is_short_of_descriptors_gets_its_rows(shared_cluster, spare):
    program = f"""import lacuna, os, resource
host = lacuna.connect({str(shared_cluster.host.config)!r})
resource.setrlimit(resource.RLIMIT_NOFILE, [len(os.listdir("/proc/self/fd")) - 1 + {spare}] * 2)
print(len(host.sql("FROM range(1_000_000)").to_arrow()))"""
    printed = subprocess.check_output([sys.executable, "-c", program], cwd=ROOT / "python")
    assert printed == b"1000000\n"
