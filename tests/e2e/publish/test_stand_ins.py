"""publishing.md: "A name or folder stands for its rows wherever they are now"."""

from datetime import datetime

import pytest

from support.desk import desk as desk

REWRITE = "./sorted.parquet --replace mon/ --based-on 1"
CUT = "./fix/1.parquet --delete-where id=1"
WAYS = {
    "cut": [CUT],
    "cut_when_merged": ["compact", CUT],
    "cut_when_resorted": ["compact --sort-by id", f"{CUT} --mark"],
    "cut_by_keys": ["compact", "./fix/1.parquet --delete-keys ./keys.parquet"],
    "cut_and_appended": [f"{CUT} --append"],
    "cut_with_a_later_time": ["./late.parquet --delete-where id=1"],
    "emptied_with_a_later_time": ["./late.parquet --delete-where id<3"],
    "cut_and_rewritten": [CUT, "./rest --replace mon/09.parquet --based-on 2"],
    "as_a_folder": ["./fix --replace mon/09.parquet"],
    "after_a_rewrite": [REWRITE, "./fix/1.parquet --replace sorted.parquet"],
    "under_the_outputs_name": [REWRITE, "./next/sorted.parquet --replace sorted.parquet"],
    "upserted_over_the_output": [REWRITE, "./both.parquet --upsert-by id"],
    "cut_from_the_output": [REWRITE, CUT],
    "upserted_and_replaced": ["./both.parquet --upsert-by id", "./fix --replace both.parquet"],
    "replaced_as_if_closed": [
        "./both.parquet --replace mon/09.parquet",
        "./fix --replace both.parquet --copies take",
    ],
    "by_every_way_in_turn": [
        "./both.parquet --replace mon/09.parquet",
        "./sorted.parquet --replace both.parquet --based-on 2",
        "./next/sorted.parquet --replace sorted.parquet",
        "compact",
        CUT,
        "./late.parquet --upsert-by id",
    ],
}


def write(desk, name, ids, px=0, day=5):
    return desk.write(name, id=ids, px=[px] * len(ids), ts=[datetime(2026, 1, day, i) for i in ids])


@pytest.fixture
def week(desk):
    write(desk, "lake/mon/09.parquet", [1, 2])
    write(desk, "lake/tue/09.parquet", [3], day=6)
    write(desk, "sorted.parquet", [2, 1])
    write(desk, "rest/mon/09.parquet", [2])
    write(desk, "next/sorted.parquet", [2, 1], px=1)
    write(desk, "both.parquet", [1, 2], px=2)
    write(desk, "fix/1.parquet", [1], px=3)
    write(desk, "late.parquet", [1], px=4, day=7)
    desk.write("keys.parquet", id=[1])
    desk.publish("./lake")


@pytest.mark.parametrize("px", [0, 9], ids=["unchanged", "changed"])
@pytest.mark.parametrize("way", WAYS)
def test_a_reload_does_not_double_a_corrected_row(desk, week, way, px):
    for command in WAYS[way]:
        is_upkeep = command.startswith("compact")
        desk.run(f"{command} @" if is_upkeep else f"publish @ {command}")
    write(desk, "lake/mon/09.parquet", [1, 2], px)
    job = "publish @ ./lake --replace mon/ --split-compacted"
    gone = " --remove sorted.parquet" * (way == "cut_from_the_output")
    desk.follow(desk.refused(job + gone, "rows_in_doubt")[0])
    desk.run(job)
    assert desk.rows("SELECT id, px FROM @ ORDER BY id") == [(1, px), (2, px), (3, 0)]
    assert desk.column("id") == ([3, 1, 2] if way == "emptied_with_a_later_time" else [1, 2, 3])


@pytest.mark.parametrize("way", ["as_a_folder", "after_a_rewrite", "under_the_outputs_name"])
def test_nor_does_a_reload_of_the_one_file(desk, week, way):
    for command in WAYS[way]:
        desk.publish(command)
    write(desk, "lake/mon/09.parquet", [1, 2], px=9)
    desk.follow(desk.refused("publish @ ./lake --replace mon/09.parquet", "rows_in_doubt")[0])
    assert sorted(desk.column("id")) == [1, 2, 3]


def test_a_correction_in_the_jobs_folder_is_not_doubled_by_a_file_of_a_third_name(desk, week):
    (desk.folder / "lake/mon/09.parquet").unlink()
    write(desk, "lake/fixes/09.parquet", [1, 2], px=1)
    for _ in range(2):
        desk.publish("./lake --replace mon/09.parquet")
    write(desk, "lake/mon/all.parquet", [1, 2], px=2)
    desk.refused("publish @ ./lake --replace mon/", "'fixes/09.parquet'")


@pytest.mark.parametrize("removal", ["--remove both.parquet", "--delete-where px=2"])
@pytest.mark.parametrize("way", ["--replace mon/09.parquet", "--upsert-by id"])
@pytest.mark.parametrize(
    "later", ["log @", "compact @", "publish @ ./sorted.parquet --replace both.parquet"]
)
def test_nor_is_one_that_was_removed_and_published_anew(desk, week, way, removal, later):
    desk.publish(f"./both.parquet {way}")
    desk.publish(removal)
    desk.publish(write(desk, "both.parquet", [1, 2], px=5))
    desk.run(later)
    job = "publish @ ./lake --replace mon/ --split-compacted"
    desk.follow(desk.refused(job, "rows_in_doubt")[0])
    desk.run(job)
    assert desk.rows("SELECT id, px FROM @ ORDER BY id") == [(1, 0), (2, 0), (3, 0)]


@pytest.mark.parametrize("way", ["--replace mon/09.parquet", "--upsert-by id"])
@pytest.mark.parametrize("reuse", ["--replace tue/09.parquet", "--upsert-by id", ""])
def test_a_removed_corrections_name_may_go_to_other_rows(desk, week, way, reuse):
    desk.publish(f"./both.parquet {way}")
    desk.publish(
        "--remove both.parquet" if reuse else "./lake --replace mon/ --remove both.parquet"
    )
    desk.publish(f"{write(desk, 'both.parquet', [3 if reuse else 4], px=5, day=6)} {reuse}")
    write(desk, "lake/mon/09.parquet", [1, 2], px=9)
    desk.publish("./lake/mon --base ./lake --replace mon/")
    assert sorted(desk.column("id")) == [1, 2, 3] + [4] * (not reuse)


@pytest.mark.parametrize("way", ["--replace open.parquet", "--delete-where id<3"])
@pytest.mark.parametrize("ids", [[1, 2], [1, 2, 3]])
def test_the_job_of_a_growing_file_does_not_double_its_correction(desk, way, ids):
    job = "publish @ ./lake --replace open.parquet --copies take"
    write(desk, "lake/open.parquet", [1, 2])
    desk.run(job)
    desk.publish(f"{write(desk, 'fixed.parquet', [1, 2], px=1)} {way}")
    write(desk, "lake/open.parquet", ids)
    desk.follow(desk.refused(job, "'fixed.parquet'")[0])
    desk.run(job)
    assert desk.column("id") == ids


def test_the_path_of_a_busted_correction_may_bring_another_days_keys(desk, week):
    desk.publish("./fix/1.parquet --upsert-by id")
    desk.publish("--delete-where id=1")
    desk.publish(f"{write(desk, 'fix/1.parquet', [4], day=6)} --upsert-by id")
    desk.publish("--remove mon/")
    assert desk.column("id") == [3, 4]


def test_a_correction_that_was_left_is_not_asked_about_again(desk, week):
    desk.publish(*WAYS["as_a_folder"])
    job = "publish @ ./lake --replace mon/"
    desk.follow(desk.refused(job, "'1.parquet'")[1])
    write(desk, "lake/mon/09.parquet", [2])
    desk.run(job)
    assert sorted(desk.column("id")) == [1, 2, 3]


@pytest.mark.parametrize("flag", ["", "--append"])
def test_a_windows_next_day_is_no_correction(desk, week, flag):
    new = write(desk, "wed.parquet", [4], day=7)
    desk.publish(f"""{new} {flag} --delete-where "ts < '2026-01-05 02:00'" """)
    desk.publish("./lake --replace mon/")
    assert desk.column("id") == [1, 2, 3, 4]


def test_another_days_output_may_be_replaced(desk, week):
    write(desk, "out/mon/s.parquet", [2, 1])
    write(desk, "out/tue/s.parquet", [3], px=1, day=6)
    desk.publish("./out --replace mon/ --replace tue/ --based-on 1")
    desk.publish(f"{write(desk, 'tue.parquet', [3], px=2, day=6)} --replace tue/s.parquet")
    desk.publish("--remove mon/")
    assert desk.column("id") == [3]


def test_a_window_of_partitions_leaves_a_correction_of_two_days_if_told_to(desk):
    for day in (1, 2):
        desk.write(f"lake/day={day}/a.parquet", id=[day, -day], day=[day, day])
    desk.publish("./lake")
    desk.publish(f"{desk.write('fix.parquet', id=[1, 2, 9], day=[1, 2, 1])} --upsert-by id")
    desk.write("sorted.parquet", id=[9], day=[1])
    desk.refused("publish @ ./sorted.parquet --remove day=1/ --based-on 2", "'fix.parquet'")
    desk.follow(desk.refused("publish @ --remove day=1/", "'fix.parquet'")[0])
    assert desk.column("id") == [1, 2, -2, 9]


def test_a_file_beside_a_deletion_stands_in_for_no_other_partition(desk):
    desk.write("lake/day=1/a.parquet", id=[1, 2])
    desk.write("lake/day=2/a.parquet", id=[4, 5])
    desk.publish("./lake")
    desk.write("fix/day=2/x.parquet", id=[4])
    desk.publish("./fix --append --delete-where 'id IN (1, 4)'")
    desk.publish("--remove day=1/")
    assert desk.column("id") == [5, 4]
