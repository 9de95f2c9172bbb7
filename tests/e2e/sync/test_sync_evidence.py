"""A sync acts only on what it has seen for sure, and a file that it reads again means what it did."""

import contextlib
import shutil
import time

import pyarrow as pa
import pytest

from support.delta_log import Log, field, roaring, z85
from support.lakes import both, parquet
from support.publishing import columns, refusal, start, values, write

pytest_plugins = ["support.lakes"]


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture
def table(request):
    return "".join(filter(str.isalnum, request.node.name.lower()))[:120]


@pytest.mark.parametrize("command", [["sync"], ["publish", "--replace-all"]])
def test_a_bucket_folder_with_only_a_readme_empties_no_table(lake, command):
    lake.put("1.parquet", parquet(x=[1]))
    lake.put("README", b"This folder holds the ticks.")
    lake.sync()
    lake.delete("1.parquet")
    done = lake.cluster.run(
        command[0], lake.name, lake.url, *command[1:], env=lake.env, check=False
    )
    assert done.returncode == 1 and "no Parquet file" in done.stderr
    assert values(lake.cluster, lake.name) == [1]
    lake.put("part-0", parquet(x=[2]))
    lake.sync()
    assert values(lake.cluster, lake.name) == [2]


@both
def test_half_a_copy_is_not_the_source(lake):
    for x in range(4):
        lake.put(f"{x}.parquet", parquet(x=[x]))
    first = lake.sync()
    lake.url += "-copy"
    for x in range(3):
        lake.put(f"{x}.parquet", parquet(x=[x]))
    assert "--take-over" in lake.refusal()
    lake.put("3.parquet", parquet(x=[3]))
    assert lake.sync() != first


@pytest.mark.parametrize("order", [["--sort-by=x"], []])
@pytest.mark.parametrize("edit", ["--rename-column=px=old", "--drop-column=px"])
def test_files_that_were_merged_with_one_that_leaves_keep_their_columns(
    cluster, table, tmp_path, edit, order
):
    for x in (1, 2, 3):
        write(tmp_path / f"day=7/{x}.parquet", x=[x], px=[10 * x])
    cluster.run("sync", table, tmp_path)
    cluster.run("compact", table, *order)
    cluster.run("publish", table, edit, "--rename-column=day=session")
    cluster.run("publish", table, "--add-column=px")
    write(
        tmp_path / "session=8/4.parquet",
        x=[4],
        px=[4000],
        **({"old": [40]} if "old" in edit else {}),
    )
    cluster.run("sync", table, tmp_path)
    for gone in (1, 2):
        expected = cluster.host.rows(f"FROM {table} WHERE x > {gone} ORDER BY x")
        (tmp_path / f"day=7/{gone}.parquet").unlink()
        cluster.run("sync", table, tmp_path)
        assert cluster.host.rows(f"FROM {table} ORDER BY x") == expected
        cluster.run("compact", table)
    assert cluster.host.rows(f"SELECT x, px, session FROM {table} ORDER BY x") == [
        [3, None if "old" in edit else 30, 7],
        [4, 4000, 8],
    ]


@pytest.mark.parametrize("how", ["one merged file leaves", "all are new", "replace-all"])
def test_chosen_names_and_types_outlast_the_tables_files(cluster, table, tmp_path, how):
    for x in (1, 2):
        write(tmp_path / f"code=10/{x}.parquet", x=[x], size=[x])
    command = "publish" if how == "replace-all" else "sync"
    cluster.run(command, table, tmp_path, "--rename-column=size=qty")
    cluster.run("publish", table, "--partition-type=code=VARCHAR")
    cluster.run("compact", table)
    expected = columns(cluster, table)
    (tmp_path / "code=10/1.parquet").unlink()
    if how != "one merged file leaves":
        write(tmp_path / "code=10/2.parquet", x=[5], size=[2])
    cluster.run(command, table, tmp_path, *["--replace-all"] * (how == "replace-all"))
    assert columns(cluster, table) == expected
    assert cluster.host.rows(f"SELECT qty, code FROM {table}") == [[2, "10"]]


@pytest.mark.parametrize("fault", ["missed", "seen twice"])
def test_a_listing_during_which_a_file_moved_makes_no_version(lake, fault):
    lake.put("a/1.parquet", parquet(x=[1]))
    lake.put("z/late.parquet", parquet(x=[7]))
    first = lake.sync()
    if fault == "missed":
        lake.delete("z/late.parquet")
        lake.spy.after_listing = lambda: lake.put("a/late.parquet", parquet(x=[7]))
    else:
        lake.put("a/late.parquet", parquet(x=[7]))
        lake.spy.after_listing = lambda: lake.delete("z/late.parquet")
    assert lake.sync() != first
    assert values(lake.cluster, lake.name) == [1, 7]


def test_a_folder_that_grows_during_every_listing_is_synced(lake):
    lake.put("0.parquet", parquet(x=[0]))

    def grow(x=1):
        lake.put(f"{x}.parquet", parquet(x=[x]))
        lake.spy.after_listing = lambda: grow(x + 1)

    lake.spy.after_listing = grow
    lake.sync()
    assert values(lake.cluster, lake.name) == [0]


@pytest.mark.parametrize("command", ["sync", "publish"])
@pytest.mark.parametrize("log", ["_delta_log", "metadata", "_spark_metadata"])
def test_a_log_that_cannot_be_examined_is_not_an_absent_one(cluster, table, tmp_path, command, log):
    write(tmp_path / "lake/day=1/1.parquet", x=[1])
    (tmp_path / "lake" / log).symlink_to(log)  # Any look at it fails, even for root.
    message = refusal(cluster, command, table, tmp_path / "lake/day=1")
    assert log in message and "can't examine" in message
    if log == "_delta_log":
        assert "can't examine" in refusal(cluster, command, table, tmp_path / "lake")
    cluster.run(command, table, tmp_path / "lake/day=1", "--plain-files")


def test_two_dots_after_a_link_lead_where_linux_leads(cluster, table, tmp_path):
    write(tmp_path / "app/lake/a.parquet", x=[1])
    write(tmp_path / "v2/lake/a.parquet", x=[2])
    (tmp_path / "v2/bin").mkdir()
    (tmp_path / "app/bin").symlink_to("../v2/bin")
    (tmp_path / "app/today").write_text("notes")
    above = f"{tmp_path}/app/./bin/.."
    cluster.run("sync", table, f"{above}/lake")
    assert values(cluster, table) == [2]
    cluster.run(
        "publish", f"{table}2", f"{above}/lake", f"--base={above}", f"--stage={above}/today"
    )
    assert (tmp_path / "app/today").read_text() == "notes"
    assert (tmp_path / "v2/today").exists()


def test_metadata_that_nests_without_end_is_refused(cluster, table, tmp_path):
    Log(tmp_path, field("x"))
    deep = "[" * 100_000 + "]" * 100_000
    (tmp_path / f"_delta_log/{1:020}.json").write_text(
        '{"protocol":{"minReaderVersion":3,"readerFeatures":' + deep + "}}\n"
    )
    assert "over 500 deep" in refusal(cluster, "sync", table, tmp_path)


def test_a_folder_that_its_own_export_has_replaced_comes_to_rest(cluster, table, tmp_path):
    lake = tmp_path / "lake"
    for x in (1, 2):
        write(lake / f"{x}.parquet", x=[x])
    cluster.run("sync", table, lake)
    cluster.run("compact", table)
    write(lake / "3.parquet", x=[3])
    cluster.run("sync", table, lake)
    shutil.rmtree(lake)
    cluster.run("export", table, lake)
    assert len({cluster.run("sync", table, lake).stdout for _ in range(3)}) == 1
    assert values(cluster, table) == [1, 2, 3]


def test_watch_tells_of_several_bad_files_once(cluster, table, tmp_path):
    write(tmp_path / "lake/good.parquet", x=[1])
    (tmp_path / "bad").mkdir()
    for number in range(6):
        (tmp_path / f"bad/{number}.parquet").write_bytes(b"PAR1 and then nothing sound")
    with contextlib.ExitStack() as stack:
        watch = start(
            cluster, "sync", table, tmp_path / "lake", "--watch", "--interval=10ms", "--jobs=2"
        )
        stack.callback(watch.kill)
        watch.stdout.readline()
        (tmp_path / "bad").rename(tmp_path / "lake/bad")
        assert "nothing was committed" in watch.stderr.readline()
        time.sleep(2)
        watch.terminate()
        # Two jobs begin with two files, either of which may be named alone.
        assert watch.stderr.read().count("nothing was committed") <= 1


def vector(*rows):
    data, count = roaring(list(rows))
    return {
        "storageType": "i",
        "pathOrInlineDv": z85(data),
        "sizeInBytes": len(data),
        "cardinality": count,
    }


@pytest.mark.parametrize("restored", [(2,), (2, 3, 4)], ids=["smaller", "larger"])
def test_a_row_that_a_restore_brings_back_is_new_even_after_an_optimize(
    cluster, table, tmp_path, restored
):
    log = Log(tmp_path, field("x"), features=["deletionVectors"])
    log.commit(log.add("a.parquet", {"x": range(6)}, deletionVector=vector(1, 2)))
    seen = cluster.run("sync", table, tmp_path).stdout.strip()
    info = [{"commitInfo": {"operation": "RESTORE"}}] * (len(restored) > 2)
    gone = {"path": "a.parquet", "dataChange": True, "deletionVector": vector(1, 2)}
    log.commit(*info, {"remove": gone}, log.add("a.parquet", deletionVector=vector(*restored)))
    gone |= {"dataChange": False, "deletionVector": vector(*restored)}
    left = [x for x in range(6) if x not in restored]
    log.commit({"remove": gone}, log.add("b.parquet", {"x": left}, dataChange=False))
    cluster.run("sync", table, tmp_path)
    assert [1] in cluster.host.rows(f"FROM rows_since('{table}', '{seen}')")


@both
def test_folders_above_the_source_give_values_as_they_do_to_a_publish(lake):
    lake.url += "/date=2027-01-05/raw/sym=A"
    lake.put("1.parquet", parquet(x=[1]))
    lake.sync()
    lake.put("hour=9/2.parquet", parquet(x=[2]))
    second = lake.sync("--allow-column-changes")
    sql = f"SELECT x, date::VARCHAR, sym FROM {lake.name} ORDER BY x"
    assert lake.cluster.host.rows(sql) == [[1, "2027-01-05", "A"], [2, "2027-01-05", "A"]]
    assert lake.sync() == second

    lake.url = lake.url.replace("sym=A", "sym=B")
    lake.put("1.parquet", parquet(x=[1]))
    lake.put("hour=9/2.parquet", parquet(x=[2]))
    assert "--take-over" in lake.refusal()
    lake.sync("--take-over")
    assert values(lake.cluster, lake.name, "sym") == ["B", "B"]


def test_a_file_that_loses_a_row_keeps_its_place(cluster, table, tmp_path):
    def rows(*pairs):
        return {
            "ts": pa.array([ts for ts, _ in pairs], pa.timestamp("us", "UTC")),
            "x": [x for _, x in pairs],
        }

    log = Log(tmp_path, field("ts", "timestamp"), field("x"), features=["deletionVectors"])
    log.commit(log.add("a.parquet", rows((1, 1), (2, 2), (5, 3)), modificationTime=1))
    log.commit(log.add("b.parquet", rows((3, 4), (5, 5)), modificationTime=2))
    cluster.run("sync", table, tmp_path)
    log.commit(
        {"remove": {"path": "a.parquet"}},
        log.add("a.parquet", deletionVector=vector(0), modificationTime=1),
    )
    cluster.run("sync", table, tmp_path)
    assert cluster.host.rows(f"SELECT x FROM {table}") == [[2], [3], [4], [5]]


@pytest.mark.parametrize("later", [[], [30]], ids=["all merged", "one stays"])
def test_merged_files_that_are_read_again_keep_their_order(cluster, table, tmp_path, later):
    log = Log(tmp_path, field("x"), features=["deletionVectors"])
    for x, name in [(0, "f3"), (10, "9a"), (20, "1c")]:
        log.commit(log.add(f"{name}.parquet", {"x": [x, x + 1]}))
        cluster.run("sync", table, tmp_path)
    cluster.run("compact", table)
    for x in later:
        log.commit(log.add("00.parquet", {"x": [x]}))
        cluster.run("sync", table, tmp_path)
    log.commit({"remove": {"path": "9a.parquet"}}, log.add("9a.parquet", deletionVector=vector(0)))
    cluster.run("sync", table, tmp_path)
    assert cluster.host.rows(f"SELECT x FROM {table}") == [[x] for x in [0, 1, 11, 20, 21, *later]]


def test_a_lakes_new_file_follows_the_merged_ones_that_are_read_again(cluster, table, tmp_path):
    log = Log(tmp_path, field("x"))
    for x, name in enumerate(["f3", "9a", "7c"]):
        log.commit(log.add(f"{name}.parquet", {"x": [x]}))
        cluster.run("sync", table, tmp_path)
    cluster.run("compact", table)
    log.commit({"remove": {"path": "f3.parquet"}})
    log.commit(log.add("1c.parquet", {"x": [3]}))
    cluster.run("sync", table, tmp_path)
    assert cluster.host.rows(f"SELECT x FROM {table}") == [[1], [2], [3]]


def test_a_folders_merged_files_keep_their_order_when_one_leaves(cluster, table, tmp_path):
    for x, name in enumerate("dcba"):
        write(tmp_path / f"{name}.parquet", x=[x])
        cluster.run("sync", table, tmp_path)
    cluster.run("compact", table)
    (tmp_path / "c.parquet").unlink()
    cluster.run("sync", table, tmp_path)
    assert cluster.host.rows(f"SELECT x FROM {table}") == [[0], [2], [3]]


def test_a_sort_key_may_be_renamed_and_dropped_at_the_source(cluster, table, tmp_path):
    k, n = field("k", id=1), field("n", id=3)
    log = Log(
        tmp_path,
        k,
        field("s", id=2),
        n,
        features=["columnMapping"],
        **{"delta.columnMapping.mode": "name"},
    )
    log.commit(log.add("1.parquet", {"col-1": [0], "col-2": [0], "col-3": [0]}))
    cluster.run("sync", table, tmp_path, "--sort-by=s,n")
    rows = {"col-1": [3, 2, 1], "col-2": [9, 8, 7], "col-3": [1, 2, 3]}
    log.commit(log.schema(k, field("sym", id=2), n), log.add("2.parquet", rows, modificationTime=1))
    cluster.run("sync", table, tmp_path)
    log.commit(log.schema(k, n))
    cluster.run("sync", table, tmp_path)
    log.commit(log.add("3.parquet", {"col-1": [5, 4], "col-3": [2, 1]}, modificationTime=2))
    cluster.run("sync", table, tmp_path)
    assert cluster.host.rows(f"SELECT k FROM {table}") == [[k] for k in range(6)]
    cluster.run("compact", table)


def test_a_delta_log_beside_icebergs_metadata_may_be_left_over(cluster, table, tmp_path):
    log = Log(tmp_path, field("x"))
    log.commit(log.add("a.parquet", {"x": [1]}))
    (tmp_path / "metadata").mkdir()
    iceberg = tmp_path / "metadata/v3.metadata.json"
    iceberg.write_text('{"properties": {}}')
    assert "both a Delta log and Iceberg" in refusal(cluster, "sync", table, tmp_path)
    first = cluster.run("sync", table, tmp_path / "_delta_log").stdout
    assert values(cluster, table) == [1]
    iceberg.write_text('{"properties": {"delta-version": "1"}}')
    assert cluster.run("sync", table, tmp_path).stdout == first


@pytest.mark.parametrize("awaited", [False, True])
@pytest.mark.parametrize("edit", ["--rename-column=px=old", "--drop-column=px"])
def test_new_folders_above_the_source_move_no_values_unasked(
    cluster, table, tmp_path, edit, awaited
):
    write(tmp_path / "lake/1.parquet", x=[1], px=[10])
    cluster.run("sync", table, tmp_path / "lake")
    cluster.run("publish", table, edit)
    cluster.run("publish", table, "--add-column=px")
    write(tmp_path / "lake/2.parquet", x=[2], px=[20], **({"old": [2]} if "old" in edit else {}))
    if not awaited:
        cluster.run("sync", table, tmp_path / "lake")
    moved = tmp_path / "day=7"
    moved.symlink_to("lake")
    if "old" in edit:
        assert "old values of 'px'" in refusal(cluster, "sync", table, moved)
        cluster.run("sync", table, tmp_path / "lake")
        assert cluster.host.rows(f"SELECT px FROM {table} ORDER BY x") == [[None], [20]]
    cluster.run("sync", table, moved, *["--take-over"] * ("old" in edit))
    assert cluster.host.rows(f"SELECT px, day FROM {table} ORDER BY x") == [[10, 7], [20, 7]]


def test_a_link_to_the_source_does_not_take_away_its_folders_values(cluster, table, tmp_path):
    source = write(tmp_path / "day=7/1.parquet", x=[1]).parent
    (tmp_path / "current").symlink_to(source)
    cluster.run("sync", table, source)
    assert "other column=value folders" in refusal(cluster, "sync", table, tmp_path / "current")
    assert cluster.host.rows(f"SELECT x, day FROM {table}") == [[1, 7]]
