"""`lacuna feed` commits an Arrow stream, and counts its rows as the channel's offset."""

import json
import subprocess

import pytest

from harness.program import ROOT, command_line
from support.feeding import feed, in_order, offsets, stream
from support.manual import examples, run_script
from support.publishing import write


def test_each_batch_is_committed_while_the_stream_is_open(shared_cluster):
    config = shared_cluster.publisher_config
    line = command_line("feed", "open", "--channel=a", "--json", config=config)
    with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as fed:
        fed.stdin.write(stream([1, 2])[:-8])  # Without its end mark.
        commit = json.loads(fed.stdout.readline())
        assert commit["offset"] == 2
        assert in_order(shared_cluster, "open", at=commit["token"]) == [1, 2]
    assert fed.returncode == 0


def test_a_stream_that_is_played_again_adds_only_its_new_rows(shared_cluster):
    assert feed(shared_cluster, "again", b"", "--print-offset")[:2] == (0, ["none"])
    assert feed(shared_cluster, "again", stream([0, 1], [2]))[0] == 0
    assert feed(shared_cluster, "again", b"", "--print-offset")[1] == ["3"]
    _, tokens, errors = feed(shared_cluster, "again", stream([1], [2, 3, 4]), "--from-offset=1")
    assert "already had 2 rows" in errors
    assert in_order(shared_cluster, "again", at=tokens[-1]) == [0, 1, 2, 3, 4]
    assert "would be missing" in feed(shared_cluster, "again", stream([6]), "--from-offset=6")[2]
    feed(shared_cluster, "again", stream([5]))
    assert in_order(shared_cluster, "again") == list(range(6))
    assert offsets(shared_cluster, "again") == {"a": 6}


def test_batches_may_bring_their_own_offsets(shared_cluster):
    feed(shared_cluster, "own", stream([1], [2], offsets=[100, 200]))
    assert feed(shared_cluster, "own", stream([2], [3], offsets=[200, 300]))[0] == 0
    assert "no 64-bit integer" in feed(shared_cluster, "own", stream([4], offsets=["4x"]))[2]
    assert in_order(shared_cluster, "own") == [1, 2, 3]
    assert offsets(shared_cluster, "own") == {"a": 300}


def test_a_bad_batch_stops_the_command(shared_cluster):
    code, _, errors = feed(shared_cluster, "bad", stream([1]) + stream(["two"]) + stream([3]))
    assert code == 1 and "offset 2: its column 'x' is VARCHAR" in errors
    assert in_order(shared_cluster, "bad") == [1]


@pytest.mark.parametrize("cut", [9, 24, 100])
def test_a_stream_that_is_cut_short_keeps_its_whole_batches(shared_cluster, cut):
    code, _, errors = feed(shared_cluster, f"cut{cut}", stream([1], [2], [3, 4])[:-cut])
    assert code == 1 and "not a whole Arrow IPC stream" in errors
    assert in_order(shared_cluster, f"cut{cut}") == [1, 2]


OPENING = 8 + int.from_bytes(stream([7])[4:8], "little")


@pytest.mark.parametrize(
    ("lacks", "value"),
    [(1, 7), (4, 7), (100, 7), (OPENING, 7), (len(stream([7])), 7), (100, "other columns")],
)
def test_the_next_stream_does_not_fill_up_a_batch_that_was_cut_short(shared_cluster, lacks, value):
    table = f"filled_{lacks}_{type(value).__name__}"
    cut = stream([-1], list(range(100)))[: -8 - lacks]
    code, _, errors = feed(shared_cluster, table, cut + stream([value]))
    assert in_order(shared_cluster, table) == [-1]
    assert code == 1 and "not a whole Arrow IPC stream" in errors


def test_a_value_may_be_an_arrow_stream(shared_cluster):
    assert feed(shared_cluster, "nested", stream([stream([1])]))[0] == 0
    assert in_order(shared_cluster, "nested", "octet_length(x)") == [len(stream([1]))]


def test_other_formats_are_named_as_the_cause(shared_cluster, tmp_path):
    for data in (write(tmp_path / "a.parquet", x=[1]).read_bytes(), b"x\n1\n"):
        code, tokens, errors = feed(shared_cluster, "other", data)
        assert (code, tokens) == (1, []) and "new_stream" in errors


def test_the_manuals_examples(shared_cluster, tmp_path):
    (tmp_path / "example.py").write_text(examples("docs/live.md", "python"))
    script = "python example.py; python example.py\n" + examples("docs/live.md", "sh")
    config = str(shared_cluster.publisher_config)
    run_script(script, tmp_path, LACUNA_CONFIG=config, PYTHONPATH=str(ROOT / "python"))
    assert in_order(shared_cluster, "quotes", "message") == list(range(100))
    assert in_order(shared_cluster, "trades", "size") == [100, 200]
