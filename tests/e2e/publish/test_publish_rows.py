"""No row goes in twice, comes back from the dead, or is left out in silence."""

import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.publishing import listing, names, refusal, values, write


@pytest.fixture
def table(request):
    return "rows_" + "".join(filter(str.isalnum, request.node.name.lower()))


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


SIGNS = {
    "Delta": ["_delta_log/00000000000000000000.json"],
    "Iceberg": ["metadata/v2.gz.metadata.json"],
    "Hudi": [".hoodie/hoodie.properties"],
    "Paimon": ["schema/schema-0", "snapshot/LATEST"],
}


def test_a_ducklake_file_is_refused_by_its_name(cluster, table, tmp_path):
    write(tmp_path / "main/trades/ducklake-0197a1b2.parquet", x=[1])
    assert "DuckLake" in refusal(cluster, "publish", table, tmp_path)
    cluster.publish(table, tmp_path, "--plain-files")
    assert values(cluster, table) == [1]


@pytest.mark.parametrize("name", SIGNS)
def test_a_table_format_is_refused_from_above_and_from_within(cluster, table, tmp_path, name):
    inner = tmp_path / "lake/db/trades"
    file = write(inner / "data/day=1/part-0.parquet", x=[1])
    for sign in SIGNS[name]:
        (inner / sign).parent.mkdir(parents=True, exist_ok=True)
        (inner / sign).write_text("{}")
    (tmp_path / "link").symlink_to(file.parent)
    for path in (tmp_path / "lake", inner, file.parent, file, tmp_path / "link"):
        message = refusal(cluster, "publish", table, path)
        assert name in message and "table_format" in message and str(inner) in message
    for flags in (["--dry-run"], ["--stage", tmp_path / "list"]):
        assert name in refusal(cluster, "publish", table, inner, *flags)
    cluster.publish(table, file, "--plain-files")
    cluster.publish(table, write(tmp_path / "lake/db/plain/a.parquet", x=[2]).parent)
    assert values(cluster, table) == [1, 2]


def test_a_folder_named_metadata_is_not_iceberg(cluster, table, tmp_path):
    write(tmp_path / "metadata/a.parquet", x=[1])
    (tmp_path / "metadata/feed.metadata.json").write_text("{}")
    cluster.publish(table, tmp_path)
    assert values(cluster, table) == [1]


def test_hidden_parquet_files_get_a_note_and_other_hidden_files_do_not(cluster, table, tmp_path):
    plain = write(tmp_path / "AAA.parquet", x=[1])
    pq.write_metadata(pq.read_schema(plain), tmp_path / "_common_metadata")
    for name in ("_SUCCESS", ".AAA.parquet.crc", "._AAA.parquet"):
        (tmp_path / name).write_text("not Parquet")
    assert cluster.run("publish", table, tmp_path).stderr == ""
    hidden = [".IDX.parquet", "_IDX.parquet", "_old/deep/000000_0"]
    for x, name in enumerate(hidden, 2):
        write(tmp_path / name, x=[x])
    assert "leaving out 3 Parquet files" in cluster.run("publish", table, tmp_path).stderr
    done = cluster.run("publish", table, tmp_path, *(tmp_path / name for name in hidden))
    assert done.stderr == "" and values(cluster, table) == [1, 2, 3, 4]


def test_a_file_and_then_its_folder(cluster, table, tmp_path):
    first, second = (write(tmp_path / f"sym=A/{x}.parquet", x=[x]) for x in (1, 2))
    cluster.publish(table, first, "--base", tmp_path)
    cluster.publish(table, second)
    assert listing(cluster, "publish", table, tmp_path, "--dry-run")["files_new"] == 0
    done = cluster.run("publish", table, tmp_path)
    assert values(cluster, table) == [1, 2] and "under another name" in done.stderr
    cluster.run("compact", table)
    write(tmp_path / "sym=A/3.parquet", x=[3])
    cluster.publish(table, tmp_path)
    assert values(cluster, table) == [1, 2, 3]
    cluster.publish(table, second, "--base", tmp_path, "--allow-duplicates")
    assert values(cluster, table) == [1, 2, 2, 3]
    cluster.run("check", table)


def test_a_latest_link_yields_to_what_it_points_at(cluster, table, tmp_path):
    write(tmp_path / "day=1/p.parquet", x=[1])
    write(tmp_path / "day=2/p.parquet", x=[2])
    write(tmp_path / "z.parquet", x=[3])
    (tmp_path / "current").symlink_to("day=2")
    (tmp_path / "latest.parquet").symlink_to("z.parquet")
    for flags in ([], ["--replace-all", "--id=again"], ["--replace-all", "--id=again"]):
        cluster.publish(table, tmp_path, "--copies=skip", *flags)
        assert names(cluster, table) == ["day=1/p.parquet", "day=2/p.parquet", "z.parquet"]


def test_equal_bytes_in_different_partitions_are_different_data(cluster, table, tmp_path):
    for sym in "ABC":
        write(tmp_path / f"sym={sym}/p.parquet", x=[1])
    # The table has no such column yet, so this row's is null. It still stands for B alone.
    cluster.publish(table, tmp_path / "sym=B/p.parquet", "--base", tmp_path / "sym=B")
    cluster.publish(table, tmp_path)
    assert values(cluster, table, "sym") == ["A", "C", None]
    cluster.publish(table, "--drop-column", "sym")
    write(tmp_path / "sym=D/p.parquet", x=[1])
    cluster.publish(table, tmp_path)
    assert values(cluster, table) == [1] * 4


def test_a_file_from_elsewhere_may_be_that_of_any_partition(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "p.parquet", x=[1]))
    for sym in "ABC":
        write(tmp_path / f"lake/sym={sym}/p.parquet", x=[1])
    assert "rows_in_doubt" in refusal(cluster, "publish", table, tmp_path / "lake")
    cluster.publish(
        table, tmp_path / "lake", "--remove=p.parquet", "--append", "--allow-duplicates"
    )
    cluster.publish(table, tmp_path / "lake")
    assert values(cluster, table, "sym") == ["A", "B", "C"]


def test_hours_with_no_rows_all_go_in(cluster, table, tmp_path):
    for hour in (1, 2):
        cluster.publish(table, write(tmp_path / f"{hour}.parquet", x=pa.array([], pa.int64())))
    assert len(names(cluster, table)) == 2
    cluster.run("compact", table)
    cluster.run("check", table)


def test_a_removed_file_can_come_back_and_a_file_can_be_renamed(cluster, table, tmp_path):
    file = write(tmp_path / "a.parquet", x=[1])
    copy = shutil.copy(file, tmp_path / "b.parquet")
    cluster.publish(table, file, write(tmp_path / "other.parquet", x=[2]))
    cluster.publish(table, copy, "--remove=a.parquet", "--before=a.parquet", "--allow-duplicates")
    assert names(cluster, table) == ["b.parquet", "other.parquet"]
    cluster.run("compact", table)
    cluster.publish(table, "--remove", "b.parquet")
    cluster.publish(table, file, "--replace", file.name)
    assert values(cluster, table) == [1, 2]


def test_a_correction_that_has_another_files_bytes_must_be_asked_for(cluster, table, tmp_path):
    cluster.publish(table, *(write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2)))
    correction = (write(tmp_path / "2.parquet", x=[1]), "--remove", "2.parquet")
    assert "rows_in_doubt" in refusal(cluster, "publish", table, *correction)
    cluster.publish(table, *correction, "--allow-duplicates")
    assert values(cluster, table) == [1, 1]


def test_a_rollback_forgets_what_came_after(cluster, table, tmp_path):
    first = cluster.publish(table, write(tmp_path / "a.parquet", x=[1]))
    cluster.publish(table, write(tmp_path / "b.parquet", x=[2]))
    cluster.run("rollback", table, first)
    cluster.publish(table, write(tmp_path / "c.parquet", x=[2]), "--allow-duplicates")
    assert values(cluster, table) == [1, 2]


def test_staged_lists_that_overlap(cluster, table, tmp_path):
    file = write(tmp_path / "lake/a/1.parquet", x=[1])
    cluster.run("publish", table, file, "--stage", tmp_path / "one")
    cluster.run("publish", table, tmp_path / "lake", "--stage", tmp_path / "all")
    cluster.publish(
        table, "--staged", tmp_path / "one", "--staged", tmp_path / "all", "--copies=skip"
    )
    assert values(cluster, table) == [1]


def resort_into(cluster, table, folder, outputs, *flags):
    files = [write(folder / f"out/{name}.parquet", x=x) for name, x in outputs.items()]
    basis = listing(cluster, "log", table)[0]["token"]
    cluster.publish(table, *files, *flags, "--based-on", basis)


@pytest.mark.parametrize("names_of", ["ab", "st"])
def test_resorts_there_and_back_lose_nothing(cluster, table, tmp_path, names_of):
    hours = {"a": [2, 1], "b": [4, 3]}
    ordered = dict(zip(names_of, map(sorted, hours.values()), strict=True))
    files = [write(tmp_path / f"{name}.parquet", x=x) for name, x in hours.items()]
    cluster.publish(table, *files)
    for outputs in (ordered, hours, ordered, hours):
        resort_into(cluster, table, tmp_path, outputs, "--replace-all")
        assert values(cluster, table) == [1, 2, 3, 4]
    assert "outside_scope" in refusal(cluster, "publish", table, "--remove=a.parquet")
    cluster.publish(table, files[0])
    assert values(cluster, table) == [1, 2, 3, 4]


def test_a_resort_keeps_equal_outputs(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "a.parquet", x=[1, 1]))
    resort_into(cluster, table, tmp_path, {"s": [1], "t": [1]}, "--replace-all")
    assert values(cluster, table) == [1, 1]


def test_an_hourly_job_replayed_after_a_resort_of_the_whole_table(cluster, table, tmp_path):
    hours = [write(tmp_path / f"{x}.parquet", x=[x + 10, x]) for x in (1, 2)]
    cluster.publish(table, *hours)
    cluster.run("compact", table)
    for rows in ([1, 2, 11, 12], [12, 11, 2, 1]):
        resort_into(cluster, table, tmp_path, {"all": rows}, "--replace-all")
        assert "rows_in_doubt" in refusal(cluster, "publish", table, *hours)
        cluster.publish(table, *hours, "--append")
        assert values(cluster, table) == [1, 2, 11, 12]


@pytest.mark.parametrize("merged", [False, True])
def test_a_first_sync_brings_back_deleted_rows(cluster, table, tmp_path, merged):
    for x in (1, 2):
        write(tmp_path / f"{x}.parquet", x=[x, x + 10])
    cluster.publish(table, tmp_path)
    if merged:
        cluster.run("compact", table)
    cluster.publish(table, "--delete-where", "x = 11")
    cluster.run("sync", table, tmp_path, "--take-over")
    assert values(cluster, table) == [1, 2, 11, 12]


def test_a_sync_ends_what_a_resort_stood_for(cluster, table, tmp_path):
    lake = tmp_path / "lake"
    hours = [write(lake / f"{name}.parquet", x=x) for name, x in (("a", [1]), ("b", [3, 2]))]
    cluster.publish(table, lake)
    resort_into(cluster, table, tmp_path, {"a": [1], "b": [2, 3]}, "--replace-all")
    cluster.run("sync", table, lake, "--take-over")
    cluster.publish(table, "--remove=b.parquet")
    cluster.publish(table, hours[1], "--replace=b.parquet")
    assert values(cluster, table) == [1, 2, 3]


@pytest.mark.parametrize("gone", ["x % 10 = 1", "x % 10 < 3"])
@pytest.mark.parametrize("how", ["alone", "merged", "sorted together", "re-sorted"])
def test_an_hour_that_lost_all_its_rows_does_not_come_back(cluster, table, tmp_path, how, gone):
    lake = tmp_path / "lake"
    hours = [write(lake / f"{x}.parquet", x=[x + 10, x]) for x in (1, 2)]
    cluster.publish(table, lake)
    if how == "re-sorted":
        resort_into(cluster, table, tmp_path, {"a": [1, 11], "b": [2, 12]}, "--replace-all")
    elif how != "alone":
        cluster.run("compact", table, *["--sort-by=x"] * (how != "merged"))
    cluster.publish(table, "--delete-where", gone)
    left = values(cluster, table)
    assert left == ([2, 12] if gone == "x % 10 = 1" else [])

    write(lake / "3.parquet", x=[30])
    shutil.copy(hours[0], lake / "copy.parquet")
    assert "leaving out" in cluster.run("publish", table, lake, "--copies=skip").stderr
    assert values(cluster, table) == [*left, 30]

    cluster.publish(table, hours[0], "--allow-duplicates")
    assert values(cluster, table) == sorted([*left, 1, 11, 30])
    assert cluster.run("check", table).returncode == 0
    if how != "re-sorted":  # There the other output, whose bounds it overlaps, still stands for it.
        cluster.publish(table, "--remove=1.parquet")
        cluster.publish(table, hours[0], "--replace=1.parquet")
        assert values(cluster, table) == sorted([*left, 1, 11, 30])


def test_a_merged_file_that_lost_rows_is_replaced_with_itself(cluster, table, tmp_path):
    hours = [write(tmp_path / f"{x}.parquet", x=[x, x + 10]) for x in (1, 2)]
    cluster.publish(table, *hours)
    cluster.run("compact", table)
    cluster.publish(table, "--delete-where", "x = 11")
    cluster.publish(table, hours[0], "--remove=1.parquet")
    assert values(cluster, table) == [1, 2, 11, 12]
