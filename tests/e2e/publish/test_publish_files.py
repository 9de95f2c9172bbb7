"""Files from any writer read through a host as they do in plain DuckDB; bad ones are refused."""

import datetime
import decimal
import os
import shutil

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.program import ROOT
from support import odd_files
from support.publishing import (
    as_text,
    assert_same_rows,
    columns,
    listing,
    names,
    plain_duckdb,
    refusal,
    values,
    write,
)
from support.sql import rows_of

SAMPLES = sorted(path.name for path in (ROOT.parent / "shared/parquet-testing").glob("*.parquet*"))

MIXED = pa.table(
    {
        "x": [1, 2, None, 4],
        "unsigned": pa.array([0, 2**64 - 1, 2**63, None], pa.uint64()),
        "real": [float("nan"), -0.0, float("inf"), None],
        "money": [decimal.Decimal("-1.25"), None, decimal.Decimal("9" * 30), decimal.Decimal(0)],
        "text": ["", "é" * 5000, None, "a"],
        "blob": [b"\xff" * 100, b"", None, b"\0"],
        "day": [datetime.date(1, 1, 1), datetime.date(9999, 12, 31), None, None],
        "zoned": pa.array([0, -1, None, 2**50], pa.timestamp("us", "Asia/Tokyo")),
        "list": [[1, None], [], None, [3]],
        "struct": [{"a": 1, "b": ["x"]}, None, {"a": None, "b": None}, {"a": 2, "b": []}],
    }
)


def by_duckdb(path, options):
    connection = plain_duckdb()
    connection.register("mixed", MIXED)
    extras = "uuid() AS id, INTERVAL 3 DAY AS span, MAP {'k': x} AS map, '[1]'::JSON AS json"
    connection.execute(f"COPY (SELECT *, {extras} FROM mixed) TO '{path}' ({options})")


WRITERS = {
    "pyarrow": lambda path: pq.write_table(MIXED, path, row_group_size=3),
    "pyarrow_v2": lambda path: pq.write_table(
        MIXED, path, data_page_version="2.0", compression="zstd", write_statistics=False
    ),
    "pyarrow_int96": lambda path: pq.write_table(MIXED, path, use_deprecated_int96_timestamps=True),
    "polars": lambda path: pl.from_arrow(MIXED).write_parquet(path, row_group_size=2),
    "duckdb": lambda path: by_duckdb(path, "FORMAT parquet"),
    "duckdb_v2": lambda path: by_duckdb(path, "PARQUET_VERSION v2, COMPRESSION brotli"),
} | {maker.__name__: maker for maker in odd_files.MAKERS}


def check_round_trip(cluster, table, path, tmp_path):
    """Published twice, the file also has to survive a compaction and an export."""
    first = cluster.publish(table, path)
    cluster.publish(table, shutil.copy(path, tmp_path / "again.parquet"), "--allow-duplicates")
    before = cluster.host.arrow(as_text(table))
    cluster.run("compact", table)
    assert len(names(cluster, table)) == 1
    assert cluster.host.arrow(as_text(table)).equals(before)
    cluster.run("export", table, tmp_path / "out", "--at", first)
    assert_same_rows(cluster, table, tmp_path / "out" / path.name, at=first)
    return tmp_path / "out" / path.name


@pytest.mark.parametrize("name", SAMPLES or ["absent"])
def test_a_sample_gives_the_values_that_pyarrow_reads(
    shared_cluster, parquet_testing, tmp_path, name
):
    path = parquet_testing / name
    table = f"sample_{SAMPLES.index(name)}"
    if name.endswith(".encrypted"):
        assert name in refusal(shared_cluster, "publish", table, path)
        return
    exported = check_round_trip(shared_cluster, table, path, tmp_path)
    if name == "int96_from_spark.parquet":  # pyarrow overflows too: see test_mending.py.
        return
    expected = pq.read_table(path)
    for found in (
        shared_cluster.host.arrow(f"FROM {table}", at=f"{table}@1"),
        pq.read_table(exported),
    ):
        assert found.column_names == expected.column_names
        if found.schema.types != expected.schema.types and name != "repeated_no_annotation.parquet":
            found = found.cast(expected.schema)
        assert repr(rows_of(found)) == repr(rows_of(expected))


@pytest.mark.parametrize("writer", WRITERS)
def test_written_files_give_the_same_rows(shared_cluster, tmp_path, writer):
    WRITERS[writer](tmp_path / "file.parquet")
    table, path = f"by_{writer}", tmp_path / "file.parquet"
    check_round_trip(shared_cluster, table, path, tmp_path)
    if writer == "pyarrow_int96":  # DuckDB would miss the zone.
        WRITERS["pyarrow"](path)
    assert_same_rows(shared_cluster, table, path, at=f"{table}@1")


def test_statistics_are_not_trusted(shared_cluster, tmp_path):
    odd_files.lying_statistics(tmp_path / "liar.parquet")
    shared_cluster.publish("liar", tmp_path / "liar.parquet")
    assert shared_cluster.host.rows("SELECT x FROM liar WHERE x = 150") == [[150]]
    assert names(shared_cluster, "liar", "--where", "x = 150") == ["liar.parquet"]
    assert names(shared_cluster, "liar", "--where", "x = 1000") == []


@pytest.mark.parametrize("zone", [None, "UTC"])
def test_bounds_keep_every_nanosecond(shared_cluster, tmp_path, zone):
    table = f"nanos_{zone}"
    for nanos in (1, 2, 3):
        write(
            tmp_path / f"{nanos}.parquet", x=[nanos], ts=pa.array([nanos], pa.timestamp("ns", zone))
        )
    shared_cluster.publish(table, tmp_path)
    assert columns(shared_cluster, table)[1][1] == ("TIMESTAMPTZ_NS" if zone else "TIMESTAMP_NS")
    condition = "ts = '1970-01-01 00:00:00.000000002'"
    assert shared_cluster.host.rows(f"SELECT x FROM {table} WHERE {condition}") == [[2]]
    assert names(shared_cluster, table, "--where", condition) == ["2.parquet"]


def test_a_sealed_file_keeps_its_identity(shared_cluster, tmp_path):
    source = write(tmp_path / "a.parquet", x=[1, 2])
    shared_cluster.publish("unsealed", source)
    shared_cluster.run("export", "unsealed", tmp_path / "out")
    sealed = tmp_path / "out/a.parquet"
    assert sealed.read_bytes() != source.read_bytes()
    shared_cluster.publish("sealed", sealed)
    assert values(shared_cluster, "sealed") == [1, 2]
    files = [listing(shared_cluster, "files", table)["files"] for table in ("sealed", "unsealed")]
    assert files[0] == files[1]


def test_a_name_is_never_a_pattern_and_the_file_is_never_touched(shared_cluster, tmp_path):
    folder = tmp_path / "x=9"
    write(folder / "a1.parquet", x=[0])
    odd_names = ["a*.parquet", "a[1].parquet", 'it\'s ~ "ü" ?.parquet.gz']
    paths = [write(folder / name, y=[i]) for i, name in enumerate(odd_names)]
    for path in paths:
        path.chmod(0o400)
    before = [(path.read_bytes(), path.stat().st_ctime_ns) for path in paths]
    shared_cluster.publish("patterns", *paths)
    assert shared_cluster.host.rows("FROM patterns") == [[0, 9], [1, 9], [2, 9]]
    assert names(shared_cluster, "patterns") == odd_names
    assert [(path.read_bytes(), path.stat().st_ctime_ns) for path in paths] == before
    assert len(os.listdir(folder)) == 4


def bad_files(folder):
    """Returns the cause that each must be refused with."""
    good = write(folder / "good.parquet", x=range(5000)).read_bytes()
    cases = {
        "empty.parquet": (b"", "not_parquet"),
        "text.parquet": (b"ts,price\n1,2\n" * 9, "not_parquet"),
        "cut.parquet": (good[: len(good) // 2], "truncated"),
        "secret.parquet": (b"PARE" + good[4:-4] + b"PARE", "encrypted"),
        "damaged.parquet": (good[:4] + b"\xff" * 200 + good[204:], "bad_chunk"),
    }
    for name, (content, _) in cases.items():
        (folder / name).write_bytes(content)
    return {name: cause for name, (_, cause) in cases.items()}


def test_a_bad_file_is_refused_by_name_and_cause(shared_cluster, tmp_path):
    for name, cause in bad_files(tmp_path).items():
        message = refusal(
            shared_cluster, "publish", "bad", tmp_path / "good.parquet", tmp_path / name
        )
        assert name in message and f"[{cause}]" in message and "good.parquet" not in message


def test_a_dry_run_lists_every_bad_file_and_stores_nothing(cluster, tmp_path):
    lake = tmp_path / "lake"
    causes = bad_files(lake) | {"words.parquet": "type_mismatch", "used.parquet": "name_in_use"}
    write(lake / "words.parquet", x=["one"])
    write(lake / "used.parquet", x=[2])
    token = cluster.publish("t", write(tmp_path / "used.parquet", x=[1]))

    def files_stored():
        return sorted(path for path in cluster.origin.data.rglob("*") if path.name != "pulse")

    stored = files_stored()

    done = cluster.run("publish", "t", lake, "--dry-run", check=False)
    assert done.returncode == 1 and "1 would be added, with 5,000 rows" in done.stdout
    lines = done.stderr.splitlines()[1:]
    assert len(lines) == len(causes)
    for name, cause in causes.items():
        assert any(name in line and line.endswith(f"[{cause}]") for line in lines), name

    estimate = listing(cluster, "publish", "t", lake / "good.parquet", "--dry-run")
    assert files_stored() == stored
    assert listing(cluster, "files", "t")["token"] == token
    cluster.publish("t", lake / "good.parquet")
    assert estimate["bytes"] == listing(cluster, "files", "t")["files"][-1]["bytes"]


@pytest.mark.parametrize("verb", ["publish", "sync"])
@pytest.mark.parametrize("upgraded", [False, True])
def test_an_import_resumes_only_what_this_release_has_read(cluster, tmp_path, verb, upgraded):
    file = write(tmp_path / "lake/a.parquet", x=[1])
    cut = file.with_name("b.parquet")
    cut.write_bytes(file.read_bytes()[:50])
    job = (
        verb,
        "resumed_" + verb * (1 + upgraded),
        file.parent,
        "--jobs=1",
        "--state-dir",
        tmp_path / "state",
    )
    refusal(cluster, *job)
    (log,) = (tmp_path / "state").rglob("*.staged")
    if upgraded:  # to the name that 0.2.0 gave it
        log.rename(log.with_name(log.name.split(".")[0] + ".staged"))
    cut.unlink()
    assert ("resuming: 1 of 1" in cluster.run(*job).stderr) != upgraded
