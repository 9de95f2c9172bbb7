import duckdb
import pyarrow.parquet as pq
import pytest

from harness.program import run


def contents(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def one_row(folder, select):
    return duckdb.read_parquet(f"{folder}/*.parquet").query("ticks", select).fetchone()


def test_table_has_the_shape_asked_for_and_looks_like_ticks(tmp_path):
    run("generate", tmp_path, "--files", 3, "--row-groups", 5, "--rows", 1500)
    metadata = pq.read_metadata(tmp_path / "ticks-000002.parquet")
    assert (metadata.num_row_groups, metadata.num_rows, metadata.num_columns) == (5, 7500, 120)
    rows, unique, top_share, nulls, zeros, crossed = one_row(
        tmp_path,
        """SELECT count(*), count(DISTINCT seq), avg((symbol = 'AAPL')::INT),
                  avg((spread_23 IS NULL)::INT), avg((imbalance_21 = 0)::INT),
                  count(*) FILTER (NOT (bid < price AND price < ask)) FROM ticks""",
    )
    assert rows == unique == 22500
    assert 0.10 < top_share < 0.15
    assert 0.25 < nulls < 0.35
    assert 0 < zeros < 1
    assert crossed == 0


def test_a_later_run_continues_an_earlier_one_byte_for_byte(tmp_path):
    shape = ["--rows", 50, "--columns", 24]
    run("generate", tmp_path / "whole", "--files", 4, *shape)
    run("generate", tmp_path / "parts", "--files", 3, "--threads", 1, *shape)
    run("generate", tmp_path / "parts", "--files", 1, "--first-file", 3, *shape)
    run("generate", tmp_path / "other", "--files", 4, "--seed", 2, *shape)
    assert contents(tmp_path / "parts") == contents(tmp_path / "whole")
    assert contents(tmp_path / "other") != contents(tmp_path / "whole")


def test_time_rises_through_each_files_span(tmp_path):
    run("generate", tmp_path, "--files", 2, "--start", "2027-03-01T09:30:00", "--file-span", "1m")
    times = pq.read_table(tmp_path / "ticks-000001.parquet")["ts"].to_pylist()
    assert times == sorted(times)
    assert {time.isoformat(timespec="minutes") for time in times} == {"2027-03-01T09:31"}


def test_only_large_columns_have_large_chunks(tmp_path):
    shape = ["--files", 1, "--row-groups", 1, "--rows", 65536]
    run("generate", tmp_path, *shape, "--large-columns", "signal_16,signal_17")
    group = pq.read_metadata(tmp_path / "ticks-000000.parquet").row_group(0)
    sizes = [group.column(index).total_compressed_size for index in range(120)]
    assert all(450_000 < size < 550_000 for size in sizes[16:18])
    assert max(sizes[:16] + sizes[18:]) < 1000


def test_existing_files_are_kept(tmp_path):
    (tmp_path / "ticks-000001.parquet").write_text("mine")
    done = run("generate", tmp_path, "--files", 2, check=False)
    assert done.returncode == 1 and "ticks-000001.parquet" in done.stderr
    assert contents(tmp_path) == {"ticks-000001.parquet": b"mine"}


@pytest.mark.parametrize(
    "flag, value",
    [
        ("--columns", "0"),
        ("--row-groups", "40000"),
        ("--compression", "rar"),
        ("--start", "2027-02-30"),
        ("--start", "2027-02-03 soon"),
        ("--start", "2300-01-01"),
        ("--prefix", "../x"),
        ("--large-columns", "prise"),
    ],
)
def test_bad_options_are_named_and_nothing_is_written(tmp_path, flag, value):
    done = run("generate", tmp_path / "out", flag, value, check=False)
    assert done.returncode != 0 and value in done.stderr
    assert not (tmp_path / "out").exists()
