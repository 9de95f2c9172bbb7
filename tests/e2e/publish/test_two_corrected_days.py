"""publishing.md: "A correction that is named into its day's folder goes with that folder"."""

from support.desk import desk as desk

MONDAY = "./lake/mon/b.parquet --replace mon/a.parquet"
TUESDAY = "./lake/tue/b.parquet --replace tue/a.parquet"
BOTH = "./lake/mon/b.parquet ./lake/tue/b.parquet --replace mon/a.parquet --replace tue/a.parquet"


def rows_without_monday(desk, *corrections):
    for name, px in [("a", 0), ("b", 1)]:
        desk.write(f"lake/mon/{name}.parquet", id=[1], px=[px])
        desk.write(f"lake/tue/{name}.parquet", id=[2], px=[px])
    for command in ["./lake/mon/a.parquet ./lake/tue/a.parquet", *corrections]:
        desk.publish(f"{command} --base ./lake")
    desk.run("publish @ --remove mon/", check=False)
    return desk.rows()


def test_a_day_leaves_after_one_command_corrected_two(desk):
    assert rows_without_monday(desk, BOTH) == [(2, 1)]


def test_it_leaves_after_two_commands(desk):
    assert rows_without_monday(desk, MONDAY, TUESDAY) == [(2, 1)]
