"""A query's cost follows the columns that it reads, and not the size of its files' footers."""

import contextlib
import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.host_client import HostConnection
from support.hosts import relay_for, sparse_files

FILES, GROUPS, COLUMNS = 24, 32, 60
ONE_KEY = "SELECT sum(c1), sum(c2) FROM t WHERE key = 7"


def value(file, column):
    return 1000 * file + column


def total(column, groups=1):
    return groups * sum(value(file, column) for file in range(FILES))


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """Each file has a row group for each key, and a footer of about 300 KB."""
    folder = tmp_path_factory.mktemp("wide")
    for file in range(FILES):
        columns = {f"c{i}": np.full(GROUPS, value(file, i)) for i in range(COLUMNS)}
        table = pa.table({"key": np.arange(GROUPS), **columns})
        pq.write_table(table, folder / f"{file:02}.parquet", row_group_size=1)
    return folder


@pytest.fixture
def wide(cluster, folder):
    cluster.token = cluster.publish("t", folder)
    return cluster


@pytest.fixture
def whole(wide):
    """Its host has got whole footers, as from origins of 0.1.2."""
    with relay_for(wide) as relay:
        relay.by_column = relay.previews = False
        yield wide


def call(host, path, **body):
    with contextlib.closing(HostConnection(host.socket)) as connection:
        return connection.call(f"/v1/{path}", body)


def test_a_restarted_host_reads_no_footer_for_columns_that_it_has_read(whole):
    host = whole.host
    assert host.rows(ONE_KEY) == [[total(1), total(2)]]
    host.stop()
    for file in sparse_files(host):
        with file.open("r+b") as opened:
            opened.seek(-5000, os.SEEK_END)
            opened.write(bytes(4000))
    host.start()
    assert host.rows(ONE_KEY) == [[total(1), total(2)]]
    assert host.status()["metadata_bytes_fetched"] < 10_000
    # Another column takes the footers, whose damage then costs a refetch.
    assert host.rows("SELECT sum(c1), sum(c3) FROM t WHERE key = 7") == [[total(1), total(3)]]
    assert host.status()["metadata_bytes_fetched"] > 100_000


def test_files_that_vanish_under_their_excerpts_are_fetched_again_and_held(wide):
    wide.host.restart(reuse=False)  # so that the damage is read
    host = wide.host
    host.rows(ONE_KEY)
    host.restart()
    host.rows(ONE_KEY)
    for sql, groups in (ONE_KEY, 1), ("SELECT sum(c1), sum(c2) FROM t WHERE key < 3", 3):
        for file in sparse_files(host):
            file.unlink()
        assert host.rows(sql) == [[total(1, groups), total(2, groups)]]
        host.restart()
        assert host.query(sql)["stats"]["bytes_fetched"] == 0


def test_two_scans_of_one_table_read_different_columns_in_one_fill(wide):
    sql = "SELECT sum(c1) FROM t WHERE key = 1 UNION ALL SELECT sum(c9) FROM t WHERE key = 2"
    for _ in range(2):
        assert sorted(wide.host.rows(sql)) == [[total(1)], [total(9)]]


def test_explain_estimates_from_as_many_footers_as_the_fetch_limit_allows(wide):
    host = wide.host
    sql = "SELECT * FROM t WHERE key = 7"
    guess = call(host, "explain", sql=sql, fetch_limit="1M")
    need = guess["tables"]["t"]
    assert guess["estimate"] == "sampled" and FILES / 2 < need["files_estimated"] < FILES
    assert host.status()["metadata_bytes_fetched"] < 300_000
    assert "an estimate for" in host.run("explain", sql, "--fetch-limit=1M").stdout

    exact = call(host, "explain", sql=sql)
    assert exact["estimate"] == "exact" and "files_estimated" not in exact["tables"]["t"]
    chunks = (COLUMNS + 1) * FILES
    assert (need["files"], need["row_groups"], need["chunks_needed"]) == (FILES, FILES, chunks)
    fetched = host.query(sql)["stats"]["bytes_fetched"]
    assert exact["tables"]["t"]["bytes_to_fetch"] == fetched
    assert need["bytes_to_fetch"] == pytest.approx(fetched, rel=0.05)
    # Footers that are held cost nothing, so the limit no longer matters.
    assert call(host, "explain", sql=sql, fetch_limit="1M")["estimate"] == "exact"


@pytest.mark.parametrize("footers", ["wide", "whole"])
def test_a_pin_keeps_what_it_had_of_the_footers(request, footers):
    cluster = request.getfixturevalue(footers)
    host = cluster.host
    host.run("fetch", ONE_KEY, "--pin", "kept")
    host.run("evict", "--all")
    cluster.origin.stop()
    host.restart()
    assert host.rows(ONE_KEY, at=cluster.token) == [[total(1), total(2)]]
    other = call(host, "explain", sql="SELECT c5 FROM t WHERE key = 7", at=[cluster.token])
    if footers == "whole":
        assert other["tables"]["t"]["chunks_held"] == FILES
    else:
        assert other["refused"] == "missing"
