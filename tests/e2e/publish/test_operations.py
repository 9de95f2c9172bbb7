"""A publish adds, removes or replaces as its command says. One that can be read in two ways prints
the command for each."""

import os
import re
import shlex
import shutil
from datetime import datetime

import pytest

from support.kept.faults import cluster_of, unpack
from support.publishing import names, refusal, values, write


@pytest.fixture
def table(request):
    return "op_" + "".join(filter(str.isalnum, request.node.name.lower()))[-50:]


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


def in_order(cluster, table):
    return [x for (x,) in cluster.host.rows(f"SELECT x FROM {table}")]


def day(path, number, x=None, **more):
    return write(path, **more, ts=[datetime(2027, 1, number)], x=[x or number])


def follow(cluster, advice):
    for command in advice.split(" && "):
        words = shlex.split(command)[1:]
        del words[words.index("--config") : words.index("--config") + 2]
        cluster.run(*words)


def readings(cluster, table, *arguments):
    """The rows that each of a refusal's commands leaves. The table is then as before."""
    before = cluster.host.query(f"FROM {table}")["versions"][table]
    found = []
    for advice in re.findall(
        r"`(lacuna .*?)`", refusal(cluster, "publish", table, *arguments, "--rolled-back=take")
    ):
        follow(cluster, advice)
        found.append(in_order(cluster, table))
        cluster.run("rollback", table, before)
    return found


@pytest.fixture
def lake(cluster, table, tmp_path):
    """Three days are published, and the fourth is new. They have no times."""
    for number in (1, 2, 3, 4):
        write(tmp_path / f"the lake/day=0{number}/a.parquet", x=[number])
        if number == 3:
            cluster.publish(table, tmp_path / "the lake")
    return tmp_path / "the lake"


@pytest.mark.parametrize("flags", [[], ["--allow-duplicates"], ["--based-on=1"]])
def test_a_folder_that_has_the_removed_day_can_be_read_in_two_ways(cluster, table, lake, flags):
    found = readings(cluster, table, lake, "--remove=day=01/", *flags)
    assert found == [[2, 3, 4], [1, 2, 3, 4]]


def test_so_can_a_shells_list_of_its_files(cluster, table, lake):
    files = (*sorted(lake.glob("*/*")), "--base", lake)
    assert readings(cluster, table, *files, "--remove=day=01/") == [[2, 3, 4], [1, 2, 3, 4]]
    cluster.publish(table, *files, "--append", "--remove=day=01/", "--rolled-back=take")
    assert readings(cluster, table, *files) == [[2, 3, 4], [2, 3, 4, 1]]


@pytest.mark.parametrize("flags", [[], ["--append"]])
def test_a_late_file_in_the_removed_day_is_asked_about(cluster, table, lake, flags):
    write(lake / "day=01/late.parquet", x=[11])
    found = readings(cluster, table, lake, "--remove=day=01/", *flags)
    assert found == [[2, 3, 4], [1, 11, 2, 3, 4]]


def test_a_correction_beside_a_window_stays_one_on_either_reading(cluster, table, lake):
    write(lake / "day=02/a.parquet", x=[22])
    found = readings(cluster, table, lake, "--remove=day=01/", "--remove=day=02/a.parquet")
    assert found == [[22, 3, 4], [1, 22, 3, 4]]


@pytest.mark.parametrize("staged", [False, True])
@pytest.mark.parametrize("keeps_files", [False, True])
def test_a_window_loses_its_old_days_for_good(cluster, table, lake, keeps_files, staged):
    for oldest in (1, 2, 3):
        if not keeps_files:
            shutil.rmtree(lake / f"day=0{oldest}")
        write(lake / f"day=0{oldest + 3}/a.parquet", x=[oldest + 3])
        flags = ["--stage", lake.parent / "list"] * staged
        cluster.run("publish", table, lake, "--append", f"--remove=day=0{oldest}/", *flags)
        if staged:
            cluster.run("commit", lake.parent / "list")
        assert in_order(cluster, table) == [oldest + 1, oldest + 2, oldest + 3]
    cluster.publish(table, lake, "--append", "--remove=day=04/", "--remove=day=05/")
    cluster.publish(table, lake)
    assert in_order(cluster, table) == [6]


def test_a_window_may_go_by_a_condition(cluster, table, lake):
    assert readings(cluster, table, lake, "--delete-where=x < 2") == [[2, 3, 4], [1, 2, 3, 4]]


def test_such_a_window_deletes_at_every_run_from_its_first(cluster, table, tmp_path):
    write(tmp_path / "a.parquet", x=[-1, 1])
    for expected in ([-1, 1], [1]):
        cluster.publish(table, tmp_path, "--append", "--delete-where=x < 0")
        assert values(cluster, table) == expected


def test_a_job_that_allows_duplicates_is_asked_about_erased_rows(cluster, table, lake):
    cluster.publish(table, "--delete-where=x = 1")
    found = readings(cluster, table, lake, "--allow-duplicates")
    assert [sorted(rows) for rows in found] == [[2, 3, 4], [1, 2, 3, 4]]


def test_a_window_may_reuse_its_names(cluster, table, lake):
    write(lake / "day=01/a.parquet", x=[5])
    cluster.publish(table, lake / "day=01", "--base", lake, "--append", "--remove=day=01/")
    assert in_order(cluster, table) == [2, 3, 5]


def test_a_guarded_window_rewrites_nothing(cluster, table, lake):
    cluster.publish(table, lake, "--append", "--remove=day=01/", "--based-on=1")
    cluster.publish(table, lake / "day=01/a.parquet", "--base", lake, "--before=day=02/a.parquet")
    assert in_order(cluster, table) == [1, 2, 3, 4]


@pytest.mark.parametrize("compacted", [False, True])
def test_a_job_replaces_its_open_file_at_every_run(cluster, table, tmp_path, compacted):
    def run(*expected):
        cluster.publish(
            table, tmp_path, "--replace=open.parquet", "--copies=take", "--split-compacted"
        )
        assert in_order(cluster, table) == list(expected)
        if compacted:
            cluster.run("compact", table)

    write(tmp_path / "0.parquet", x=[0])
    growing = write(tmp_path / "open.parquet", x=[1])
    run(0, 1)
    run(0, 1)
    write(growing, x=[1, 2])
    cluster.publish(table, "--remove=0.parquet", "--split-compacted")
    write(tmp_path / "00.parquet", x=[-1])
    cluster.publish(table, tmp_path / "00.parquet", "--replace=open.parquet", "--split-compacted")
    run(-1, 1, 2)
    growing.rename(tmp_path / "1.parquet")
    write(growing, x=[3])
    run(-1, 1, 2, 3)


def test_a_grown_and_closed_file_keeps_its_place_wherever_it_is_listed(cluster, table, tmp_path):
    for name, x in {"h1": [1], "late": [2], "open": [3, 4]}.items():
        write(tmp_path / f"{name}.parquet", x=x)
    cluster.publish(table, tmp_path)
    for name, x in {"h0": [0], "h2": [3, 4, 5], "open": [6]}.items():
        write(tmp_path / f"{name}.parquet", x=x)
    cluster.publish(table, tmp_path, "--replace=open.parquet")
    assert in_order(cluster, table) == [1, 2, 3, 4, 5, 6, 0]


@pytest.mark.parametrize("flag", ["--remove", "--replace"])
@pytest.mark.parametrize(
    ("name", "has_times"), [("open", True), ("current", True), ("open", False)]
)
def test_closed_files_go_before_the_new_open_one(cluster, tmp_path, flag, name, has_times):
    def hours(file, *numbers):
        times = {"ts": [datetime(2027, 1, 1, hour) for hour in numbers]} if has_times else {}
        write(tmp_path / f"{file}.parquet", x=[float(hour) for hour in numbers], **times)

    table = f"closed_{flag[2:]}_{name}_{has_times:d}"
    hours("h0", 0)
    cluster.publish(table, tmp_path)
    hours(name, 1, 2)
    cluster.publish(table, tmp_path)
    hours("h1", 1, 2, 3)
    hours("h2", 4, 5)
    hours(name, 6)
    cluster.publish(table, tmp_path, flag, f"{name}.parquet")
    assert in_order(cluster, table) == list(range(7))


def test_a_short_window_with_a_growing_file_passes_over_a_gone_day(cluster, table, tmp_path):
    for day in (1, 2, 3):
        write(tmp_path / f"d={day}/a.parquet", x=[day])
    cluster.publish(table, tmp_path)
    cluster.publish(table, "--remove=d=1/")
    write(tmp_path / "d=3/a.parquet", x=[3, 4])
    cluster.publish(table, tmp_path, "--replace=d=3/a.parquet", "--remove=d=2/")
    assert in_order(cluster, table) == [3, 4]


@pytest.mark.parametrize("reading", [0, 1])
def test_a_refusal_at_commit_prints_whole_commands(cluster, table, lake, tmp_path, reading):
    cluster.run("publish", table, lake, "--remove=day=01/", "--stage", tmp_path / "a list")
    printed = re.findall(r"`(lacuna .*?)`", refusal(cluster, "commit", tmp_path / "a list"))
    follow(cluster, printed[reading])
    assert in_order(cluster, table) == [[2, 3, 4], [1, 2, 3, 4]][reading]


def test_a_copy_of_corrected_bytes_is_asked_about(cluster, table, lake):
    shutil.copy(lake / "day=03/a.parquet", lake / "day=03/a.old.parquet")
    write(lake / "day=03/a.parquet", x=[33])
    found = readings(cluster, table, lake, "--remove=day=03/a.parquet")
    assert [sorted(rows) for rows in found] == [[1, 2, 4, 33], [1, 2, 3, 4, 33]]


def test_a_correction_is_undone_by_replacing_it(cluster, table, lake):
    fixed = write(lake.parent / "day=01/fixed.parquet", x=[11])
    cluster.publish(table, fixed, "--replace=day=01/a.parquet")
    assert in_order(cluster, table) == [11, 2, 3]
    for flag in ("--remove", "--replace"):
        found = readings(cluster, table, lake, flag, "fixed.parquet")
        assert [sorted(rows) for rows in found] == [[2, 3, 4], [1, 2, 3, 4]]
    cluster.publish(table, lake / "day=01/a.parquet", "--base", lake, "--replace=fixed.parquet")
    assert in_order(cluster, table) == [1, 2, 3]


def test_a_mistyped_name_replaces_nothing(cluster, table, lake):
    fixed = write(lake.parent / "day=01/fixed.parquet", x=[11])
    for scope in ("--replace=day=01/b.parquet", "--replace=dya=01/", "--before=b.parquet"):
        assert "has no file of that name" in refusal(cluster, "publish", table, fixed, scope)
    refusal(cluster, "publish", table, "--replace=day=01/", code=2)


def test_a_replacement_doubles_no_file_that_stays(cluster, table, tmp_path):
    cluster.publish(table, *(write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2)))
    copy = write(tmp_path / "copy.parquet", x=[2])
    assert "rows_in_doubt" in refusal(cluster, "publish", table, copy, "--replace=1.parquet")


def test_a_rewrite_takes_the_place_of_its_list_and_keeps_its_names(cluster, table, tmp_path):
    cluster.publish(table, *(day(tmp_path / f"lake/{n}.parquet", n) for n in (1, 2, 3)))
    (tmp_path / "old.txt").write_text("1.parquet\n2.parquet\n")
    day(tmp_path / "out/a.parquet", 2, 20), day(tmp_path / "out/b.parquet", 1, 10)
    cluster.publish(table, tmp_path / "out", "--replace-list", tmp_path / "old.txt", "--based-on=1")
    cluster.publish(table, tmp_path / "lake")
    assert in_order(cluster, table) == [20, 10, 3]
    later = day(tmp_path / "1.parquet", 9)
    assert "--allow-duplicates`" in refusal(cluster, "publish", table, later)


@pytest.mark.parametrize("removal", ["--remove=9.parquet", "--delete-where=x = 9"])
def test_a_place_that_bounds_do_not_prove_is_asked_for(cluster, table, tmp_path, removal):
    cluster.publish(table, *(day(tmp_path / f"{n}.parquet", n) for n in (6, 9, 12)))
    found = readings(cluster, table, day(tmp_path / "5.parquet", 5), removal)
    assert found == [[6, 12, 5], [6, 5, 12]]


def test_an_expiry_does_not_place_a_new_day(cluster, table, tmp_path):
    def file(number, month):
        return day(tmp_path / f"{number}.parquet", number, expiry=[datetime(2027, month, 1)])

    cluster.publish(table, file(1, 3), file(2, 4))
    assert readings(cluster, table, file(3, 3), "--remove=1.parquet") == [[2, 3], [3, 2]]


@pytest.mark.parametrize("sort", [[], ["--sort-by=x"]])
def test_a_late_file_goes_before_a_merged_one_or_its_part(cluster, table, tmp_path, sort):
    cluster.publish(table, *(write(tmp_path / f"lake/{x}.parquet", x=[x]) for x in (2, 4, 6)))
    cluster.run("compact", table, *sort)
    late = {x: write(tmp_path / f"{x}.parquet", x=[x]) for x in (0, 1, 5)}
    cluster.publish(table, late[0], "--before", *names(cluster, table))
    assert "--split-compacted" in refusal(cluster, "publish", table, late[5], "--before=6.parquet")
    for x in (1, 5):
        cluster.publish(table, late[x], f"--before={x + 1}.parquet", "--split-compacted")
    cluster.publish(table, tmp_path / "lake")
    assert in_order(cluster, table) == [0, 1, 2, 4, 5, 6]
    assert values(cluster, f"rows_since('{table}', 2)") == [0, 1, 5]
    cluster.publish(table, "--remove=4.parquet", "--split-compacted")
    assert in_order(cluster, table) == [0, 1, 2, 5, 6]


def test_a_scope_doubles_no_rows_that_stay_outside_it(cluster, table, tmp_path):
    folder = write(tmp_path / "lake/mon/a.parquet", x=[2, 1]).parent
    job = (table, folder, "--base", folder.parent, "--replace=mon/")
    cluster.publish(*job)
    rewritten = write(tmp_path / "sorted.parquet", x=[1, 2])
    cluster.publish(table, rewritten, "--replace=mon/", "--based-on=1")
    cluster.publish(*job)
    assert values(cluster, table) == [1, 2]
    (folder / "a.parquet").unlink()
    shutil.copy(rewritten, folder / "moved.parquet")
    assert "rows_in_doubt" in refusal(cluster, "publish", *job)


def test_a_new_file_in_another_subfolder_takes_no_corrections_place(cluster, table, tmp_path):
    for name, x in (("a/1", 1), ("b/1", 10), ("a/2", 2), ("b/2", 20)):
        cluster.publish(table, write(tmp_path / f"{name}.parquet", x=[x]), "--base", tmp_path)
    write(tmp_path / "a/3.parquet", x=[3]), write(tmp_path / "b/1.parquet", x=[11])
    cluster.publish(table, tmp_path, "--replace=b/1.parquet")
    assert in_order(cluster, table) == [1, 11, 2, 20, 3]


def test_a_shells_list_brings_nothing_back_though_no_file_stays(cluster, table, tmp_path):
    files = [write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2, 3)]
    cluster.publish(table, files[0])
    for old in (1, 2):
        cluster.publish(table, *files[: old + 1], "--append", f"--remove={old}.parquet")
    assert values(cluster, table) == [3]
    write(files[2], x=[33])
    for flag in ("--replace", "--remove"):
        found = readings(cluster, table, *files[1:], flag, "3.parquet")
        assert [sorted(rows) for rows in found] == [[33], [2, 33]]


def test_a_named_file_is_moved(cluster, table, tmp_path):
    files = [write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2, 3)]
    cluster.publish(table, *files)
    found = readings(cluster, table, files[0], "--remove=1.parquet", "--append")
    assert found == [[2, 3], [2, 3, 1]]
    cluster.publish(table, files[2], "--replace=3.parquet", "--before=2.parquet")
    cluster.publish(table, files[0], "--replace=1.parquet", "--append")
    assert in_order(cluster, table) == [3, 2, 1]


@pytest.mark.parametrize("by_name", [False, True])
def test_each_partition_of_a_scope_keeps_its_place(cluster, table, lake, by_name):
    for number in (1, 3):
        write(lake.parent / f"new/day=0{number}/b.parquet", x=[10 * number])
    scope = [f"--replace=day=0{number}/{'a.parquet' * by_name}" for number in (1, 3)]
    cluster.publish(table, lake.parent / "new", *scope)
    assert in_order(cluster, table) == [10, 2, 30]


def test_a_scope_is_not_empty_if_its_rows_are_under_other_names(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "old/day=5/a.parquet", x=[1]).parent)
    basis = cluster.publish(
        table,
        write(tmp_path / "old/mon/a.parquet", x=[2]),
        "--base",
        tmp_path / "old",
        "--allow-column-changes",
    )
    cluster.publish(
        table, write(tmp_path / "b.parquet", x=[3]), "--replace=mon/", "--based-on", basis
    )
    for folder, why in (("day=5", "has the values of"), ("mon", "were rewritten")):
        again = write(tmp_path / f"{folder}-again/{folder}/c.parquet", x=[4]).parents[1]
        assert why in refusal(cluster, "publish", table, again, f"--replace={folder}/")


def test_two_first_runs_do_not_both_fill_a_scope(cluster, table, lake):
    for x in (5, 6):
        folder = write(lake.parent / f"{x}/day=09/{x}.parquet", x=[x]).parents[1]
        cluster.run("publish", table, folder, "--replace=day=09/", "--stage", folder / "list")
    cluster.run("commit", lake.parent / "5/list")
    assert "[file_replaced]" in refusal(cluster, "commit", lake.parent / "6/list")


def test_the_number_of_a_store_does_not_place_its_new_day(cluster, table, tmp_path):
    for x, name in enumerate(("mon", "tue", "wed")):
        for store in (1, 2):
            write(tmp_path / f"{name}/store={store}/a.parquet", x=[float(x)])
        if name == "tue":
            cluster.publish(table, tmp_path)
    shutil.rmtree(tmp_path / "mon")
    found = readings(cluster, table, tmp_path, "--remove=mon/")
    assert found[0] == [1, 1, 2, 2]


def test_closing_the_only_file_brings_no_withdrawn_one_back(cluster, table, tmp_path):
    write(tmp_path / "bad.parquet", x=[-1])
    cluster.publish(table, write(tmp_path / "open.parquet", x=[1]).parent)
    cluster.publish(table, "--remove=bad.parquet")
    (tmp_path / "open.parquet").unlink()
    write(tmp_path / "1.parquet", x=[1, 2])
    found = readings(cluster, table, tmp_path, "--replace=open.parquet")
    assert [sorted(rows) for rows in found] == [[1, 2], [-1, 1, 2]]


def test_ids_of_one_width_keep_the_order_of_their_bytes(cluster, table, tmp_path):
    for x in range(20):
        write(tmp_path / f"seg-{x:04x}.parquet", x=[x])
    (tmp_path / "run-1.log").touch()
    cluster.publish(table, tmp_path)
    assert in_order(cluster, table) == list(range(20))


def test_a_removed_file_stays_out_wherever_it_moves(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "new/a.parquet", x=[1]).parents[1])
    cluster.publish(table, "--remove=new/a.parquet")
    (tmp_path / "new").rename(tmp_path / "done")
    cluster.publish(table, tmp_path)
    assert values(cluster, table) == []


def test_the_export_of_a_rewrite_that_repeated_an_output_is_taken(cluster, table, tmp_path):
    def rewrite(night, evens, basis):
        folder = write(tmp_path / f"w{night}/{night}a.parquet", x=evens).parent
        write(folder / f"{night}b.parquet", x=[11])
        scope = [f"--replace={name}" for name in names(cluster, table)]
        cluster.publish(table, folder, *scope, "--based-on", basis)

    rewrite(1, [10], cluster.publish(table, write(tmp_path / "a.parquet", x=[10, 11])))
    cluster.publish(table, write(tmp_path / "b.parquet", x=[20]))
    rewrite(2, [10, 20], cluster.run("compact", table, "--sort-by=x").stdout.strip())
    cluster.run("export", table, tmp_path / "out")
    cluster.publish(f"{table}2", tmp_path / "out")
    assert values(cluster, f"{table}2") == [10, 11, 20]


def test_a_deletion_brings_no_misread_file_back(tmp_path):
    lake = unpack("4b03eac-remedies", tmp_path) / "lake"
    with cluster_of(tmp_path) as cluster:
        cluster.publish("plain", "--remove=day=5/")
        job = ("publish", "plain", lake / "day=5", "--base", lake, "--delete-where=x = 63")
        assert "[already_published]" in refusal(cluster, *job)
        assert 50 not in values(cluster, "plain")


def test_numbers_in_names_are_in_order_of_value(cluster, table, tmp_path):
    for x in range(24):
        write(tmp_path / f"hour={x // 12 + 9}/part-{x % 12}.parquet", x=[x])
    cluster.publish(table, tmp_path)
    assert in_order(cluster, table) == list(range(24))


def test_lost_and_found_is_passed_over(cluster, table, tmp_path):
    write(tmp_path / "a.parquet", x=[1])
    write(tmp_path / "lost+found/#1234", x=[2])
    os.symlink("nowhere", tmp_path / "lost+found/unreadable.parquet")
    assert "under lost+found" in cluster.run("publish", table, tmp_path).stderr
    assert values(cluster, table) == [1]
