"""A correction's name stands for its rows after an export has written them into other files."""

import shutil

import pyarrow.parquet as pq
import pytest

from support.desk import desk as desk

LENT = "put its rows into the files that they corrected"
DAYS = [10, 11, 20, 21, 30, 31]


def write(desk, name, ids, px):
    return desk.write(name, id=ids, px=[px] * len(ids))


def correct(desk, ids, name="fixes/fix.parquet", folder="d{}"):
    for day in (1, 2, 3):
        write(desk, f"lake/{folder.format(day)}/a.parquet", [10 * day, 10 * day + 1], 0)
    desk.publish("./lake")
    write(desk, f"job/{name}", ids, 1)
    desk.publish("./job --upsert-by id")


def export(desk, options=""):
    shutil.rmtree(desk.folder / "out", ignore_errors=True)
    desk.run(f"export @ ./out {options}")


def version(desk):
    return desk.token().split("@")[1].split("-")[0]


def list_files(desk, options=""):
    (desk.folder / "list").write_text(desk.run(f"files @ --names {options}").stdout)


def rewrite_each(desk, keeps_empty=True):
    export(desk)
    for path in list((desk.folder / "out").rglob("*.parquet")):
        rows = pq.ParquetFile(path).read().replace_schema_metadata()
        path.unlink()
        if keeps_empty or rows.num_rows:
            pq.write_table(rows, path, compression="gzip")


def refresh(desk):
    export(desk)
    desk.publish("./out --replace-all")


def refresh_as_rewrite(desk):
    export(desk)
    desk.publish(f"./out --replace-all --based-on {version(desk)}")


def refresh_by_list(desk):
    export(desk)
    list_files(desk)
    desk.publish(f"./out --replace-list ./list --based-on {version(desk)}")


def rewrite(desk):
    rewrite_each(desk)
    desk.publish(f"./out --replace-all --based-on {version(desk)}")


def copy(desk):
    export(desk)
    desk.table += "_copy"
    desk.publish("./out")


def copy_in_steps(desk):
    export(desk)
    desk.table += "_copy"
    for folder in ("fixes", "d1", "d2", "d3"):
        desk.publish(f"./out/{folder} --base ./out")


def merge(desk):
    desk.run("compact @")


def sort(desk):
    desk.run("compact @ --sort-by id")


def correct_again(desk):
    desk.publish(f"{write(desk, 'later.parquet', [20, 21], 3)} --upsert-by id")


def reload_day(desk):
    write(desk, "again/d2/b.parquet", [20, 21], 3)
    desk.publish("./again --replace d2/")


HISTORIES = [
    [refresh],
    [refresh_as_rewrite],
    [refresh_by_list],
    [rewrite],
    [copy],
    [copy_in_steps],
    [refresh, refresh, refresh],
    [refresh, copy],
    [refresh, rewrite, refresh],
    [refresh, merge],
    [refresh, sort],
    [refresh, merge, refresh],
    [refresh, correct_again],
    [refresh, correct_again, refresh],
    [refresh, reload_day],
    [refresh, reload_day, refresh],
]


@pytest.mark.parametrize("ids", [[20], [20, 40]], ids=["only", "new_key"])
@pytest.mark.parametrize("steps", HISTORIES, ids=lambda steps: "-".join(s.__name__ for s in steps))
def test_it_is_not_replaced_or_removed_while_they_stay(desk, steps, ids):
    correct(desk, ids)
    for step in steps:
        step(desk)
    write(desk, "job/fixes/fix.parquet", ids, 2)
    for change in ("./job --replace", "--remove"):
        for term in ("fixes/", "fixes/fix.parquet"):
            is_gone = change == "--remove" and steps[-2:] == [merge, refresh]
            reason = "no_such_file" if is_gone else "rows_in_doubt"
            desk.refused(f"publish @ {change} {term} --split-compacted", reason)
    desk.publish("./job --upsert-by id")
    assert sorted(desk.column("id")) == sorted({*DAYS, *ids})
    assert desk.rows("SELECT px FROM @ WHERE id = 20") == [(2,)]


def test_its_folder_stands_for_them_if_a_rewrite_leaves_the_empty_file_out(desk):
    correct(desk, [20])
    write(desk, "more/fixes/new.parquet", [40], 1)
    desk.publish("./more --upsert-by id")
    rewrite_each(desk, keeps_empty=False)
    desk.publish("./out --replace-all --based-on 3")
    desk.refused("publish @ --remove fixes/", "rows_in_doubt")


@pytest.mark.parametrize("name", ["a-fix.parquet", "day=2/fix.parquet"])
def test_so_does_the_name_that_an_export_gives_it(desk, name):
    correct(desk, [20], name)
    refresh(desk)
    names = desk.run("files @ --names").stdout.split()
    [given] = [each for each in names if "fix" in each]
    assert given != name
    desk.refused(f"publish @ --remove {given}", LENT)


def test_a_newer_correction_does_not_pass_for_a_rewrite_of_the_rest(desk):
    correct(desk, [20, 40])
    refresh(desk)
    write(desk, "job/fixes/fix.parquet", [20, 40], 2)
    desk.refused("publish @ ./job --replace fixes/fix.parquet --based-on 3", LENT)


@pytest.mark.parametrize(
    ("name", "given"),
    [
        ("d3/fix.parquet", "./out/d3"),
        ("fixes/fix.parquet", "./out/d3/a.parquet ./out/fixes/fix.parquet"),
    ],
)
def test_so_does_the_name_that_it_has_without_its_folder(desk, name, given):
    correct(desk, [30], name)
    export(desk)
    desk.table += "_copy"
    desk.publish(given)
    newer = write(desk, "fix.parquet", [30], 2)
    desk.refused(f"publish @ {newer} --replace fix.parquet", LENT)


@pytest.mark.parametrize("change", ["./out/fixes --replace", "--remove"])
def test_it_does_not_leave_with_a_day_whose_export_comes_back(desk, change):
    correct(desk, [20])
    refresh(desk)
    write(desk, "out/fixes/fix.parquet", [20], 2)
    day = "--base ./out --replace d2/"
    desk.refused(f"publish @ ./out/d2 {change} fixes/fix.parquet {day}", LENT)


@pytest.mark.parametrize("steps", [[refresh], [refresh, merge]])
def test_a_days_export_may_take_the_place_of_it_and_the_day(desk, steps):
    correct(desk, [20], "day=2/fix.parquet", "day={}")
    for step in steps:
        step(desk)
    export(desk, "--where day=2")
    desk.publish("./out --replace day=2/")
    assert desk.column("id") == DAYS


def test_a_days_export_may_come_back_with_a_late_file(desk):
    correct(desk, [20], "day=2/fix.parquet", "day={}")
    refresh(desk)
    merge(desk)
    export(desk, "--where day=2")
    write(desk, "out/day=2/late.parquet", [28], 0)
    desk.publish("./out --replace day=2/")
    assert desk.column("id") == sorted([*DAYS, 28])


def test_a_copy_takes_an_export_in_which_it_has_been_merged(desk):
    correct(desk, [20])
    refresh(desk)
    source = desk.table
    copy(desk)
    list_files(desk)
    desk.table = source
    merge(desk)
    export(desk)
    desk.table += "_copy"
    desk.publish("./out --replace-list ./list")
    assert desk.column("id") == DAYS


def test_it_stands_for_them_in_a_folder_that_was_renamed(desk):
    correct(desk, [20])
    export(desk)
    (desk.folder / "out/fixes").rename(desk.folder / "out/late")
    desk.table += "_copy"
    desk.publish("./out")
    desk.refused("publish @ --remove late/fix.parquet", LENT)


def test_it_can_be_removed_once_its_rows_are_corrected_again(desk):
    correct(desk, [20])
    refresh(desk)
    desk.refused("publish @ --remove fixes/fix.parquet", LENT)
    desk.publish(f"{write(desk, 'newer.parquet', [20], 2)} --upsert-by id")
    desk.publish("--remove fixes/fix.parquet --leave-moved-rows")
    assert desk.rows("FROM @ WHERE id // 10 = 2") == [(20, 2), (21, 0)]


def test_once_the_rows_are_left_the_name_starts_afresh(desk):
    correct(desk, [20])
    refresh(desk)
    desk.publish("--delete-where id=20")
    write(desk, "job/fixes/fix.parquet", [20], 2)
    [way_on] = desk.refused("publish @ ./job --replace fixes/", LENT)
    desk.follow(way_on)
    refresh(desk)
    write(desk, "job/fixes/fix.parquet", [20], 3)
    desk.publish("./job --replace fixes/fix.parquet")
    assert desk.rows("FROM @ WHERE id // 10 = 2") == [(21, 0), (20, 3)]


@pytest.mark.parametrize("steps", [[refresh], [rewrite], [refresh, refresh]])
@pytest.mark.parametrize("folder", ["d{}", "day={}"])
@pytest.mark.parametrize("by_list", [False, True])
def test_it_may_leave_with_its_day(desk, steps, folder, by_list):
    day = folder.format(3)
    correct(desk, [30], f"{day}/fix.parquet", folder)
    for step in steps:
        step(desk)
    list_files(desk, f"--prefix {day}/")
    desk.publish("--remove-list ./list" if by_list else f"--remove {day}/")
    assert desk.column("id") == [10, 11, 20, 21]


def test_it_may_leave_after_its_day(desk):
    correct(desk, [20])
    refresh(desk)
    desk.publish("--remove d2/")
    desk.publish("--remove fixes/")
    assert desk.column("id") == [10, 11, 30, 31]


@pytest.mark.parametrize("how", ["export", "rewrite"])
def test_the_rest_of_it_may_be_written_again_and_still_stands_for_them(desk, how):
    correct(desk, [20, 40])
    refresh(desk)
    if how == "export":
        export(desk, "--prefix fixes/")
        desk.publish("./out --replace fixes/")
    else:
        write(desk, "new/fixes/fix.parquet", [40], 5)
        desk.publish("./new --replace fixes/ --based-on 3")
    assert desk.column("id") == [*DAYS, 40]
    desk.refused("publish @ --remove fixes/", LENT)


def test_a_copy_takes_a_day_that_its_source_has_loaded_again(desk):
    correct(desk, [20], "day=2/fix.parquet", "day={}")
    source = desk.table
    copy(desk)
    desk.table = source
    write(desk, "again/day=2/b.parquet", [20, 21], 2)
    desk.publish("./again --replace day=2/")
    export(desk, "--where day=2")
    desk.table += "_copy"
    list_files(desk, "--where day=2")
    desk.publish("./out --replace-list ./list")
    assert desk.rows("SELECT id, px FROM @ WHERE day = 2") == [(20, 2), (21, 2)]


@pytest.mark.parametrize("day", [1, 2])
def test_its_refusal_does_not_hide_a_later_correction(desk, day):
    correct(desk, [20])
    refresh(desk)
    desk.publish(f"{write(desk, 'later.parquet', [10 * day + 1], 3)} --upsert-by id")
    command = f"publish @ --remove d{day}/ --remove fixes/fix.parquet"
    desk.refused(command, "corrected by files such as 'later.parquet'")
    if day == 1:
        desk.refused(command, LENT)
    else:
        desk.run(f"{command} --remove later.parquet")
        assert desk.column("id") == [10, 11, 30, 31]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no record ties the two loads")
def test_it_stands_for_them_after_a_rewrite_that_names_no_basis(desk):
    correct(desk, [20])
    rewrite_each(desk)
    desk.publish("./out --replace-all")
    write(desk, "job/fixes/fix.parquet", [20], 2)
    desk.run("publish @ ./job --replace fixes/", check=False)
    assert desk.column("id").count(20) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only their rows are counted")
def test_a_newer_correction_of_fewer_rows_does_not_pass_for_a_rewrite_either(desk):
    correct(desk, [20, 40])
    refresh(desk)
    write(desk, "job/fixes/fix.parquet", [20], 2)
    desk.run("publish @ ./job --replace fixes/ --based-on 3", check=False)
    assert desk.column("id").count(20) == 1


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="its lent rows may have changed too")
def test_a_copy_takes_a_later_export_of_the_rest_alone(desk):
    correct(desk, [20, 40, 41])
    source = desk.table
    copy(desk)
    desk.table = source
    desk.publish("--delete-where id=40")
    export(desk)
    desk.table += "_copy"
    desk.publish("./out/fixes --base ./out --replace fixes/")


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="any lost row may be a corrected one")
def test_a_rewrite_that_drops_only_a_new_key_lends_nothing(desk):
    correct(desk, [31, 40, 41])
    write(desk, "new/d3/a.parquet", [30], 2)
    write(desk, "new/fixes/fix.parquet", [31, 40], 2)
    desk.publish("./new --replace d3/ --replace fixes/ --based-on 2")
    write(desk, "job/fixes/fix.parquet", [31, 40], 3)
    desk.publish("./job --replace fixes/")


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="the name may mean either")
def test_the_next_correction_from_its_path_can_be_removed(desk):
    correct(desk, [20])
    refresh(desk)
    write(desk, "job/fixes/fix.parquet", [30], 2)
    desk.publish("./job --upsert-by id")
    [(name,)] = desk.rows("SELECT _file FROM @ WHERE id = 30")
    desk.publish(f"--remove {name}")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its day lists it by the old name")
def test_it_stands_for_them_if_it_comes_later_under_another_name(desk):
    correct(desk, [20])
    export(desk)
    (desk.folder / "out/fixes/fix.parquet").rename(desk.folder / "late.parquet")
    desk.table += "_copy"
    desk.publish("./out")
    desk.publish("./late.parquet")
    newer = write(desk, "late.parquet", [20], 2)
    desk.run(f"publish @ {newer} --replace late.parquet", check=False)
    assert desk.column("id").count(20) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that copy lists no lender")
def test_it_is_not_replaced_beside_another_tools_copy_of_its_day(desk):
    correct(desk, [20])
    refresh(desk)
    rewrite_each(desk)
    write(desk, "out/fixes/fix.parquet", [20], 2)
    list_files(desk)
    desk.run("publish @ ./out --replace-list ./list", check=False)
    assert desk.column("id").count(20) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing checks a --replace-all")
def test_a_newer_correction_inside_an_export_does_not_double_its_key(desk):
    correct(desk, [20])
    refresh(desk)
    export(desk)
    write(desk, "out/fixes/fix.parquet", [20], 2)
    desk.run("publish @ ./out --replace-all", check=False)
    assert desk.column("id").count(20) == 1


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="the new file stands in for its rows")
def test_it_can_be_removed_once_its_day_has_been_loaded_again(desk):
    correct(desk, [20])
    refresh(desk)
    write(desk, "again/d2/a.parquet", [20, 21], 5)
    desk.publish("./again --replace d2/")
    desk.publish("--remove fixes/")
