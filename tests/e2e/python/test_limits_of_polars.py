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


def test_polars_counts_the_head_of_a_concatenation_as_it_does_of_its_own_frames(
    shared_cluster, tmp_path
):
    """Polars 1.44.2 gives 6 for both. See journal/polars-limits.md."""
    shared_cluster.publish("counted", write(tmp_path / "a.parquet", x=list(range(10))))
    lazy = lacuna.connect(shared_cluster.host.config).scan_polars("counted")
    own = pl.LazyFrame({"x": range(10)})
    ours, theirs = (pl.concat([part, part]).head(3) for part in (lazy, own))
    assert ours.select(pl.len()).collect().item() == theirs.select(pl.len()).collect().item()
    assert ours.collect()["x"].to_list() == [0, 1, 2]


def test_arrays_of_one_length_are_lists_until_they_are_cast(shared_cluster, tmp_path):
    book = pl.DataFrame({"bids": [[1.5, 1.25], [2.5, 2.25]]}, {"bids": pl.Array(pl.Float64, 2)})
    book.write_parquet(tmp_path / "book.parquet")
    shared_cluster.publish("book", tmp_path / "book.parquet")
    host = lacuna.connect(shared_cluster.host.config)
    lazy = host.scan_polars("book")
    assert lazy.collect_schema() == {"bids": pl.List(pl.Float64)}
    assert duckdb.sql(f"FROM '{tmp_path}/book.parquet'").types == ["DOUBLE[]"]
    assert lazy.cast(book.schema).collect().equals(book)
    matrix = host.sql("SELECT bids::DOUBLE[2] AS bids FROM book").to_numpy()["bids"]
    assert matrix.tolist() == book["bids"].to_list() and matrix.shape == (2, 2)
