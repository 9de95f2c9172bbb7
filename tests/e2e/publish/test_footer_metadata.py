"""What a writer recorded in a footer outlives every rewrite, or a note says what does not."""

import datetime as dt

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.publishing import names, values, write

NOON = pd.Timestamp("2027-01-05 12:00", tz="America/New_York")


@pytest.fixture
def table(request):
    return "".join(filter(str.isalnum, request.node.name.lower()))[-60:].lstrip("0123456789")


def put(path, rows, **entries):
    rows = pa.table(rows)
    rows = rows.replace_schema_metadata((rows.schema.metadata or {}) | entries)
    path.parent.mkdir(exist_ok=True)
    pq.write_table(rows, path)
    return path


def frame(first, count, **more):
    times = pd.DatetimeIndex(
        [NOON + pd.Timedelta(hours=first + i) for i in range(count)], name="ts"
    )
    return pd.DataFrame({"x": range(first, first + count), "spare": 0} | more, index=times)


def recorded(folder, key):
    """Both as Arrow's readers show it, and as others do."""
    files = sorted(folder.rglob("*.parquet"))
    found = [(pq.read_schema(file).metadata or {}).get(key) for file in files]
    assert found == [(pq.read_metadata(file).metadata or {}).get(key) for file in files]
    return found


@pytest.mark.parametrize("flags", [(), ("--sort-by=x",)])
def test_files_merge_only_with_those_that_record_the_same(shared_cluster, table, tmp_path, flags):
    for x in range(4):
        put(tmp_path / f"in/{x}.parquet", {"x": [x]}, instrument="AB"[x // 2])
    shared_cluster.publish(table, tmp_path / "in")
    assert "differ in 'instrument' stay" in shared_cluster.run("compact", table, *flags).stderr
    shared_cluster.run("export", table, tmp_path / "out")
    assert recorded(tmp_path / "out", b"instrument") == [b"A", b"B"]
    files = sorted((tmp_path / "out").iterdir())
    assert [pq.read_table(file)["x"].to_pylist() for file in files] == [[0, 1], [2, 3]]


def test_an_entry_is_dropped_only_when_it_is_named(shared_cluster, table, tmp_path):
    for x in range(3):
        put(tmp_path / f"in/{x}.parquet", frame(x, 1), written=str(x), venue="X")
    shared_cluster.publish(table, tmp_path / "in")
    shared_cluster.run("compact", table, "--drop-metadata", "venue")
    assert len(names(shared_cluster, table)) == 3
    shared_cluster.run("compact", table, "--drop-metadata", "written")
    shared_cluster.run("export", table, tmp_path / "out")
    assert recorded(tmp_path / "out", b"written") == [None]
    assert recorded(tmp_path / "out", b"venue") == [b"X"]
    pd.testing.assert_frame_equal(pd.read_parquet(tmp_path / "out"), frame(0, 3))


def test_zones_and_notes_on_fields_keep_files_apart(shared_cluster, table, tmp_path):
    kinds = [("Asia/Tokyo", "yen"), ("Europe/Paris", "yen"), ("Asia/Tokyo", "sen")]
    for x, (zone, unit) in enumerate(kinds):
        field = pa.field("x", pa.int64(), metadata={"unit": unit})
        schema = pa.schema([field, ("ts", pa.timestamp("us", zone))])
        put(tmp_path / f"in/{x}.parquet", pa.table({"x": [x], "ts": [x]}, schema))
    shared_cluster.publish(table, tmp_path / "in")
    assert "'ARROW:schema'" in shared_cluster.run("compact", table).stderr
    assert "both Asia/Tokyo and Europe/Paris" in shared_cluster.run("export", table, tmp_path / "out").stderr  # fmt: skip
    files = sorted((tmp_path / "out").iterdir())
    units = [pq.read_schema(file).field("x").metadata[b"unit"] for file in files]
    assert units == [b"yen", b"yen", b"sen"]
    assert pl.read_parquet(tmp_path / "out")["x"].to_list() == [0, 1, 2]


def test_frames_of_any_length_merge_and_keep_their_zone(shared_cluster, table, tmp_path):
    for first, count in ((0, 1), (1, 2), (3, 3)):
        put(tmp_path / f"in/{first}.parquet", frame(first, count).reset_index())
        shared_cluster.publish(table, tmp_path / "in")
        assert "apart" not in shared_cluster.run("compact", table).stderr
    assert len(names(shared_cluster, table)) == 1
    shared_cluster.run("export", table, tmp_path / "out")
    pd.testing.assert_frame_equal(pd.read_parquet(tmp_path / "out"), frame(0, 6).reset_index())


@pytest.mark.parametrize("counts", [(3, 300), (100, 100)], ids=["widths", "total"])
def test_merged_categories_outgrow_their_codes(shared_cluster, table, tmp_path, counts):
    for n, count in enumerate(counts):
        grades = pd.Categorical([f"{n}-{i}" for i in range(count)])
        put(tmp_path / f"in/{n}.parquet", pd.DataFrame({"grade": grades}))
    shared_cluster.publish(table, tmp_path / "in")
    shared_cluster.run("compact", table)
    assert len(names(shared_cluster, table)) == 1
    shared_cluster.run("export", table, tmp_path / "out")
    assert len(pd.read_parquet(tmp_path / "out")["grade"].cat.categories) == sum(counts)
    assert pl.read_parquet(tmp_path / "out")["grade"].n_unique() == sum(counts)


STEPS = {
    "drop": (("publish", "--drop-column=spare"), lambda rows: rows.drop(columns="spare")),
    "rename": (("publish", "--rename-column=ts=at"), lambda rows: rows.rename_axis("at")),
    "delete": (("publish", "--delete-where=x = 0"), lambda rows: rows[1:]),
    "sort": (("compact", "--sort-by=x DESC"), lambda rows: rows[::-1]),
}


@pytest.mark.parametrize("step", STEPS)
@pytest.mark.parametrize("converted", [False, True])
def test_a_frame_comes_back_after_a_rewrite(shared_cluster, table, tmp_path, step, converted):
    rows = frame(0, 3, **{"wait": pd.Timedelta(1, "ns")} if converted else {})
    shared_cluster.publish(table, put(tmp_path / "a.parquet", rows, instrument="A"))
    (command, flag), expected = STEPS[step]
    shared_cluster.run(command, table, flag)
    shared_cluster.run("export", table, tmp_path / "out")
    assert recorded(tmp_path / "out", b"instrument") == [b"A"]
    pd.testing.assert_frame_equal(pd.read_parquet(tmp_path / "out"), expected(rows))
    assert "America/New_York" in str(pl.read_parquet(tmp_path / "out").schema)


@pytest.mark.parametrize("flags", [(), ("--sort-by=x",), ("--keep-encoding",)])
def test_a_converted_file_keeps_its_metadata_and_goes_in_once(
    shared_cluster, table, tmp_path, flags
):
    rows = frame(
        0, 5000, wait=pd.Timedelta(1, "ns"), grade=pd.Categorical(["b"] * 5000, ["b", "a"])
    )
    shared_cluster.publish(table, put(tmp_path / "in/a.parquet", rows, instrument="A"), *flags)
    shared_cluster.publish(table, tmp_path / "in")
    shared_cluster.run("export", table, tmp_path / "out")
    assert recorded(tmp_path / "out", b"instrument") == [b"A"]
    found = pd.read_parquet(tmp_path / "out")
    pd.testing.assert_frame_equal(found, rows, check_categorical=flags != ("--sort-by=x",))
    assert values(shared_cluster, table, "count(*)") == [5000]


@pytest.mark.parametrize("flag", ["--sort-by=x DESC", "--delete-where=x = 0"])
def test_categories_claim_no_order_that_they_have_lost(shared_cluster, table, tmp_path, flag):
    grades = [f"grade {i:05}" for i in range(20_000)]  # Which re-encoding could store in less.
    rows = pd.DataFrame({"x": range(20_000), "grade": pd.Categorical(grades, grades[::-1], True)})
    shared_cluster.publish(table, put(tmp_path / "a.parquet", rows))
    shared_cluster.run("export", table, tmp_path / "first")
    pd.testing.assert_frame_equal(pd.read_parquet(tmp_path / "first"), rows)
    done = shared_cluster.run("compact" if "sort" in flag else "publish", table, flag)
    assert "categories of 'grade' lose their order" in done.stderr
    shared_cluster.run("export", table, tmp_path / "out")
    found = pd.read_parquet(tmp_path / "out")
    assert not getattr(found["grade"].dtype, "ordered", False)
    assert list(found["grade"]) == [grades[x] for x in found["x"]]


def test_a_polars_enum_keeps_its_order_in_polars_and_claims_none_elsewhere(
    shared_cluster, table, tmp_path
):
    kind = pl.Enum(["lo", "mid", "hi"])
    rows = pl.DataFrame({"x": range(600), "e": pl.Series(["lo", "hi", "mid"] * 200, dtype=kind)})
    rows.write_parquet(tmp_path / "a.parquet")
    shared_cluster.publish(table, tmp_path / "a.parquet")
    shared_cluster.publish(table, "--delete-where=x = 0")
    shared_cluster.run("export", table, tmp_path / "out")
    assert pl.read_parquet(tmp_path / "out").schema["e"] == kind
    assert not pd.read_parquet(tmp_path / "out")["e"].cat.ordered


def test_a_file_without_the_column_gets_its_zone(shared_cluster, table, tmp_path):
    put(tmp_path / "in/0.parquet", {"x": [0]})
    nested = pa.array([[{"at": 1}]], pa.list_(pa.struct({"at": pa.timestamp("us", "Asia/Tokyo")})))
    put(tmp_path / "in/1.parquet", {"x": [1], "fills": nested})
    shared_cluster.publish(table, tmp_path / "in")
    shared_cluster.run("export", table, tmp_path / "out")
    assert pq.read_table(tmp_path / "out").schema.field("fills").type == nested.type
    assert pl.read_parquet(tmp_path / "out")["x"].to_list() == [0, 1]


def test_a_rewrite_for_polars_keeps_the_zones_that_it_can_read(shared_cluster, table, tmp_path):
    offset = dt.timezone(dt.timedelta(hours=5, minutes=30))
    rows = pd.DataFrame({"ts": [NOON], "local": [NOON.tz_convert(offset)]})
    shared_cluster.publish(table, put(tmp_path / "a.parquet", rows))
    assert "zone +05:30" in shared_cluster.run("export", table, tmp_path / "out").stderr
    assert pl.read_parquet(tmp_path / "out").schema["ts"].time_zone == "America/New_York"
    assert pd.read_parquet(tmp_path / "out").astype(str).equals(rows.astype(str))


def test_what_a_rewrite_cannot_keep_is_named(shared_cluster, table, tmp_path):
    key = "org.apache.spark.sql.parquet.row.metadata"
    rows = {"x": [1], "spare": [1], "grade": pa.array(["a"]).dictionary_encode()}
    shared_cluster.publish(table, put(tmp_path / "a.parquet", rows, **{key: "{}"}))
    shared_cluster.publish(table, "--drop-column=spare")
    notes = shared_cluster.run("export", table, tmp_path / "out").stderr
    assert key in notes and "categories of 'grade'" in notes
    assert recorded(tmp_path / "out", key.encode()) == [None]


@pytest.mark.parametrize(
    "entry", ['{"columns": []}', '{"columns": [{"name": "x", "metadata": 3}]}']
)
def test_an_odd_entry_of_pandas_stops_nothing(shared_cluster, table, tmp_path, entry):
    for x in range(2):
        put(tmp_path / f"in/{x}.parquet", {"x": [x], "spare": [0]}, pandas=entry + " " * x)
    write(tmp_path / "in/2.parquet", x=[2], spare=[0])
    shared_cluster.publish(table, tmp_path / "in", "--drop-column=spare")
    shared_cluster.run("compact", table)
    shared_cluster.run("export", table, tmp_path / "out")
    assert pl.read_parquet(tmp_path / "out")["x"].to_list() == [0, 1, 2]
