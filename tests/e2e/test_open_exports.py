"""Known bugs of jobs that replace or archive days, or take exports. Each test is expected to fail."""

import pyarrow as pa
import pytest
from publishing import values, write
from test_exports_of_corrections import rewrite_by_symbol
from test_exports_published import rewritten_by_symbol


@pytest.mark.xfail(strict=True, reason="without times, a reused name looks like a correction")
def test_an_archive_without_times_takes_days_that_reuse_their_names(cluster, tmp_path):
    for day in (1, 2):
        for hour in (1, 2):
            write(tmp_path / f"lake/{hour}.parquet", x=[10 * day + hour])
        cluster.publish("today", tmp_path / "lake", "--replace-all")
        cluster.run("compact", "today")
        cluster.run("export", "today", tmp_path / f"out{day}")
        cluster.publish("archive", tmp_path / f"out{day}")
    assert values(cluster, "archive") == [11, 12, 21, 22]


@pytest.mark.xfail(strict=True, reason="an empty part of a merged file keeps its name")
def test_a_day_whose_empty_hour_was_merged_with_another_day_is_replaced(cluster, tmp_path):
    for name, days in (("a", [1]), ("b", []), ("c", [2])):
        write(tmp_path / f"lake/{name}.parquet", x=pa.array(days, pa.int64()))
    cluster.publish("t", tmp_path / "lake")
    cluster.run("compact", "t")
    cluster.publish("t", write(tmp_path / "b.parquet", x=[1, 1]), "--delete-where=x = 1")
    assert values(cluster, "t") == [1, 1, 2]


@pytest.mark.xfail(strict=True, reason="a file of a whole export can't tell that it came alone")
def test_one_file_of_an_export_stands_for_none_of_its_rewrites_inputs(cluster, tmp_path):
    lake = rewritten_by_symbol(cluster, "t", tmp_path, 3)
    cluster.run("export", "t", tmp_path / "export")
    cluster.publish("copy", tmp_path / "export/1s.parquet")
    refused = cluster.run("publish", "copy", lake, check=False).returncode != 0
    assert refused or values(cluster, "copy") == values(cluster, "t")


@pytest.mark.xfail(strict=True, reason="an export that is left out does not show that all is there")
def test_a_copy_that_took_both_halves_of_a_rewrite_takes_its_folder(cluster, tmp_path):
    rewrite_by_symbol(cluster, tmp_path)
    for number, flags in enumerate([["--where=sym <= 1"], ["--where=sym > 1"], []]):
        cluster.run("export", "t", tmp_path / f"out{number}", *flags)
        cluster.publish("copy", tmp_path / f"out{number}")
    cluster.publish("copy", tmp_path / "lake")
    assert len(values(cluster, "copy")) == 9
