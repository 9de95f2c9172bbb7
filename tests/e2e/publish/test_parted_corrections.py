"""A file is replaced or rewritten without its correction, or a correction without its file."""

from datetime import datetime

import pyarrow.parquet as pq
import pytest

from support.desk import desk as desk


def correct(desk, upkeep="log @", fixed=(1, 9), ids=(0, 1, 2, 3)):
    desk.publish(desk.write("a.parquet", id=list(ids), px=[0] * len(ids)))
    desk.publish(f"{desk.write('fix.parquet', id=list(fixed), px=[1] * len(fixed))} --upsert-by id")
    desk.run(upkeep)


def replacing(desk, name, ids, rewrites=True):
    desk.write("new.parquet", id=ids, px=[2] * len(ids))
    basis = f" --based-on {desk.token()}" * rewrites
    return f"publish @ ./new.parquet --replace {name} --split-compacted{basis}"


UPKEEP = pytest.mark.parametrize("upkeep", ["log @", "compact @", "compact @ --sort-by id"])


@UPKEEP
@pytest.mark.parametrize("ids", [[0, 1, 2], [1], [3, 2, 1, 0]])
def test_a_rewrite_with_the_corrected_row_is_refused_whatever_its_size(desk, upkeep, ids):
    correct(desk, upkeep)
    desk.refused(replacing(desk, "a.parquet", ids), "id = 1 would be doubled")


@UPKEEP
@pytest.mark.parametrize("rewrites", [True, False])
@pytest.mark.parametrize("ids", [[9], [9, 10]])
def test_a_correction_is_not_replaced_by_its_exported_file(desk, upkeep, rewrites, ids):
    correct(desk, upkeep)
    (advice,) = desk.refused(replacing(desk, "fix.parquet", ids, rewrites), "id = 1 would be lost")
    desk.follow(advice)
    assert sorted(desk.column("id")) == [0, 2, 3, *ids]


def test_a_correction_may_be_replaced_by_one_of_fewer_rows(desk):
    correct(desk, fixed=[1, 2])
    desk.run(replacing(desk, "fix.parquet", [2], rewrites=False))
    assert desk.column("id") == [0, 2, 3]


def test_a_row_that_a_rewrite_puts_into_a_neighbour_is_not_doubled(desk):
    desk.publish(desk.write("b.parquet", id=[7, 8], px=[1, 1]))
    correct(desk)
    desk.run("export @ ./out --where px=1")
    assert pq.read_table(desk.folder / "out/b.parquet")["id"].to_pylist() == [7, 8]
    desk.refused(replacing(desk, "b.parquet", [7, 1]), "would be doubled")


def test_a_key_that_the_rewritten_file_had_too_is_no_double(desk):
    correct(desk)
    desk.publish(desk.write("b.parquet", id=[5, 1], px=[0, 0]))
    desk.run(replacing(desk, "b.parquet", [1, 5]))
    assert desk.column("id") == [0, 1, 2, 3, 9, 1, 5]


@UPKEEP
@pytest.mark.parametrize("flag", ["", "--leave-moved-rows"])
@pytest.mark.parametrize(
    "bust",
    ["--delete-where id=1", "--delete-where id=1 --mark", "--remove fix.parquet --split-compacted"],
)
def test_a_rewrite_does_not_bring_back_a_corrected_row_that_went_since(desk, upkeep, bust, flag):
    correct(desk, upkeep)
    command = f"{replacing(desk, 'a.parquet', [0, 1, 2, 3])} {flag}"
    desk.publish(bust)
    desk.refused(command, "row with id = 1, which another commit has taken out")
    desk.write("new.parquet", id=[0, 2, 3], px=[2] * 3)
    desk.run(command)
    assert desk.rows("SELECT list(id) FROM @ WHERE id < 9") == [([0, 2, 3],)]


def test_a_staged_rewrite_does_not_either(desk):
    correct(desk)
    desk.run(replacing(desk, "a.parquet", [0, 1, 2, 3]) + " --leave-moved-rows --stage ./list")
    desk.publish("--delete-where id=1")
    desk.refused("commit ./list", "table_changed")


def test_a_rewrite_keeps_its_own_row_with_the_key_of_one_that_went(desk):
    correct(desk)
    desk.publish(desk.write("b.parquet", id=[5, 1], px=[0, 0]))
    command = replacing(desk, "b.parquet", [1, 5])
    desk.publish("--remove fix.parquet")
    desk.run(command)
    assert desk.column("id") == [0, 2, 3, 1, 5]


def test_a_rewrite_is_refused_if_the_keys_are_gone(desk):
    correct(desk, "publish @ --drop-column id")
    desk.write("new.parquet", px=[0, 1, 0])
    desk.refused("publish @ ./new.parquet --replace a.parquet --based-on 3", "keys are not known")


@pytest.mark.parametrize("upkeep", ["log @", "erase @", "compact @"])
@pytest.mark.parametrize("ids", [[1, 2, 5, 6], [2, 6], [1], [6]])
def test_corrections_keep_their_places_in_a_file_that_is_rewritten_alone(desk, upkeep, ids):
    correct(desk, upkeep, fixed=[7, 4, 0, 3], ids=range(8))
    desk.run(replacing(desk, "a.parquet", ids))
    assert desk.column("id") == sorted([*ids, 0, 3, 4, 7])
    desk.run("export @ ./out")
    assert pq.read_table(desk.folder / "out")["id"].to_pylist() == desk.column("id")


def test_they_do_in_several_files_and_beside_keys_that_repeat_or_are_null(desk):
    ids = [0, None, 8, 8, 2, 1, 3, 4, 5, 6]
    correct(desk, fixed=[5, 1], ids=ids)
    for part, own in enumerate(([0, None, 8, 8, 2, 3], [4, 6])):
        desk.write(f"out/{part}.parquet", id=own, px=[2] * len(own))
    desk.publish("./out --replace a.parquet --based-on 2")
    assert desk.column("id") == ids


@pytest.mark.parametrize("upkeep", ["log @", "compact @"])
@pytest.mark.parametrize("ids", [[3, 0, 2], [10, 12, 13]], ids=["sorted", "renumbered"])
def test_a_rewrite_that_does_not_tell_their_places_is_refused(desk, upkeep, ids):
    correct(desk, upkeep)
    (advice,) = desk.refused(replacing(desk, "a.parquet", ids), "place_in_doubt")
    desk.follow(advice)
    assert desk.column("id") == [*ids, 1, 9]


@pytest.mark.parametrize(("fixed", "ids"), [(1, [0, 4, 2, 3, 5]), (3, [2, 0, 4, 1, 5])])
def test_so_is_one_that_mixes_another_files_rows_in_around_them(desk, fixed, ids):
    correct(desk, fixed=[fixed])
    desk.publish(desk.write("b.parquet", id=[4, 5], px=[0, 0]))
    desk.refused(replacing(desk, "a.parquet", ids) + " --replace b.parquet", "place_in_doubt")


@pytest.mark.parametrize("upkeep", ["log @", "compact @"])
def test_corrections_at_either_end_stay_there_whatever_the_new_order(desk, upkeep):
    desk.publish(desk.write("earlier.parquet", id=[-1], px=[0]))
    correct(desk, upkeep, fixed=[3, 0, 9])
    desk.run(replacing(desk, "a.parquet", [2, 1]))
    assert desk.column("id") == [-1, 0, 2, 1, 3, 9]


def test_a_correction_keeps_its_tie_if_it_is_sorted_with_its_file(desk):
    desk.publish(desk.write("a.parquet", id=[0, 1, 2, 3], sym=list("BBBA")))
    desk.publish(f"{desk.write('fix.parquet', id=[1], sym=['B'])} --upsert-by id")
    desk.write("sorted.parquet", id=[3, 0, 2], sym=list("ABB"))
    command = "publish @ ./sorted.parquet --replace a.parquet --based-on 2"
    desk.refused(command, "from one export")
    desk.run("export @ ./out")
    rows = pq.read_table(desk.folder / "out").sort_by("sym")
    desk.write("sorted.parquet", **rows.to_pydict())
    desk.run(f"{command} --replace fix.parquet")
    assert desk.column("id") == [3, 0, 1, 2]


@pytest.mark.parametrize("upkeep", ["log @", "erase @", "compact @"])
@pytest.mark.parametrize(
    ("ids", "rows"),
    [
        ([0, 3, 5, 6], [0, -1, -2, 3, -4, 5, 6]),
        ([0, 1, 2, 3, 4, 5], [0, 1, -1, 2, -2, 3, 4, -4, 5]),
        ([0, 1, 3, 5], [0, 1, -1, -2, 3, -4, 5]),
        ([5, 4, 2, 1], [5, 4, -4, 2, -2, 1, -1]),
    ],
)
def test_corrections_that_are_left_keep_their_places_in_a_reload(desk, upkeep, ids, rows):
    correct(desk, upkeep, fixed=[4, 2, 1], ids=range(6))
    desk.run(replacing(desk, "a.parquet", ids, rewrites=False) + " --leave-moved-rows")
    assert desk.column("if(px = 1, -id, id)") == rows


def merge_with_later_rows(desk, ids):
    """Returns the merged file's name. The corrected file has another type, and so stays apart."""
    desk.publish(desk.write("a.parquet", id=[1, 2, 3, 4], px=[0.5] * 4))
    for name, fixed in (("f", [3]), ("g", [1])):
        desk.publish(f"{desk.write(f'{name}.parquet', id=fixed, px=[1])} --upsert-by id")
    desk.publish(desk.write("b.parquet", id=ids, px=[0] * len(ids)))
    desk.run("compact @")
    _, merged = desk.run("files @ --names").stdout.split()
    return merged


@pytest.mark.parametrize("rewrites", [True, False])
@pytest.mark.parametrize("later", [[5], [5, None, 5]])
def test_corrections_keep_their_places_when_their_merged_file_is_replaced(desk, rewrites, later):
    name = merge_with_later_rows(desk, later)
    for ids in ([1, 3, *later], [*later, 3, 1]):
        desk.run(replacing(desk, name, ids, rewrites))
        assert desk.column("id") == [1, 2, 3, 4, *later]
        name = "new.parquet"


@pytest.mark.parametrize("ids", [[1, 3, 5, 3], [1, 5, 3]])
def test_a_place_is_not_given_by_a_key_that_another_replaced_row_has(desk, ids):
    name = merge_with_later_rows(desk, [5, 3])
    (advice,) = desk.refused(replacing(desk, name, ids), "several replaced rows have id = 3")
    desk.follow(advice)
    assert desk.column("id") == [1, 2, 4, *ids[1:]]


def test_a_removed_correction_gives_no_place_to_another_files_row(desk):
    correct(desk, fixed=[1])
    desk.publish(desk.write("b.parquet", id=[5, 1], px=[0, 0]))
    desk.run(replacing(desk, "b.parquet", [5, 1], rewrites=False) + " --remove fix.parquet")
    assert desk.column("id") == [0, 2, 3, 5, 1]


@pytest.mark.parametrize("upkeep", ["log @", "compact @"])
@pytest.mark.parametrize("rewrites", [True, False])
def test_a_replaced_correction_keeps_its_place_among_others_of_an_emptied_file(
    desk, upkeep, rewrites
):
    correct(desk, fixed=[1, 3], ids=[1, 2, 3])
    desk.publish(f"{desk.write('g.parquet', id=[2], px=[1])} --upsert-by id")
    for name, ids in (("fix.parquet", [1, 3]), ("new.parquet", [9, 3, 1])):
        desk.run(upkeep)
        desk.run(replacing(desk, name, ids, rewrites))
        assert desk.column("id") == [1, 2, 3, *ids[:-2]]


@pytest.mark.parametrize(("rewrites", "ids"), [(True, [9, 2, 1]), (False, [1, 2, 9])])
def test_only_a_rewrite_gives_a_wholly_corrected_table_another_order(desk, rewrites, ids):
    correct(desk, fixed=[9, 2, 1], ids=[1, 2])
    desk.run(replacing(desk, "fix.parquet", [9, 2, 1], rewrites))
    assert desk.column("id") == ids


@pytest.mark.parametrize("flags", ["", "--replace open.parquet"])
def test_they_do_not_jump_to_a_later_file_that_shares_a_key_with_theirs(desk, flags):
    def write(name, ids, day):
        return desk.write(name, id=ids, ts=[datetime(2026, 1, day, i) for i in ids])

    for day, (name, ids) in enumerate({"mon": [1, 2, 3], "tue": [4], "open": [5]}.items(), 5):
        desk.publish(write(f"{name}.parquet", ids, day))
    desk.publish(f"{write('fix.parquet', [2], 5)} --upsert-by id")
    new = write("new.parquet", [6, 3], 8)
    desk.publish(f"{new} {flags} --remove mon.parquet --leave-moved-rows")
    assert desk.column("id")[:2] == [2, 4]


def test_a_correction_that_is_applied_again_after_a_reload_takes_its_new_place(desk):
    correct(desk, fixed=[4], ids=[1, 4, 7])
    desk.run(replacing(desk, "a.parquet", [1, 2, 4, 5, 7], False) + " --leave-moved-rows")
    desk.publish("./fix.parquet --upsert-by id --allow-duplicates")
    assert desk.column("id") == [1, 2, 4, 5, 7]
