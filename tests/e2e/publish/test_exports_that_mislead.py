"""Other readers get a version's rows from an export, or an error."""

import polars
import pyarrow.parquet as pq
import pytest

from support.publishing import write
from support.step_relay import held_at_step


def test_an_export_that_was_stopped_is_not_read_as_fewer_rows(cluster, tmp_path):
    for x in range(5):
        write(tmp_path / "lake" / f"{x}.parquet", x=[x])
    cluster.publish("t", tmp_path / "lake")
    out = tmp_path / "out"
    with held_at_step(cluster, 6, "export", "t", out, "--jobs=1", only="ranges") as process:
        assert process.held
        process.kill()
    # As if it had been stopped between two files.
    for path in out.glob(".lacuna-export/*"):
        if path.name != "0.parquet":
            path.unlink()
    assert polars.read_parquet(out / ".lacuna-export/0.parquet")["x"].to_list() == [0]
    with pytest.raises(polars.exceptions.PolarsError):
        polars.read_parquet(out)
    cluster.run("export", "t", out)
    assert polars.read_parquet(out)["x"].to_list() == list(range(5))


def test_text_that_a_folder_would_turn_into_null_goes_into_the_files(cluster, tmp_path):
    write(tmp_path / "lake/s=%5F_HIVE_DEFAULT_PARTITION__/a.parquet", id=[1])
    write(tmp_path / "lake/s=abc/a.parquet", id=[2])
    cluster.publish("t", tmp_path / "lake")
    cluster.run("export", "t", tmp_path / "out")
    assert pq.read_table(tmp_path / "out")["s"].to_pylist() == ["__HIVE_DEFAULT_PARTITION__", "abc"]
