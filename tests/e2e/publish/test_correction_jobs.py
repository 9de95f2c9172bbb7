"""Corrections as a daily job makes them: under the same names, staged, or beside other work."""

from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.tier import blob_paths
from support.delta_log import Log, Thinning, field
from support.desk import desk as desk
from support.publishing import listing, refusal, values, write
from support.step_relay import held_at_step


def marked_rows(cluster, table):
    return [file["marked_rows"] for file in listing(cluster, "files", table)["files"]]


def test_a_new_folder_with_an_earlier_corrections_name_and_bytes_is_in_doubt(
    shared_cluster, tmp_path
):
    cluster = shared_cluster

    def upsert(day, state):
        fix = write(tmp_path / day / "fix.parquet", symbol=["A"], state=[state])
        return "publish", "dated", fix.parent, "--by-values", "--upsert-by=symbol"

    cluster.publish("dated", write(tmp_path / "a.parquet", symbol=["A"], state=["open"]))
    cluster.run(*upsert("monday", "halted"))
    cluster.run(*upsert("tuesday", "open"), "--reapply")
    again = upsert("wednesday", "halted")
    assert "[rows_in_doubt]" in refusal(cluster, *again)
    cluster.run(*again, "--append")
    assert values(cluster, "dated", "state") == ["open"]
    cluster.run(*again, "--reapply")
    assert values(cluster, "dated", "state") == ["halted"]


def test_staged_keys_fail_once_their_name_is_another_columns(shared_cluster, tmp_path):
    cluster = shared_cluster
    cluster.publish("renamed", write(tmp_path / "a.parquet", id=[1, 2, 3], new_id=[3, 1, 2]))
    keys = write(tmp_path / "keys.parquet", id=[1])
    cluster.publish("renamed", "--delete-keys", keys, "--stage", tmp_path / "staged")
    cluster.publish("renamed", "--rename-column=id=old_id")
    cluster.publish("renamed", "--rename-column=new_id=id")
    assert "[table_changed]" in refusal(cluster, "commit", tmp_path / "staged")


def test_a_job_that_writes_to_one_path_may_have_many_empty_days(shared_cluster, tmp_path):
    cluster = shared_cluster
    cluster.publish("quiet", write(tmp_path / "a.parquet", id=[1, 2, 3], x=[0, 0, 0]))
    for day in ([1], [], [2], [], [3], [], []):
        ids = pa.array(day, pa.int64())
        cluster.publish(
            "quiet", write(tmp_path / "fix.parquet", id=ids, x=ids), "--by-values", "--upsert-by=id"
        )
    assert values(cluster, "quiet") == [1, 2, 3]


def test_the_same_bytes_correct_each_partition(shared_cluster, tmp_path):
    cluster = shared_cluster
    for day in range(4):
        write(tmp_path / f"lake/day={day}/a.parquet", id=[1, 2], x=[0, 0])
    cluster.publish("days", tmp_path / "lake")
    for day in range(4):
        fix = write(tmp_path / f"fixes/day={day}/fix.parquet", id=[1], x=[1])
        cluster.publish("days", fix, "--by-values", "--upsert-by=day,id")
    assert values(cluster, "days") == [0] * 4 + [1] * 4


def test_a_marked_row_does_not_fail_a_deletions_condition(shared_cluster, tmp_path):
    cluster = shared_cluster
    rows = pa.table({"x": ["1", "n/a", "7", "9", "n/a", "n/a", "9"]})
    pq.write_table(rows, tmp_path / "a.parquet", row_group_size=2)
    cluster.publish("codes", tmp_path / "a.parquet")
    assert "n/a" in refusal(cluster, "publish", "codes", "--delete-where=x::INT <> 7")
    cluster.publish("codes", "--delete-where=x = 'n/a'", "--mark")
    cluster.publish("codes", "--delete-where=x::INT <> 7")
    assert values(cluster, "codes") == ["7"]


def test_a_hosts_csv_of_tiny_decimals_serves_as_keys(shared_cluster, tmp_path):
    cluster = shared_cluster
    prices = pa.array(map(Decimal, ["0", "0.00000012", "5"]), pa.decimal128(18, 8))
    cluster.publish("prices", write(tmp_path / "a.parquet", price=prices))
    keys = tmp_path / "keys.csv"
    for inexact in ("1.5E-8", "1.23457E+5"):
        keys.write_text(f"price\n{inexact}\n")
        assert "[bad_key]" in refusal(cluster, "publish", "prices", "--delete-keys", keys)
    keys.write_text(cluster.host.run("query", "FROM prices WHERE price < 1", "--format=csv").stdout)
    cluster.publish("prices", "--delete-keys", keys)
    assert values(cluster, "prices", "price::INT") == [5]


def test_a_sync_marks_or_copies_as_it_is_told(shared_cluster, tmp_path):
    cluster = shared_cluster
    log = Log(tmp_path / "delta", field("id"), features=["deletionVectors"])
    log.commit(log.add("a.parquet", {"id": list(range(100))}))
    thinning = Thinning(log)
    for deleted, flag in (([0], "--no-mark"), ([0, 1], "--mark")):
        thinning.set("a.parquet", deleted)
        cluster.run("sync", "synced", log.root, flag)
        assert any(marked_rows(cluster, "synced")) == (flag == "--mark")
        assert values(cluster, "synced", "id") == list(range(len(deleted), 100))


@pytest.mark.release_only
def test_erase_keeps_its_copy_and_carries_a_mark_that_came_meanwhile(shared_cluster, tmp_path):
    cluster = shared_cluster
    cluster.publish("busy", write(tmp_path / "a.parquet", x=range(10)))
    cluster.publish("busy", "--delete-where=x IN (1, 2, 8)", "--mark")
    with held_at_step(cluster, 0, "erase", "busy", only="claim") as erase:
        assert erase.held
        cluster.publish("busy", "--delete-where=x = 5", "--mark")
    assert erase.returncode == 0, erase.errors
    assert marked_rows(cluster, "busy") == [1]
    assert values(cluster, "busy") == [0, 3, 4, 6, 7, 9]


@pytest.mark.parametrize("first_name_is_free", [False, True])
def test_upserting_again_mends_a_lost_file_under_its_second_name(
    cluster, tmp_path, first_name_is_free
):
    upsert = "t", tmp_path / "fixes", "--by-values", "--upsert-by=x"
    cluster.publish("t", write(tmp_path / "a.parquet", x=[1, 2, 3]))
    for keys in ([1], [2, 4]):
        write(tmp_path / "fixes/fix.parquet", x=keys)
        cluster.publish(*upsert)
    if first_name_is_free:
        cluster.publish("t", "--delete-where=x = 1")
    lost = listing(cluster, "files", "t")["files"][-1]["id"]
    cluster.origin.kill()
    [blob] = blob_paths(cluster.origin, f"{lost}.file")
    blob.unlink()
    cluster.origin.start()
    assert cluster.run("lost", "t", check=False).stdout
    cluster.publish(*upsert)
    assert blob.exists()
    assert not cluster.run("lost", "t").stdout


def test_a_lake_that_was_loaded_plainly_goes_on_by_upserts(desk):
    desk.write("lake/0.parquet", id=[1, 2], px=[0, 0])
    desk.publish("./lake")
    for px in (1, 2):
        desk.publish("./lake --by-values --upsert-by id --append")
        desk.write(f"lake/{px}.parquet", id=[1], px=[px])
        desk.publish("./lake --by-values --upsert-by id --append")
    assert sorted(desk.rows()) == [(1, 2), (2, 0)]


@pytest.mark.parametrize("flag", ["", "--add-column __index_level_0__"])
def test_the_row_numbers_of_a_filtered_frame_become_a_column_only_if_asked(desk, flag):
    frame = pd.read_parquet(desk.write("a.parquet", id=range(9), px=[0] * 9))
    desk.publish("./a.parquet")
    frame[frame.id.isin([1, 2, 7])].assign(px=1).to_parquet(desk.folder / "fix.parquet")
    desk.publish(f"./fix.parquet --by-values --upsert-by id {flag}")
    desk.run("compact @")
    desk.run("export @ ./out")
    assert desk.rows("FROM @ WHERE id = 7") == [(7, 1, 7) if flag else (7, 1)]
    assert len(pq.read_table(desk.folder / "out").columns) == 2 + bool(flag)
    assert pd.read_parquet(desk.folder / "out").px.sum() == 3
