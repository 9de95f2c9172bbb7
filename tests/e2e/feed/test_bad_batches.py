"""A channel's offset never stands for the rows of a batch that was refused."""

import subprocess
import sys
import uuid

import pyarrow as pa
import pytest

import lacuna
from harness.program import ROOT
from support.feeding import feed, in_order, offsets, open_writer, stream
from support.publishing import write


@pytest.fixture
def table():
    return f"t{uuid.uuid4().hex}"


def noted(x, text="1"):
    """Only its values make such a batch bad, so a later call hears of it."""
    return {"x": [x], "note": pa.array([text], pa.json_())}


@pytest.mark.parametrize("own", [False, True])
def test_a_replay_after_a_mend_brings_the_refused_rows(shared_cluster, table, own):
    def play(*values):
        data = b"".join(stream([x], offsets=[n] if own else None) for n, x in enumerate(values, 1))
        return feed(shared_cluster, table, data, "--from-offset=0")[0]

    assert (play(1, "two", 3), offsets(shared_cluster, table)) == (1, {"a": 1})
    assert (play(1, 2, 3), in_order(shared_cluster, table)) == (0, [1, 2, 3])


def test_a_stream_with_its_own_offsets_stops_at_a_batch_without(shared_cluster, table):
    code, _, errors = feed(shared_cluster, table, stream([1], offsets=[1]) + stream([2, 3, 4]))
    assert code == 1 and "give each batch one" in errors
    assert feed(shared_cluster, table, stream([1], [2, 3, 4], [5], offsets=[1, 2, 3]))[0] == 0
    assert in_order(shared_cluster, table) == [1, 2, 3, 4, 5]


@pytest.mark.parametrize("own", [False, True])
def test_a_channel_keeps_its_kind_of_offsets(shared_cluster, table, own):
    def play(x, own):
        return feed(shared_cluster, table, stream([x], offsets=[x] if own else None))[0]

    assert [play(1, own), play(2, own), play(9, not own), play(9, not own), play(3, own)] == [
        0,
        0,
        1,
        1,
        0,
    ]
    assert in_order(shared_cluster, table) == [1, 2, 3]


@pytest.mark.parametrize("offset", [2, 2.0, None])
@pytest.mark.parametrize("bad", [{"x": ["two"]}, {"x": [object()]}, noted(2, "{")])
def test_a_writer_does_not_pass_a_bad_batch(shared_cluster, table, bad, offset):
    refused = []
    with (
        pytest.raises(lacuna.Error, match="write it again"),
        open_writer(shared_cluster, table) as writer,
    ):
        for batch in [(noted(0), 0), (noted(1), 1), (bad, offset), (noted(3), 3), None]:
            try:
                writer.write(*batch) if batch else writer.flush()
            except lacuna.BadBatch as error:
                refused.append(error.offset)
    assert refused == [offset]
    assert (in_order(shared_cluster, table), offsets(shared_cluster, table)) == ([0, 1], {"a": 1})


@pytest.mark.parametrize("place", [0, 2])
@pytest.mark.parametrize("mends", [False, True])
def test_a_batch_that_is_written_again_takes_the_bad_ones_place(
    shared_cluster, table, mends, place
):
    with open_writer(shared_cluster, table) as writer:
        for x in range(6):
            try:
                writer.write(noted(x, "{" if x == place else "1"), x) if x < 5 else writer.flush()
            except lacuna.BadBatch as bad:
                writer.write(noted(bad.offset) if mends else {}, bad.offset)
    assert in_order(shared_cluster, table) == [x for x in range(5) if mends or x != place]


def test_a_writer_without_offsets_goes_on(shared_cluster, table):
    with open_writer(shared_cluster, table) as writer:
        writer.write({"x": [1]})
        with pytest.raises(lacuna.BadBatch):
            writer.write({"x": ["two"]})
        writer.write({"x": [3]})
    assert in_order(shared_cluster, table) == [1, 3]


def test_a_program_fails_if_its_open_writer_cannot_flush(shared_cluster, table, tmp_path):
    shared_cluster.publish(table, write(tmp_path / "a.parquet", x=[0]))
    program = """if True:
        import lacuna, sys
        writer = lacuna.writer(sys.argv[1], "a", sys.argv[2])
        writer.write({"x": [1]}, 1)
        lacuna.writer(sys.argv[1], "a", sys.argv[2]).close()
        print("unflushed")
        writer.write({"x": [2]}, 2)"""
    line = [sys.executable, "-c", program, table, shared_cluster.publisher_config]
    done = subprocess.run(line, cwd=ROOT / "python", capture_output=True, text=True)
    assert (done.returncode, done.stdout) == (1, "unflushed\n") and "ShutOut" in done.stderr
