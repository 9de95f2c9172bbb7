"""A change commits only if the rows in its scope are as it read them."""

import pytest

from support.desk import desk as desk
from support.publishing import listing, names


@pytest.fixture(autouse=True)
def loaded(desk):
    desk.publish(desk.write("a.parquet", id=[1, 2], px=[1, 2]))
    desk.publish(desk.write("b.parquet", id=[3, 4], px=[3, 4]))
    desk.write("fix.parquet", id=[1], px=[10])
    desk.write("later.parquet", id=[1], px=[11])
    desk.write("other.parquet", id=[9], px=[9])


ALL = "./fix.parquet --replace-all"
UPSERT = "./fix.parquet --by-values --upsert-by id --allow-duplicates"
SPAN = "./fix.parquet --by-values --replace-where id=1 --append"
DELETION = "--delete-where id=1"
ROWS = {ALL, UPSERT, SPAN, DELETION}
# What happens meanwhile, and the changes that it stops.
MEANWHILE = {
    "compact @": set(),
    "publish @ --no-mark": set(),
    "publish @ ./other.parquet; compact @": {ALL},
    "publish @ ./other.parquet; expire @ --older-than 0s --keep-last 1": {ALL},
    "publish @ --delete-where id=2": {ALL},
    "publish @ --delete-where id=1": ROWS - {DELETION},
    "publish @ --delete-where id=1; expire @ --older-than 0s --keep-last 1": ROWS - {DELETION},
    "publish @ --remove a.parquet": ROWS - {DELETION},
    "publish @ ./other.parquet --replace-all": ROWS - {DELETION},
    "publish @ ./later.parquet": ROWS,
    "publish @ ./later.parquet --by-values --upsert-by id; compact @": ROWS,
    "drop @; publish @ ./other.parquet": ROWS,
}


@pytest.mark.parametrize("change", sorted(ROWS))
@pytest.mark.parametrize("meanwhile", MEANWHILE)
def test_a_list_undoes_no_commit_that_it_has_not_seen(desk, change, meanwhile):
    desk.publish(f"{change} --stage ./list")
    for command in meanwhile.split(";"):
        desk.run(command)
    others = [row for row in desk.rows() if row[0] != 1 and change != ALL]
    if change in MEANWHILE[meanwhile]:
        desk.refused("commit ./list", "table_changed")
        desk.publish(f"{change} --stage ./list")
    for _ in range(2):
        desk.run("commit ./list")
        assert sorted(desk.rows()) == [(1, 10)] * (change != DELETION) + sorted(others)


def test_a_slow_replace_all_loses_no_append(desk):
    with desk.slowly(f"publish @ {ALL}") as slow:
        desk.publish("./other.parquet")
    assert "table_changed" in slow.errors
    assert desk.column("id") == [1, 2, 3, 4, 9]


@pytest.mark.parametrize("change", sorted(ROWS))
def test_a_slow_change_does_not_outlive_its_table(desk, change):
    with desk.slowly(f"publish @ {change}") as slow:
        desk.run("drop @")
        desk.publish("./later.parquet")
    assert "dropped or restored" in slow.errors
    assert desk.rows() == [(1, 11)]


@pytest.mark.parametrize("order", ["./first ./second", "./second ./first"])
def test_joined_lists_go_by_the_older(desk, order):
    desk.publish("./fix.parquet --replace a.parquet --stage ./first")
    desk.publish(DELETION)
    desk.publish("./other.parquet --replace a.parquet --stage ./second")
    desk.refused(f"commit {order}", "file_replaced")
    desk.refused("publish @ --staged ./first --replace a.parquet --stage ./both", "file_replaced")


def test_expiry_hides_no_deletion_from_a_replacement(desk):
    desk.run("compact @")
    desk.publish("./fix.parquet --replace a.parquet --stage ./list")
    desk.publish(DELETION)
    desk.publish("./other.parquet")
    desk.run("compact @")
    desk.run("expire @ --older-than 0s --keep-last 3")
    desk.refused("commit ./list", "file_replaced")


@pytest.mark.parametrize("flag", ["--stage ./list", "--based-on 3"])
def test_a_folder_that_has_gained_a_file_is_not_replaced(desk, flag):
    desk.write("lake/day=1/c.parquet", id=[5], px=[5])
    desk.write("new/day=1/all.parquet", id=[5, 6], px=[5, 6])
    desk.publish("./lake")
    command = f"publish @ ./new --replace day=1/ {flag}"
    if "stage" in flag:
        desk.run(command)
        command = "commit ./list"
    desk.write("lake/day=1/d.parquet", id=[6], px=[6])
    desk.publish("./lake")
    desk.refused(command, "file_replaced")


def test_a_rollback_trusts_no_id(desk):
    with desk.slowly("rollback @ 1") as slow:
        desk.publish("./other.parquet --id channels/7")
    assert "nothing was rolled back" in slow.errors
    assert desk.column("id") == [1, 2, 3, 4, 9]


def test_a_table_that_comes_back_from_a_drop_keeps_its_versions(desk):
    desk.run("drop @")
    desk.publish("./other.parquet")
    desk.run("live @ --on")
    desk.run("drop @ --undo")
    desk.run("rollback @ 2")
    assert not listing(desk.cluster, "live", desk.table)["live"]


def test_and_its_settings_if_the_name_is_free_again(desk):
    desk.run("live @ --on --keep-versions 30d")
    before = listing(desk.cluster, "schema", desk.table)["properties"]["live"]
    desk.run("drop @")
    desk.publish("./other.parquet")
    desk.run("drop @ --grace 0s")
    desk.run("drop @ --undo")
    assert listing(desk.cluster, "schema", desk.table)["properties"]["live"] == before


def test_a_compaction_passes_no_file_that_came_between_its_inputs(desk):
    with desk.slowly("compact @"):
        desk.publish("./other.parquet --before b.parquet")
    assert desk.column("id") == [1, 2, 9, 3, 4]
    desk.run("compact @")
    assert desk.column("id") == [1, 2, 9, 3, 4]
    assert len(names(desk.cluster, desk.table)) == 1


@pytest.mark.parametrize(("between", "px"), [("c.parquet", None), ("day=1/c.parquet", 5)])
def test_a_compaction_keeps_the_order_of_rows(desk, between, px):
    desk.write(f"lake/{between}", id=[5], px=[px])
    desk.publish("./lake")
    desk.publish("./other.parquet")
    desk.run("compact @")
    assert desk.column("id") == [1, 2, 3, 4, 5, 9]
    assert f"move rows past '{between}'" in desk.run("compact @").stderr


@pytest.mark.parametrize(
    "meanwhile", ["./later.parquet --replace-where id<3", "--delete-where id=2"]
)
def test_of_two_replacements_of_one_span_the_later_fails(desk, meanwhile):
    desk.publish("--by-values")
    with desk.slowly("publish @ ./fix.parquet --replace-where id<3") as slow:
        desk.publish(meanwhile)
        rows = desk.rows()
    assert "[table_changed]" in slow.errors
    assert desk.rows() == rows
