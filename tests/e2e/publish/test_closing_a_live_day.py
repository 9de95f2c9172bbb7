"""What merges and re-sorts make of files that differ, and how they get past each other."""

import json

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.desk import Desk
from support.live_tables import MERGED_AT


@pytest.fixture
def desk(make_cluster, tmp_path):
    """Its table is live, has the row 0, and is merged only on demand."""
    desk = Desk(make_cluster(origin_settings={"merge": False}), tmp_path)
    desk.publish(desk.write("first.parquet", x=[0], note=["a"]))
    desk.run("live @ --on")
    return desk


def feed(desk, first, count=MERGED_AT):
    for x in range(first, first + count):
        desk.write(f"lake/{x:03}.parquet", x=[x], note=["odd" if x % 2 else None])
    desk.publish("./lake")


def names(desk):
    return desk.run("files @ --names").stdout.split()


def test_a_resort_makes_one_file_of_merged_and_small_ones_of_any_types(desk):
    feed(desk, 1)
    desk.run("merge @")
    desk.publish("--rename-column x=y")
    desk.publish(desk.write("wider.parquet", note=[None], y=[33.0], more=[1]))
    desk.run("compact @ --sort-by 'more NULLS LAST, -y'")
    assert len(names(desk)) == 1
    desk.publish("--remove 005.parquet")
    assert desk.column("y") == [x for x in range(33, -1, -1) if x != 5]
    assert desk.rows("SELECT _file, note FROM @ WHERE y = 7") == [("007.parquet", "odd")]


def test_a_resort_starts_again_if_a_merge_takes_its_files(desk):
    feed(desk, 1)
    with desk.slowly("compact @ --sort-by=-x") as resort:
        desk.run("merge @")
    assert resort.returncode == 0, resort.errors
    assert desk.column("x") == list(range(MERGED_AT, -1, -1))


def test_a_merge_keeps_what_only_some_files_record(desk):
    for x in range(1, 2 * MERGED_AT + 1):
        entries = {"feed": "cme", "batch": str(x)} | ({"raw": b"\xff"} if x == 2 else {})
        table = pa.table({"x": [x], "note": ["a"]}, metadata=entries)
        (desk.folder / "lake").mkdir(exist_ok=True)
        pq.write_table(table, desk.folder / f"lake/{x:03}.parquet")
        if x % MERGED_AT == 0:
            desk.publish("./lake")
            desk.run("merge @")
    desk.run("compact @ --sort-by x")
    desk.run("export @ ./out --where x>0")
    (exported,) = (desk.folder / "out").iterdir()
    recorded = pq.read_metadata(exported).metadata
    by_file = {f"{x:03}.parquet": {"batch": str(x)} for x in range(1, 2 * MERGED_AT + 1)}
    by_file["002.parquet"]["raw"] = {"base64": "/w=="}
    assert recorded[b"feed"] == b"cme"
    assert json.loads(recorded[b"metadata_by_file"]) == by_file


@pytest.mark.parametrize(("merge", "means"), [("merge", "--mark"), ("compact", "--no-mark")])
def test_rows_since_tells_new_rows_from_old_after_a_merge_and_corrections(desk, merge, means):
    for x in range(2, 2 * MERGED_AT + 2, 2):
        desk.write(f"lake/{x:03}.parquet", x=[x, x + 1], note=["a", "a"])
        if x == 60:
            desk.publish("./lake")
    desk.publish("./lake")
    desk.publish(f"{desk.write('fix.parquet', x=[62], note=['b'])} --by-values --upsert-by x")
    desk.run(f"{merge} @")
    since = "SELECT list(x) FROM rows_since('@', 3)"
    assert desk.rows(since) == [([62, 63, 64, 65],)]
    desk.publish(f"--delete-where 'x IN (4, 64)' {means}")
    for upkeep in ("log @", "erase @"):
        desk.run(upkeep)
        assert desk.rows(since) == [([62, 63, 65],)]


def test_a_compaction_that_erases_from_one_file_keeps_what_pandas_recorded(cluster, tmp_path):
    desk = Desk(cluster, tmp_path)
    times = pd.to_datetime(["2027-01-05"] * 3).tz_localize("America/New_York")
    grades = pd.Categorical(["hi", "lo", "lo"], ["lo", "hi"], ordered=True)
    for n in range(3):
        frame = pd.DataFrame({"id": [n, n + 10, n + 15], "ts": times, "grade": grades})
        frame.set_index("id").to_parquet(tmp_path / f"{n}.parquet")
        desk.publish(f"./{n}.parquet")
    desk.publish("--delete-where id=1 --mark")
    desk.run("compact @")
    desk.run("export @ ./out")
    (frame,) = map(pd.read_parquet, (tmp_path / "out").iterdir())
    assert (frame.index.name, str(frame.ts.dt.tz)) == ("id", "America/New_York")
    assert not frame.grade.cat.ordered
