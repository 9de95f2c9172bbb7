"""A file is left out only if the table has its rows, or the user took that very file out."""

import shutil
from datetime import datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.publishing import columns, listing, refusal, values, write


@pytest.fixture
def table(request):
    return "out_" + "".join(filter(str.isalnum, request.node.name.lower()))[-50:]


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


def in_order(cluster, table, column="x"):
    return [value for (value,) in cluster.host.rows(f"SELECT {column} FROM {table}")]


def day(folder, number, x=None, name=None):
    times = [datetime(2027, 1, number, hour) for hour in (9, 17)]
    return write(folder / f"{name or number}.parquet", ts=times, x=[x or number] * 2)


def test_a_guarded_correction_brings_nothing_else_back(cluster, table, tmp_path):
    lake = tmp_path / "lake"
    for number in range(1, 6):
        day(lake, number)
    cluster.publish(table, lake)
    cluster.publish(table, "--remove=2.parquet")
    cluster.publish(table, "--delete-where=x = 3")
    basis = cluster.publish(table, day(tmp_path, 4, 40, "fixed"), "--remove=4.parquet")
    day(lake, 1, 10)
    day(lake, 6)
    cluster.publish(table, lake, "--remove=1.parquet", "--based-on", basis)
    assert in_order(cluster, table)[::2] == [10, 40, 5, 6]


def test_an_output_that_was_once_removed_is_not_lost_from_a_rewrite(cluster, table, tmp_path):
    for name, x in (("a", [1, 3]), ("b", [2, 4])):
        write(tmp_path / f"out/{name}.parquet", x=x)
    cluster.publish(table, tmp_path / "out")
    whole = write(tmp_path / "whole.parquet", x=[1, 2, 3, 4])
    basis = cluster.publish(table, whole, "--remove=a.parquet", "--remove=b.parquet")
    rewrite = ("--remove=whole.parquet", "--based-on", basis)
    assert "rows_in_doubt" in refusal(cluster, "publish", table, tmp_path / "out", *rewrite)
    cluster.publish(table, *(tmp_path / "out").iterdir(), *rewrite)
    assert values(cluster, table) == [1, 2, 3, 4]


@pytest.mark.parametrize("staged", [False, True])
def test_a_partition_is_overwritten_with_an_earlier_edition(cluster, table, tmp_path, staged):
    def edition(name, x):
        return write(tmp_path / f"{name}/day=5/{name}.parquet", x=x).parent.parent

    cluster.publish(table, edition("a", [1]))
    cluster.publish(table, edition("b", [2]), "--remove=day=5/")
    again = (tmp_path / "a", "--remove=day=5/")
    cluster.publish(table, *again)
    assert values(cluster, table) == [1]
    flags = ["--stage", tmp_path / "list"] * staged
    cluster.run("publish", table, edition("c", [1]), "--remove=day=5/", *flags)
    if staged:
        cluster.run("commit", tmp_path / "list")
    assert values(cluster, table) == [1]
    cluster.publish(table, "--remove=day=5/")
    assert "rows_in_doubt" in refusal(cluster, "publish", table, edition("d", [1]))
    assert "leaving out" in cluster.run("publish", table, tmp_path / "d", "--copies=skip").stderr
    assert values(cluster, table) == []


def test_a_link_to_a_removed_file_stops_no_job(cluster, table, tmp_path):
    day(tmp_path, 1)
    (tmp_path / "latest.parquet").symlink_to(day(tmp_path, 2))
    cluster.publish(table, tmp_path)
    cluster.publish(table, "--remove=2.parquet")
    day(tmp_path, 3)
    cluster.publish(table, tmp_path)
    assert values(cluster, table)[::2] == [1, 3]


def test_a_day_that_left_a_guarded_window_comes_back_only_if_that_is_asked_for(
    cluster, table, tmp_path
):
    basis = cluster.publish(table, day(tmp_path, 1), day(tmp_path, 2))
    cluster.publish(table, day(tmp_path, 3), "--remove=1.parquet", "--based-on", basis)
    cluster.publish(table, tmp_path)
    assert in_order(cluster, table) == [2, 2, 3, 3]
    message = refusal(cluster, "publish", table, tmp_path / "1.parquet")
    assert "rows_in_doubt" in message and "--allow-duplicates" in message
    for _ in range(2):
        cluster.publish(table, tmp_path / "1.parquet", "--allow-duplicates")
        assert in_order(cluster, table) == [2, 2, 3, 3, 1, 1]
    cluster.publish(table, tmp_path)
    assert in_order(cluster, table) == [2, 2, 3, 3, 1, 1]


def test_a_rewrite_with_a_new_time_and_new_values_is_not_doubled(cluster, table, tmp_path):
    basis = cluster.publish(table, day(tmp_path, 1), day(tmp_path, 2))
    mended = day(tmp_path, 5, x=10, name="mended")
    cluster.publish(table, mended, "--remove=1.parquet", "--based-on", basis)
    assert "rows_in_doubt" in refusal(cluster, "publish", table, tmp_path / "1.parquet")


@pytest.fixture
def resorted(cluster, table, tmp_path):
    """Two hours in `lake`, which another tool has sorted by symbol."""
    for hour in (1, 2):
        write(tmp_path / f"lake/{hour}.parquet", symbol=["A", "B"], x=[hour, hour + 2])
    basis = cluster.publish(table, tmp_path / "lake")
    for symbol, x in (("A", [1, 2]), ("B", [3, 4])):
        write(tmp_path / f"out/{symbol}.parquet", symbol=[symbol] * 2, x=x)
    removals = ("--remove=1.parquet", "--remove=2.parquet")
    cluster.publish(table, tmp_path / "out", *removals, "--based-on", basis)
    return tmp_path / "lake"


@pytest.mark.parametrize("gone", ["B", "AB"])
def test_an_input_whose_rows_are_partly_gone_is_refused(cluster, table, resorted, gone):
    cluster.publish(table, *(f"--remove={symbol}.parquet" for symbol in gone))
    output = resorted.parent / "out/A.parquet"
    for files in ([output, resorted / "1.parquet"], [resorted / "1.parquet"]):
        assert "rows_in_doubt" in refusal(cluster, "publish", table, *files)
        cluster.publish(table, output)
    write(resorted / "3.parquet", symbol=["A"], x=[5])
    cluster.publish(table, resorted)
    assert values(cluster, table) == [1, 2, 5]


def test_a_corrected_input_does_not_go_in_beside_its_old_rows(cluster, table, resorted):
    fixed = write(resorted / "1.parquet", symbol=["A", "B"], x=[10, 30])
    assert "--delete-where" in refusal(cluster, "publish", table, resorted)
    cluster.publish(table, fixed, "--delete-where=x IN (1, 3)", "--allow-duplicates")
    cluster.publish(table, resorted)
    assert values(cluster, table) == [2, 4, 10, 30]


def test_a_lists_flags_speak_only_of_its_own_files(cluster, table, tmp_path):
    def stage(name, *arguments):
        cluster.run("publish", table, *arguments, "--stage", tmp_path / name)
        return tmp_path / name

    first = day(tmp_path, 1)
    cluster.publish(table, first, day(tmp_path, 2))
    lists = (
        stage("a", day(tmp_path, 1, name="copy")),
        stage("b", day(tmp_path, 5), "--allow-duplicates"),
    )
    joined = [f"--staged={path}" for path in lists]
    assert "one list" in refusal(cluster, "publish", table, *joined, "--stage", tmp_path / "c")
    basis = cluster.run("commit", *lists).stdout.strip()
    assert values(cluster, table)[::2] == [1, 2, 5]

    fixed = day(tmp_path, 1, 10, "fixed")
    lists = (
        stage("a", fixed, "--remove=1.parquet", "--based-on", basis),
        stage("b", day(tmp_path, 4)),
    )
    cluster.run("commit", *lists)
    assert in_order(cluster, table)[::2] == [10, 2, 5, 4]
    cluster.publish(table, "--remove=fixed.parquet")
    cluster.publish(table, first)
    assert values(cluster, table)[::2] == [1, 2, 4, 5]

    renamed = write(tmp_path / "r.parquet", ts=[datetime(2027, 2, 1)], px=[1])
    lists = stage("a", day(tmp_path, 6), "--allow-column-changes"), stage("b", renamed)
    assert "columns_changed" in refusal(cluster, "commit", *lists)


def test_two_lists_that_give_one_name_other_folders_are_refused(cluster, table, tmp_path):
    for number in (1, 2):
        file = write(tmp_path / f"day={number}/a.parquet", x=[1])
        cluster.run("publish", table, file, "--stage", tmp_path / str(number))
    assert "two different files" in refusal(cluster, "commit", tmp_path / "1", tmp_path / "2")


def test_a_list_keeps_the_order_that_it_was_given_and_no_other(cluster, table, tmp_path):
    def through_a_list(*arguments, between=()):
        cluster.run("publish", table, *arguments, "--stage", tmp_path / "list")
        if between:
            cluster.publish(table, *between)
        cluster.run("commit", tmp_path / "list")

    def is_sorted(x):
        cluster.publish(table, write(tmp_path / f"{x}.parquet", x=[x + 1, x]))
        return in_order(cluster, table)[-2:] == [x, x + 1]

    assert not is_sorted(10)
    through_a_list("--sort-by=x")
    assert is_sorted(20)
    through_a_list(write(tmp_path / "a.parquet", x=[1]), "--no-sort")
    assert not is_sorted(30)
    cluster.publish(table, "--sort-by=x")
    through_a_list(write(tmp_path / "b.parquet", x=[2]), between=["--no-sort"])
    assert not is_sorted(40)


def test_a_list_whose_column_name_has_changed_hands_is_refused(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "a.parquet", price=[1]))
    file = write(tmp_path / "b.parquet", price=[2])
    cluster.run("publish", table, file, "--stage", tmp_path / "list")
    cluster.publish(table, "--rename-column=price=bid")
    cluster.publish(table, "--add-column=price")
    assert "now 'bid'" in refusal(cluster, "commit", tmp_path / "list")


@pytest.mark.parametrize("at_once", [False, True])
def test_renamed_folders_double_nothing(cluster, table, tmp_path, at_once):
    lake = tmp_path / "lake"
    for number in (5, 6, 7):
        write(lake / f"dt={number}/p.parquet", x=[number])
    cluster.publish(table, lake)
    cluster.publish(table, "--remove=dt=7/")
    if not at_once:
        cluster.publish(table, "--rename-column=dt=day")
    for number in (5, 6, 7):
        (lake / f"dt={number}").rename(lake / f"day={number}")
    write(lake / "day=8/p.parquet", x=[5])
    cluster.publish(table, lake, *["--rename-column=dt=day"] * at_once)
    assert cluster.host.rows(f"SELECT day, x FROM {table}") == [[5, 5], [6, 6], [8, 5]]
    assert listing(cluster, "check", table)["findings"] == []


def test_equal_bytes_of_another_day_are_not_taken_as_present(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "dt=5/p.parquet", x=[1]))
    cluster.publish(table, "--rename-column=dt=day")
    other = write(tmp_path / "day=6/p.parquet", x=[1])
    assert "name_in_use" in refusal(cluster, "publish", table, other)


@pytest.mark.parametrize(
    ("kind", "first", "second", "rows"),
    [
        ("BIGINT", "9", "09", 1),
        ("BIGINT", "009", "9", 1),
        ("BIGINT", "9", "90", 2),
        ("DOUBLE", "95.0", "95", 1),
        ("TIMESTAMP", "2027-01-05", "2027-01-05T00:00:00.000", 1),
        ("VARCHAR", "9", "09", 2),
    ],
)
def test_folders_are_compared_by_value(cluster, table, tmp_path, kind, first, second, rows):
    for text in (first, second):
        write(tmp_path / f"h={text}/p.parquet", x=[1])
        cluster.publish(table, tmp_path, f"--partition-type=h={kind}")
    assert values(cluster, table) == [1] * rows


def test_an_export_with_equal_files_is_taken_whole_or_refused(cluster, table, tmp_path):
    file = write(tmp_path / "lake/a.parquet", x=[1])
    shutil.copy(file, tmp_path / "lake/b.parquet")
    cluster.publish(table, file.parent, "--allow-duplicates")
    cluster.run("export", table, tmp_path / "out")
    job = ("publish", f"{table}_2", tmp_path / "out", "--sort-by=x")
    for _ in range(2):
        assert "--allow-duplicates" in refusal(cluster, *job)
    cluster.run(*job, "--allow-duplicates")
    assert values(cluster, f"{table}_2") == [1, 1]


def test_a_named_file_keeps_its_folder_when_the_columns_start_afresh(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "trial.parquet", x=[1]))
    cluster.publish(table, write(tmp_path / "sym=A/2.parquet", x=[2]), "--replace-all")
    assert values(cluster, table, "sym") == ["A"]
    cluster.publish(table, "--drop-column=sym")
    cluster.publish(table, write(tmp_path / "sym=B/raw/3.parquet", x=[3]), "--add-column=sym")
    assert values(cluster, table, "sym") == ["B", None]
    cluster.publish(table, "--drop-column=sym")
    cluster.publish(table, "--add-column=sym")
    cluster.publish(table, write(tmp_path / "sym=C/4.parquet", x=[4]))
    assert values(cluster, table, "sym") == ["C", None, None]


def test_a_folder_that_may_be_the_tables_is_never_passed_over_in_silence(cluster, table, tmp_path):
    file = write(tmp_path / "sym=A/raw/1.parquet", x=[1])
    assert f"--base {tmp_path}`" in refusal(cluster, "publish", table, file)
    assert cluster.run("publish", table, file, "--base", file.parent).stderr == ""
    later = write(tmp_path / "sym=A/raw/2.parquet", x=[2])
    assert "sym=A above it gives no column" in cluster.run("publish", table, later).stderr


@pytest.mark.parametrize("together", [False, True])
def test_a_rename_over_two_files_is_refused(cluster, table, tmp_path, together):
    hours = [{"a": [0]}, {"a": [1], "size": [1]}, {"a": [2]}, {"a": [3], "qty": [3]}]
    for number, hour in enumerate(hours):
        write(tmp_path / f"{number}.parquet", hour)
        if not together and "qty" not in hour:
            cluster.publish(table, tmp_path)
    assert "--rename-column size=qty" in refusal(cluster, "publish", table, tmp_path)
    cluster.publish(table, tmp_path, "--allow-column-changes")
    cluster.publish(table, write(tmp_path / "4.parquet", a=[4], qty=[4], venue=["X"]))
    assert [name for name, _ in columns(cluster, table)] == ["a", "size", "qty", "venue"]


@pytest.mark.parametrize(
    ("nest", "deepest"),
    [(pa.list_, 20), (lambda t: pa.struct({"a": t}), 62)],
    ids=["list", "struct"],
)
def test_a_column_that_nests_too_deeply_is_refused_at_once(cluster, table, tmp_path, nest, deepest):
    kind = pa.int64()
    for _ in range(deepest + 1):
        kind = nest(kind)
    pq.write_table(pa.table({"c": pa.nulls(1, kind)}), tmp_path / "a.parquet", store_schema=False)
    assert "nests more than" in refusal(cluster, "publish", table, tmp_path / "a.parquet")


@pytest.mark.parametrize("how", ["merged", "renamed", "merged and renamed"])
def test_a_table_that_is_made_from_its_export_knows_the_merged_files(cluster, table, tmp_path, how):
    lake = tmp_path / "lake"
    cluster.publish(table, day(lake, 1), day(lake, 2))
    if "merged" in how:
        cluster.run("compact", table)
    if "renamed" in how:
        cluster.publish(table, "--rename-column=x=X")
    cluster.run("export", table, tmp_path / "out")
    cluster.run("publish", f"{table}_2", tmp_path / "out", "--stage", tmp_path / "list")
    cluster.run("commit", tmp_path / "list")
    day(lake, 3)
    for paths in ([lake], list(lake.iterdir())):
        cluster.publish(f"{table}_2", *paths)
        assert values(cluster, f"{table}_2")[::2] == [1, 2, 3]


def test_check_remembers_an_accepted_field_through_a_compaction(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "1.parquet", s=[{"a": 1}]))
    cluster.publish(table, write(tmp_path / "2.parquet", s=[{"b": 2}]), "--allow-column-changes")
    cluster.publish(table, write(tmp_path / "3.parquet", s=[{"b": 3}]))
    cluster.run("compact", table)
    assert listing(cluster, "check", table)["findings"] == []


def test_a_second_correction_does_not_bring_the_original_back(cluster, table, tmp_path):
    lake = tmp_path / "lake"
    basis = cluster.publish(table, day(lake, 1))
    cluster.publish(table, day(lake, 1, 10, "fixed"), "--remove=1.parquet", "--based-on", basis)
    day(lake, 1, 20, "fixed")
    cluster.publish(table, lake, "--remove=fixed.parquet")
    assert values(cluster, table) == [20, 20]


def test_a_correction_in_a_renamed_folder_is_known_by_its_name(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "a/dt=5/p.parquet", x=[1]).parent.parent)
    cluster.publish(table, "--rename-column=dt=day")
    lake = write(tmp_path / "b/day=5/p.parquet", x=[2]).parent.parent
    assert "--remove dt=5/p.parquet" in refusal(cluster, "publish", table, lake)


def test_a_rollback_keeps_the_tables_order_if_it_has_the_columns(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "a.parquet", x=[1]))
    cluster.publish(table, "--sort-by=x")
    cluster.run("rollback", table, 1)
    cluster.publish(table, write(tmp_path / "b.parquet", x=[3, 2]))
    assert in_order(cluster, table) == [1, 2, 3]
    cluster.publish(table, write(tmp_path / "c.parquet", x=[4], y=[4]), "--sort-by=y")
    assert "does not suit" in cluster.run("rollback", table, 1).stderr
    cluster.publish(table, write(tmp_path / "d.parquet", x=[6, 5]))
    assert in_order(cluster, table) == [1, 6, 5]


def test_a_rewrite_that_respells_a_folder_still_has_its_rows(cluster, table, tmp_path):
    file = write(tmp_path / "lake/hour=09/a.parquet", x=[2, 1])
    basis = cluster.publish(table, file)
    sorted_file = write(tmp_path / "out/hour=9/s.parquet", x=[1, 2])
    cluster.publish(table, sorted_file, "--remove=a.parquet", "--based-on", basis)
    cluster.publish(table, file)
    assert values(cluster, table) == [1, 2]


def test_a_late_day_beside_guarded_corrections_moves_none_of_them(cluster, table, tmp_path):
    basis = cluster.publish(table, *(day(tmp_path, number) for number in (2, 3, 4, 5)))
    for number in (1, 2, 4):
        day(tmp_path, number, number * 10)
    removals = ("--remove=2.parquet", "--remove=4.parquet")
    cluster.publish(table, tmp_path, *removals, "--based-on", basis)
    assert in_order(cluster, table)[::2] == [20, 3, 40, 5, 10]


@pytest.mark.parametrize("moved_to", [2, 20])
def test_an_input_whose_times_a_rewrite_changed_is_not_added_again(
    cluster, table, tmp_path, moved_to
):
    first = day(tmp_path, 1)
    basis = cluster.publish(table, first, day(tmp_path, 5))
    cluster.publish(table, day(tmp_path, moved_to, 1), "--remove=1.parquet", "--based-on", basis)
    assert "rows_in_doubt" in refusal(cluster, "publish", table, first)


def test_rows_that_were_erased_from_a_rewrite_stay_out(cluster, table, tmp_path):
    files = day(tmp_path, 1), day(tmp_path, 2)
    basis = cluster.publish(table, *files)
    both = write(tmp_path / "both.parquet", pq.read_table(list(files)).to_pydict())
    cluster.publish(table, both, "--replace-all", "--based-on", basis)
    cluster.publish(table, "--delete-where=x = 1")
    assert "rows_in_doubt" in refusal(cluster, "publish", table, files[0])


def test_a_folder_above_gives_no_value_to_a_column_of_the_files(cluster, table, tmp_path):
    lake = write(tmp_path / "src=eu/lake/a.parquet", x=[1], src=["feed"]).parent
    write(lake / "b.parquet", x=[2])
    for file in sorted(lake.iterdir()):
        cluster.publish(table, file, "--base", lake)
    assert values(cluster, table, "src") == ["feed", None]


def test_a_first_file_with_both_names_of_a_column_is_refused(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "a.parquet", price=[1]), "--rename-column=price=px")
    both = write(tmp_path / "b.parquet", px=[3], price=[4])
    assert "column_twice" in refusal(cluster, "publish", table, both, "--replace-all")
    cluster.publish(table, both, "--replace-all", "--add-column=price")
    assert cluster.host.rows(f"FROM {table}") == [[3, 4]]


def test_a_table_made_from_a_sorted_export_with_new_names_knows_its_files(cluster, table, tmp_path):
    lake = tmp_path / "lake"
    for hour in (9, 10):
        cluster.publish(table, write(lake / f"{hour}.parquet", x=[hour + 100, hour]), "--sort-by=x")
    cluster.run("export", table, tmp_path / "out")
    for folder in (tmp_path / "out", lake):
        cluster.publish(f"{table}_2", folder)
        assert values(cluster, f"{table}_2") == [9, 10, 109, 110]


def test_a_name_that_an_export_changed_still_stops_a_correction(cluster, table, tmp_path):
    lake, again = tmp_path / "lake", f"{table}_2"
    for number in (9, 10):
        cluster.publish(table, day(lake, number))
    cluster.run("export", table, tmp_path / "out")
    for paths in ([tmp_path / "out"], [lake], list(lake.iterdir())):
        cluster.publish(again, *paths)
    assert values(cluster, again)[::2] == [9, 10]
    assert listing(cluster, "check", again)["findings"] == []
    day(lake, 9, 90)
    assert "rows_in_doubt" in refusal(cluster, "publish", again, lake)
    cluster.publish(again, lake, "--remove=0-9.parquet")
    assert values(cluster, again)[::2] == [10, 90]


def test_a_tables_own_export_does_not_double_it(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "b.parquet", x=[2, 1]), "--sort-by=x")
    cluster.publish(table, write(tmp_path / "a.parquet", x=[4, 3]))
    cluster.run("export", table, tmp_path / "out")
    token = listing(cluster, "files", table)["token"]
    assert cluster.publish(table, tmp_path / "out") == token
    cluster.publish(table, tmp_path / "out", "--replace-all")
    assert values(cluster, table) == [1, 2, 3, 4]


def test_an_exported_part_stands_for_its_own_folder_alone(cluster, table, tmp_path):
    lake = tmp_path / "lake"
    for value in ("A", "__HIVE_DEFAULT_PARTITION__"):
        write(lake / f"s={value}/0.parquet", x=[1])
    cluster.publish(table, lake)
    cluster.run("export", table, tmp_path / "out")
    cluster.publish(f"{table}2", tmp_path / "out")
    write(lake / "s=C/0.parquet", x=[1])
    cluster.publish(f"{table}2", lake)
    assert cluster.host.rows(f"SELECT s FROM {table}2 ORDER BY s") == [["A"], ["C"], [None]]


def test_a_later_export_of_a_sorted_table_does_not_double_its_copy(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "b.parquet", x=[2, 1]), "--sort-by=x")
    cluster.run("export", table, tmp_path / "first")
    cluster.publish(f"{table}2", tmp_path / "first")
    cluster.publish(table, write(tmp_path / "a.parquet", x=[4, 3]))
    cluster.run("export", table, tmp_path / "second")
    for flags in ([], ["--replace-all"]):
        cluster.publish(f"{table}2", tmp_path / "second", *flags)
        assert values(cluster, f"{table}2") == [1, 2, 3, 4]
