"""A name or folder means the same rows wherever they have moved, and no gone file slips back."""

import os

import pytest

from support.delta_log import Log, field
from support.desk import desk as desk
from support.publishing import names


@pytest.mark.parametrize("upkeep", [None, "compact @", "compact @ --sort-by px"])
@pytest.mark.parametrize("flag", ["--remove", "./new --replace"])
@pytest.mark.parametrize(
    ("day", "fix"), [("day={}/", "mon/day=1/"), ("2027/day={}/", "day=1/"), ("d{}/", "")]
)
def test_a_folder_stands_for_its_corrections_too(desk, day, fix, flag, upkeep):
    for number in (1, 2, 3):
        desk.write(f"lake/{day.format(number)}a.parquet", id=[number, -number], px=[0, 0])
    desk.publish("./lake")
    if upkeep:
        desk.run(upkeep)
    desk.write(f"fixes/{fix}f.parquet", id=[1], px=[9])
    desk.publish("./fixes --upsert-by id")
    desk.publish(f"--remove {day.format(2)} --split-compacted")
    desk.write(f"new/{day.format(1)}a.parquet", id=[1], px=[8])
    command = f"publish @ {flag} {day.format(1)} --split-compacted"
    desk.follow(desk.refused(command, "rows_in_doubt")[flag == "--remove"])
    assert desk.rows("SELECT px FROM @ WHERE abs(id) != 3") == [(8,)] * ("new" in flag)


def test_so_does_it_for_new_rows_that_an_upsert_gave_its_values(desk):
    desk.write("lake/day=1/a.parquet", id=[1])
    desk.write("lake/day=2/a.parquet", id=[2])
    desk.write("fixes/mon/day=1/f.parquet", id=[3])
    desk.publish("./lake")
    desk.publish("./fixes --upsert-by id")
    desk.follow(desk.refused("publish @ --remove day=1/", "rows_in_doubt")[0])
    assert desk.column("id") == [2, 3]


def test_another_venues_correction_stops_no_removal(desk):
    desk.write("lake/nyse/day=1/a.parquet", id=[1], px=[1])
    desk.write("lake/arca/day=1/a.parquet", id=[2], px=[1])
    desk.write("fixes/day=1/f.parquet", id=[2], px=[2])
    desk.publish("./lake")
    desk.publish("./fixes --upsert-by id")
    desk.publish("--remove nyse/day=1/")
    assert desk.column("px") == [2]


GROWING = "publish @ ./lake --replace open.parquet"


@pytest.mark.parametrize("ids", [[2], [2, 3]])
@pytest.mark.parametrize("corrections", [1, 2])
def test_a_growing_file_does_not_undo_an_upsert(desk, ids, corrections):
    desk.write("lake/08.parquet", id=[1], px=[1])
    desk.write("lake/open.parquet", id=ids, px=ids)
    desk.run(GROWING)
    for number in range(corrections):
        fix = desk.write(f"fix{number}.parquet", id=[2], px=[90 + number])
        desk.publish(f"{fix} --upsert-by id")
    desk.follow(desk.refused(GROWING, "rows_in_doubt")[1])
    desk.publish(f"{fix} --upsert-by id --allow-duplicates")
    assert desk.rows("SELECT px FROM @ WHERE id = 2") == [(89 + corrections,)]


def test_a_file_that_an_upsert_emptied_keeps_its_name(desk):
    desk.publish(desk.write("lake/a.parquet", id=[1], px=[1]).parent)
    desk.publish(f"{desk.write('fix.parquet', id=[1], px=[2])} --upsert-by id")
    desk.write("lake/a.parquet", id=[1], px=[3])
    desk.follow(desk.refused("publish @ ./lake", "fix.parquet")[0].replace("CONDITION", "id=1"))
    assert desk.rows() == [(1, 3)]


def test_a_rewrite_keeps_corrections_and_the_link_to_them(desk):
    desk.publish(desk.write("a.parquet", id=[1, 2, 3]))
    desk.publish(f"{desk.write('fix.parquet', id=[1])} --upsert-by id")
    desk.publish(f"{desk.write('s.parquet', id=[3, 2])} --replace a.parquet --based-on 2")
    desk.follow(desk.refused("publish @ ./a.parquet --replace s.parquet", "fix.parquet")[0])
    assert desk.column("id") == [1, 2, 3]


@pytest.fixture
def rewritten(desk):
    desk.write("lake/mon/09.parquet", id=[1])
    desk.write("lake/mon/10.parquet", id=[2])
    desk.write("lake/tue/09.parquet", id=[7])
    desk.publish("./lake")
    desk.publish(f"{desk.write('sorted.parquet', id=[2, 1])} --replace mon/ --based-on 1")


@pytest.mark.parametrize(("flag", "left"), [("--remove", [7]), ("./new --replace", [1, 2, 3, 7])])
def test_a_folder_stands_for_its_rewritten_rows(desk, rewritten, flag, left):
    desk.write("lake/mon/11.parquet", id=[3])
    desk.publish("./lake")
    desk.write("new/mon/all.parquet", id=[1, 2, 3])
    desk.refused("export @ ./out --prefix mon/", "sorted.parquet")
    desk.follow(desk.refused(f"publish @ {flag} mon/", "rows_in_doubt")[flag == "--remove"])
    assert sorted(desk.column("id")) == left


def test_a_rewrite_that_kept_folders_apart_stops_no_removal(desk):
    for top in ("lake", "sorted"):
        desk.write(f"{top}/mon/{top}.parquet", id=[1], top=[top])
        desk.write(f"{top}/tue/{top}.parquet", id=[2], top=[top])
    desk.publish("./lake")
    desk.publish("./sorted --replace-all --based-on 1")
    desk.publish("--remove mon/")
    assert desk.column("id") == [2]


def test_a_deletion_does_not_vouch_for_a_rewritten_name(desk, rewritten):
    desk.write("lake/mon/09.parquet", id=[1, 0])
    ways = desk.refused("publish @ ./lake --append --delete-where id=7", "rows_in_doubt")
    desk.follow(ways[0].replace("CONDITION", "id=1"))
    assert sorted(desk.column("id")) == [0, 1, 2, 7]


def test_a_prefix_finds_merged_rows(desk):
    desk.write("lake/arca/a.parquet", id=list(range(10)))
    desk.write("lake/nyse/a.parquet", id=[10, 11])
    desk.publish("./lake")
    desk.run("compact @")
    (merged,) = names(desk.cluster, desk.table)
    assert merged in desk.run("files @ --prefix nyse/").stdout
    desk.run("compact @ --prefix nyse/ --sort-by 'id DESC'")
    assert desk.column("id") == list(range(12))
    desk.refused("export @ ./out --prefix nyse/", f"`--prefix {merged}`")
    desk.run(f"export @ ./out --prefix {merged}")
    desk.publish("--delete-where id=10 --mark")
    assert "erased 1 marked row" in desk.run("erase @ --prefix nyse/").stderr
    desk.refused("files @ --prefix nyse/ --names", "--remove with --split-compacted")
    desk.publish("--remove nyse/ --split-compacted")
    assert desk.column("id") == list(range(10))


@pytest.mark.parametrize("removal", ["--remove 08.parquet", "--delete-where id=1"])
def test_a_growing_file_brings_no_gone_file_back(desk, removal):
    desk.write("lake/08.parquet", id=[1])
    growing = desk.write("lake/open.parquet", id=[2])
    desk.run(GROWING)
    desk.publish(removal)
    desk.write("lake/open.parquet", id=[2, 3])
    desk.run(GROWING)
    growing.rename(growing.with_name("09.parquet"))
    desk.run(GROWING)
    assert desk.column("id") == [2, 3]


def test_a_closed_file_that_shows_up_late_is_not_passed_over(desk):
    desk.write("lake/08.parquet", id=[1])
    for id in (2, 3):
        desk.write("lake/open.parquet", id=[id])
        desk.run(GROWING)
    desk.write("lake/09.parquet", id=[2])
    desk.follow(desk.refused(GROWING, "rows_in_doubt")[1])
    assert sorted(desk.column("id")) == [1, 2, 3]


@pytest.mark.parametrize(("way", "ids"), [(0, [2]), (1, [1, 2])])
def test_a_copy_of_the_replaced_file_is_a_backup_or_a_closed_file(desk, way, ids):
    desk.write("lake/open.parquet", id=[1])
    desk.run(GROWING)
    desk.write("lake/09.parquet", id=[1])
    desk.write("lake/open.parquet", id=[2])
    advice = desk.refused(GROWING, "may be a backup")[way]
    for _ in range(2):
        desk.follow(advice)
        assert desk.column("id") == ids


def test_a_replacement_doubles_no_bytes_that_stay(desk):
    desk.write("lake/open.parquet", id=[1])
    desk.run(GROWING)
    desk.write("lake/open.parquet", id=[1, 2])
    desk.publish(desk.write("lake/10.parquet", id=[1, 2]))
    for _ in range(2):
        desk.run(GROWING)
        assert desk.column("id") == [1, 2]


def test_but_it_keeps_a_duplicate_that_was_asked_for(desk):
    for day in ("mon", "tue"):
        desk.write(f"lake/{day}/limits.parquet", id=[1])
    desk.publish("./lake --allow-duplicates")
    desk.write("lake/tue/more.parquet", id=[2])
    desk.publish("./lake --replace tue/")
    assert desk.column("id") == [1, 1, 2]


def test_a_removed_file_that_was_put_away_stays_out(desk):
    old = desk.write("lake/a.parquet", id=[1])
    desk.write("lake/b.parquet", id=[2])
    desk.publish("./lake")
    desk.publish("--remove a.parquet")
    os.renames(old, old.parent / "old/a.parquet")
    desk.publish("./lake --allow-duplicates")
    assert desk.column("id") == [2]


@pytest.mark.parametrize(("way", "px"), [(0, 11), (1, 10)])
def test_a_correction_that_was_put_away_is_not_applied_unasked(desk, way, px):
    desk.publish(desk.write("a.parquet", id=[1], px=[1]))
    for name, price in (("mon", 10), ("tue", 11)):
        desk.write(f"fixes/{name}.parquet", id=[1], px=[price])
        desk.publish("./fixes --upsert-by id")
    os.renames(desk.folder / "fixes/mon.parquet", desk.folder / "fixes/done/old.parquet")
    desk.follow(desk.refused("publish @ ./fixes --upsert-by id", "rows_in_doubt")[way])
    assert desk.column("px") == [px]


@pytest.mark.parametrize("rounds", [["c"], ["cd"], ["c", "d"]])
def test_a_copy_by_exports_doubles_no_rows_that_a_source_rewrote(desk, rounds):
    def export(folder):
        desk.run(f"export {desk.table}_source ./{folder}")
        return f"publish @ ./{folder}"

    log, old = Log(desk.folder / "delta", field("x")), "ab"
    log.commit(log.add("a.parquet", {"x": [1]}), log.add("b.parquet", {"x": [2, 3, 4]}))
    desk.run(f"sync {desk.table}_source ./delta")
    desk.run(export("first"))
    for order, new in zip(([1, 2, 3, 4], [4, 3, 2, 1]), rounds, strict=False):
        actions = [{"remove": {"path": f"{name}.parquet", "dataChange": False}} for name in old]
        for first, name in enumerate(old := new):
            rows = {"x": order[first :: len(new)]}
            actions.append(log.add(f"{name}.parquet", rows, dataChange=False))
        log.commit(*actions)
        desk.run(f"sync {desk.table}_source ./delta")
    desk.refused(command := export("second"), "--replace-all")
    desk.run(f"{command} --replace-all")
    assert sorted(desk.column("x")) == [1, 2, 3, 4]


def test_nor_the_row_of_a_file_that_an_upsert_emptied(desk):
    source = f"{desk.table}_source"
    for day, price in (("mon", 10), ("tue", 11)):
        desk.write(f"{day}.parquet", id=[1], px=[price])
        desk.run(f"publish {source} ./{day}.parquet --upsert-by id")
        desk.run(f"export {source} ./{day}")
    desk.publish("./mon")
    desk.refused("publish @ ./tue", "--replace-all")
    desk.publish("./tue --replace-all")
    assert desk.column("px") == [11]


def test_a_copy_by_exports_does_not_take_one_day_for_another(desk):
    for day, flags in ((1, ""), (2, "--drop-column day")):
        desk.write(f"lake/day={day}/a.parquet", x=[1])
        desk.run(f"publish {desk.table}_source ./lake {flags}")
        desk.run(f"export {desk.table}_source ./out{day}")
    desk.publish("./out1")
    desk.refused("publish @ ./out2", "rows_in_doubt")
    desk.publish("./out2 --replace-all --allow-duplicates")
    assert desk.column("x") == [1, 1]


def test_a_file_with_a_second_name_is_left_out(desk):
    for id in (1, 2):
        desk.publish(f"{desk.write('fix.parquet', id=[id])} --upsert-by id")
    desk.publish("./fix.parquet")
    assert desk.column("id") == [1, 2]


@pytest.mark.parametrize("flags", ["", "--upsert-by id"])
@pytest.mark.parametrize(("way", "ids"), [(0, [1, 3]), (1, [1, 2, 3])])
def test_a_folders_job_does_not_undo_a_rollback_unasked(desk, flags, way, ids):
    for id in (1, 2):
        desk.write(f"lake/{id}.parquet", id=[id])
        desk.publish(f"./lake {flags}")
    desk.run("rollback @ 1")
    desk.publish(desk.write("other.parquet", id=[9]))
    desk.run("rollback @ 1")
    desk.write("lake/3.parquet", id=[3])
    advice = desk.refused(f"publish @ ./lake {flags}", "rows_in_doubt")[way]
    for _ in range(2):
        desk.follow(advice)
        assert desk.column("id") == ids


def test_taking_copies_takes_no_older_state_of_the_scope(desk):
    for ids in ([1], [1, 2]):
        desk.write("lake/open.parquet", id=ids)
        desk.run(job := f"{GROWING} --copies take")
    desk.write("lake/open.bak.parquet", id=[1])
    desk.follow(desk.refused(job, "rows_in_doubt")[0])
    assert desk.column("id") == [1, 2]


def test_a_window_takes_a_duplicate_of_a_removed_day_if_it_is_allowed(desk):
    for day in (1, 2, 3):
        desk.write(f"lake/d{day}/limits.parquet", id=[day % 2])
        desk.publish("./lake --allow-duplicates --append" + f" --remove d{day - 1}/" * (day > 1))
    assert desk.column("_file") == ["d3/limits.parquet"]


def test_one_lists_flag_waives_no_refusal_of_another(desk):
    desk.publish(desk.write("a.parquet", id=[1, 2]))
    desk.publish(f"{desk.write('fix.parquet', id=[1])} --upsert-by id")
    desk.publish(desk.write("lake/bad.parquet", id=[8]))
    desk.run("rollback @ 2")
    flags = "--allow-duplicates --rolled-back take"
    desk.publish(f"{desk.write('b.parquet', id=[9])} {flags} --stage ./other")
    for change in ("./a.parquet --replace a.parquet", "./lake"):
        desk.publish(f"{change} --stage ./list")
        desk.refused("commit ./list ./other", "rows_in_doubt")


def test_leaving_a_correction_doubles_no_renamed_file(desk):
    desk.write("lake/mon/a.parquet", id=[1, 2])
    tuesday = desk.write("lake/tue/a.parquet", id=[3])
    desk.publish("./lake")
    tuesday.rename(tuesday.with_stem("done"))
    desk.publish(f"{desk.write('fix.parquet', id=[1])} --upsert-by id")
    desk.follow(desk.refused("publish @ ./lake --append --remove mon/", "rows_in_doubt")[0])
    assert desk.column("id") == [1, 3]


def test_a_removed_closed_file_is_no_copy_to_take(desk):
    desk.write("lake/open.parquet", id=[1])
    desk.run(job := f"{GROWING} --copies take")
    closed = desk.write("lake/09.parquet", id=[1])
    desk.write("lake/open.parquet", id=[2])
    desk.run(job)
    desk.publish("--remove 09.parquet")
    os.renames(closed, closed.parent / "old/09.parquet")
    desk.run(job)
    assert desk.column("id") == [2]


def test_the_newest_correction_is_not_taken_for_the_one_in_force(desk):
    desk.write("fixes/1.parquet", id=[1], state=["halted"])
    desk.publish("./fixes --upsert-by id")
    desk.write("fixes/2.parquet", id=[1], state=["open"])
    desk.write("fixes/3.parquet", id=[1], state=["halted"])
    desk.refused("publish @ ./fixes --upsert-by id", "one after the other")
    for number in (2, 3):
        desk.publish(f"./fixes/{number}.parquet --upsert-by id")
    assert desk.column("state") == ["halted"]


def test_a_table_that_takes_its_own_export_remembers_upserts_and_rollbacks(desk):
    desk.write("lake/day=1/a.parquet", id=[1, 2])
    desk.publish("./lake")
    desk.write("fixes/day=2/update.parquet", id=[1])
    desk.publish("./fixes --upsert-by id")
    desk.publish(desk.write("lake/day=3/bad.parquet", id=[9]))
    desk.run("rollback @ 2")
    desk.run("export @ ./out")
    desk.publish("./out --replace-all")
    desk.write("new/day=1/a.parquet", id=[2, 1])
    desk.refused("publish @ ./new --replace day=1/", "update.parquet")
    desk.refused("publish @ ./lake", "a rollback took it out")


@pytest.mark.parametrize(
    ("name", "flags"),
    [
        ("fix", "--replace fix.parquet"),
        ("better", "--replace fix.parquet"),
        ("fix", "--remove fix.parquet"),
        ("better", "--delete-where px=1"),
    ],
)
def test_a_correction_that_was_replaced_still_stands_for_its_rows(desk, name, flags):
    desk.publish(desk.write("a.parquet", id=[1, 2], px=[0, 0]))
    desk.publish(f"{desk.write('fix.parquet', id=[1], px=[1])} --upsert-by id")
    desk.publish(f"{desk.write(f'{name}.parquet', id=[1], px=[2])} {flags}")
    desk.follow(desk.refused("publish @ ./a.parquet --replace a.parquet", "rows_in_doubt")[0])
    assert desk.rows() == [(1, 0), (2, 0)]


@pytest.mark.parametrize("change", ["--rename-column day=date", "--drop-column day"])
def test_a_rewritten_day_is_found_after_its_column_has_changed(desk, change):
    desk.write("lake/day=1/a.parquet", id=[2, 1])
    desk.publish("./lake")
    desk.write("sorted.parquet", id=[1, 2], day=[1, 1])
    desk.publish("./sorted.parquet --replace day=1/ --based-on 1")
    desk.publish(change)
    desk.refused("files @ --prefix day=1/ --names", "'sorted.parquet'")
    desk.write("new/day=1/b.parquet", id=[1, 2, 3])
    desk.refused("publish @ ./new --replace day=1/", "'sorted.parquet'")
    desk.publish("./new --replace day=1/ --remove sorted.parquet")
    assert desk.column("id") == [1, 2, 3]
