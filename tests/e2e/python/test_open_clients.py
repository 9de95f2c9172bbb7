"""Known bugs of the clients and of export. Each test is expected to fail."""

import csv
import datetime as dt
import io
import subprocess

import duckdb
import numpy as np
import polars as pl
import psycopg
import pyarrow.parquet as pq
import pytest

import lacuna
from harness.postgres import postgres_for, real_postgres
from harness.program import wait_until
from support.hosts import started
from support.publishing import write
from support.slow_readers import ENDLESS, waits_to_write

DIFFERENCES = {
    "root": "SELECT sqrt(2.0)",
    "ntile": "SELECT ntile(x) OVER (ORDER BY x) FROM generate_series(1, 4) x ORDER BY x",
    "later": "WITH b AS (SELECT 1 x) SELECT * FROM (WITH RECURSIVE a AS (SELECT x FROM b), b AS (SELECT 2 x) SELECT x FROM a) z",
    "space": "SELECT CAST(1.23456 AS\xa0numeric)::text",
    "array": "SELECT ARRAY(SELECT CASE WHEN n > 2 THEN 0 ELSE n END FROM generate_series(1, 3) n ORDER BY n)",
    "branch": "SELECT CASE WHEN n <> 0 THEN (SELECT 1::float8 / n) END FROM generate_series(0, 1) n",
}  # fmt: skip


@pytest.fixture(scope="module")
def servers(shared_cluster):
    with postgres_for(shared_cluster.host) as ours, real_postgres() as real:
        yield ours, real


@pytest.mark.xfail(strict=True, reason="the port gives another value, type or name than PostgreSQL")
@pytest.mark.parametrize("name", DIFFERENCES)
def test_the_port_answers_as_postgresql_does(servers, name):
    answers = []
    for server in servers:
        with psycopg.connect(server.address) as db:
            cursor = db.execute("SET TIME ZONE 'America/New_York'").execute(DIFFERENCES[name])
            answers.append(
                ([column.name for column in cursor.description], repr(cursor.fetchall()))
            )
    assert answers[0] == answers[1]


@pytest.mark.xfail(strict=True, reason="a reader that forgives an unclosed quote takes the mark")
def test_a_lenient_reader_fails_on_csv_that_a_signal_cut(shared_cluster):
    arguments = ("query", ENDLESS, "--format=csv")
    with started(shared_cluster.host, *arguments, stdout=subprocess.PIPE) as query:
        wait_until(lambda: waits_to_write(query, query.stdout), "a full pipe")
        query.terminate()
        output = query.stdout.read()
    with pytest.raises(csv.Error):
        list(csv.reader(io.StringIO(output.decode())))


@pytest.mark.xfail(strict=True, reason="a null that is alone on its line is written as empty text")
def test_a_lone_null_in_csv_is_no_empty_text(shared_cluster):
    null, empty = (
        shared_cluster.host.run("query", f"SELECT {value}::TEXT AS a", "--format=csv").stdout
        for value in ("NULL", "''")
    )
    assert null != empty


@pytest.mark.xfail(strict=True, reason="pyarrow gives the dates of an export's folders as text")
def test_pyarrow_gets_dates_from_an_export(shared_cluster, tmp_path):
    write(tmp_path / "in/day=2027-01-05/a.parquet", x=[1])
    shared_cluster.publish("dated", tmp_path / "in")
    shared_cluster.run("export", "dated", tmp_path / "out")
    assert pq.read_table(tmp_path / "out")["day"].to_pylist() == [dt.date(2027, 1, 5)]


@pytest.mark.xfail(strict=True, reason="readers take an export's hour=10 before its hour=9")
def test_an_exports_folders_are_read_in_the_order_of_the_version(shared_cluster, tmp_path):
    for hour in (9, 10):
        write(tmp_path / f"in/hour={hour}/a.parquet", x=[hour])
        shared_cluster.publish("hourly", tmp_path / "in")
    shared_cluster.run("export", "hourly", tmp_path / "out")
    assert pq.read_table(tmp_path / "out")["x"].to_pylist() == [9, 10]


@pytest.mark.xfail(strict=True, raises=pl.exceptions.ComputeError, reason="Polars has no infinity")
def test_a_lazy_frame_can_test_a_column_with_an_infinite_time(shared_cluster, tmp_path):
    rows = "(VALUES (1, DATE '2020-01-01'), (2, 'infinity')) t(id, until)"
    duckdb.sql(f"COPY (FROM {rows}) TO '{tmp_path}/a.parquet'")
    shared_cluster.publish("listings", tmp_path / "a.parquet")
    lazy = lacuna.connect(shared_cluster.host.config).scan_polars("listings")
    assert lazy.filter(pl.col("until") > dt.date(2027, 1, 1)).select("id").collect().rows() == [
        (2,)
    ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Polars limits each part instead")
def test_polars_counts_the_head_of_a_concatenation(shared_cluster, tmp_path):
    shared_cluster.publish("counted", write(tmp_path / "a.parquet", x=list(range(10))))
    lazy = lacuna.connect(shared_cluster.host.config).scan_polars("counted")
    assert pl.concat([lazy, lazy]).head(3).select(pl.len()).collect().item() == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Polars drops the order under a head")
def test_polars_keeps_the_order_of_a_frame_that_is_joined_to_its_head(shared_cluster, tmp_path):
    shared_cluster.publish("ordered", write(tmp_path / "a.parquet", ts=[1, 1, 2], j=[1, 2, 3]))
    lazy = lacuna.connect(shared_cluster.host.config).scan_polars("ordered")
    lazy = lazy.unique("ts", keep="first", maintain_order=True)
    for n in (10, 3):
        lazy = lazy.join(lazy.head(n).select("j"), on="j", how="semi", maintain_order="left")
    # The rows then differ from run to run, so the plan is what shows it every time.
    assert "maintain_order: false" not in lazy.explain()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Arrow takes the objects for integers"
)
def test_a_half_float_among_objects_keeps_its_fraction(shared_cluster):
    mine = {"x": np.array([np.float16(1.5), 2], dtype=object)}
    found = lacuna.connect(shared_cluster.host.config).sql("FROM mine", tables={"mine": mine})
    assert found.to_arrow()["x"].to_pylist() == [1.5, 2]
