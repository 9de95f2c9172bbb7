"""Known bugs of results and subscriptions. Each test asks for what should happen."""

import pytest

import lacuna
from support.publishing import write


def open_bug(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@open_bug("CSV has no spelling for it that every reader takes")
def test_csv_of_one_column_of_text_may_have_a_null(shared_cluster):
    done = shared_cluster.host.run("query", "SELECT NULL::TEXT", "--format=csv", check=False)
    assert done.returncode == 0


@open_bug("nothing tells the origins of a reader", lacuna.Stale)
def test_a_dataset_outlasts_its_versions_expiry(cluster, tmp_path):
    cluster.publish("t", write(tmp_path / "a.parquet", x=[1, 2]))
    dataset = lacuna.connect(cluster.host.config).dataset("t")
    cluster.publish("t", write(tmp_path / "b.parquet", x=[3]), "--replace-all")
    cluster.run("expire", "t", "--older-than=0", "--keep-last=1")
    assert dataset.to_table()["x"].to_pylist() == [1, 2]


@open_bug("joining the chunks would copy them")
def test_a_large_polars_frame_has_one_chunk(shared_cluster):
    host = lacuna.connect(shared_cluster.host.config)
    assert host.sql("SELECT range::TEXT FROM range(2_000_000)").to_polars().n_chunks() == 1
