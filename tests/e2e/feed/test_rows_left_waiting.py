"""No written row stays behind in silence: not after a bad batch, in a worker or in an outage."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import polars as pl
import pyarrow as pa
import pytest

import lacuna
from harness.program import ROOT, command_line
from support.feeding import in_order, offsets, open_writer

WORKER = """
import multiprocessing, sys

def work():
    import lacuna  # Its libraries start threads, which a fork must not meet.
    writer = lacuna.writer("worker", "a", sys.argv[1])
    for x in range(200):
        writer.write({"x": [x]}, x)

worker = multiprocessing.get_context("fork").Process(target=work)
worker.start()
worker.join()
sys.exit(worker.exitcode)
"""


def test_a_writer_left_open_in_a_worker_process_is_flushed(shared_cluster):
    line = [sys.executable, "-c", WORKER, shared_cluster.publisher_config]
    subprocess.run(line, cwd=ROOT / "python", check=True)
    assert in_order(shared_cluster, "worker") == list(range(200))


def test_a_quiet_feed_tells_of_a_batch_with_a_bad_value_at_once(shared_cluster):
    def batch(x, text):
        return pa.record_batch({"x": [x], "note": pa.array([text], pa.json_())})

    line = command_line("feed", "quiet", "--channel=a", config=shared_cluster.publisher_config)
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen(line, **pipes) as fed:
        stream = pa.ipc.new_stream(fed.stdin, batch(0, "1").schema)
        stream.write(batch(0, "1"))
        fed.stdin.flush()
        assert fed.stdout.readline()
        for x, text in ((1, "1"), (2, "{")):
            stream.write(batch(x, text))
        fed.stdin.flush()
        assert b"JSON" in fed.stderr.readline()
        fed.communicate(batch(3, "1").serialize().to_pybytes())
    assert (fed.returncode, offsets(shared_cluster, "quiet")) == (1, {"a": 2})
    assert in_order(shared_cluster, "quiet") == [0, 1]


def test_a_flush_times_out_while_another_thread_waits_in_the_writer(shared_cluster):
    with open_writer(shared_cluster, "shared") as writer, ThreadPoolExecutor() as pool:
        writer.write({"x": [1]})
        # A thread holds this for as long as it waits for the origins.
        with writer._lock, pytest.raises(lacuna.Cancelled):
            pool.submit(writer.flush, timeout=0.01).result(60)
    assert in_order(shared_cluster, "shared") == [1]


def test_a_polars_column_of_objects_is_refused(shared_cluster):
    frame = pl.DataFrame({"x": [1], "thing": pl.Series([object()], dtype=pl.Object)})
    with open_writer(shared_cluster, "objects") as writer:
        with pytest.raises(lacuna.BadBatch, match="thing"):
            writer.write(frame)
        assert writer.flush() is None
