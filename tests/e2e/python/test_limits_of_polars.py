"""What Polars itself gets wrong, or cannot hold. docs/limits.md lists these."""

import datetime as dt

import duckdb
import polars as pl
import pytest

import lacuna
from support.publishing import write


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
