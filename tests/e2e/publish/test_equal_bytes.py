"""A file with the bytes of another is told from that file moved."""

import os
import re
import shlex
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.desk import desk as desk


@pytest.fixture(params=["--remove mon/limits.parquet", "--delete-where x=7"])
def tuesday(desk, request):
    """Monday's file has left the table and the lake, and Tuesday's has its bytes."""
    monday = desk.write("lake/mon/limits.parquet", x=[7])
    desk.write("lake/keep.parquet", x=[1])
    desk.publish("./lake")
    desk.publish(request.param)
    shutil.copytree(monday.parent, desk.folder / "lake/tue")
    monday.unlink()


@pytest.mark.parametrize("staged", [False, True])
def test_a_job_that_allows_duplicates_takes_the_equal_of_a_gone_file(desk, tuesday, staged):
    os.utime(desk.folder / "lake/tue/limits.parquet", (time.time() + 3600,) * 2)
    for _ in range(2):
        desk.publish("./lake --allow-duplicates" + " --stage ./list" * staged)
        if staged:
            desk.run("commit ./list")
        assert desk.column("x") == [1, 7]


@pytest.mark.parametrize(("way", "rows"), [(0, [1, 2]), (1, [1, 7, 2])])
@pytest.mark.parametrize("tuesday", ["--remove mon/"], indirect=True)
def test_another_job_asks_once(desk, tuesday, way, rows):
    desk.follow(desk.refused("publish @ ./lake", "rows_in_doubt")[way])
    desk.write("lake/wed.parquet", x=[2])
    desk.publish("./lake")
    assert desk.column("x") == rows


@pytest.mark.parametrize(("way", "rows"), [(0, [1]), (1, [1, 7])])
def test_an_equal_from_before_the_removal_may_be_that_file(desk, tuesday, way, rows):
    advice = desk.refused("publish @ ./lake --allow-duplicates", "rows_in_doubt")[way]
    desk.follow(advice)
    desk.publish("./lake --allow-duplicates")
    assert desk.column("x") == rows


def test_a_copy_that_was_left_out_stays_out_once_its_original_has_gone(desk):
    desk.write("lake/a.parquet", x=[1])
    os.utime(desk.write("lake/backup.parquet", x=[1]), (5, 5))
    desk.publish("./lake")
    desk.publish("--remove a.parquet")
    desk.write("lake/c.parquet", x=[2])
    desk.publish("./lake")
    assert desk.column("x") == [2]


@pytest.mark.parametrize(
    "out", ["publish @ --delete-where x=2", "publish @ --remove 2.parquet", "rollback @ 1"]
)
def test_an_append_gives_no_token_for_rows_that_are_gone(desk, out):
    desk.publish(desk.write("1.parquet", x=[1]))
    line = f"{desk.write('2.parquet', x=[2])}\n"
    desk.run("append @", input=line)
    desk.run(out)
    done = desk.run("append @", input=line, check=False)
    assert (done.returncode, done.stdout) == (1, "")
    desk.cluster.run(*shlex.split(re.search("`lacuna (publish .*?)`", done.stderr)[1]))
    assert desk.column("x") == [1, 2]
    desk.run("append @", input=line)
    assert desk.column("x") == [1, 2]


@pytest.mark.parametrize("news", [False, True], ids=["idle", "busy"])
@pytest.mark.parametrize("given", ["./lake", "./lake/09.parquet"])
@pytest.mark.parametrize(("way", "prices"), [(0, [2]), (1, [1, 2])])
def test_a_renamed_file_is_not_replaced_beside_its_old_rows(desk, news, given, way, prices):
    old = desk.write("lake/9.parquet", id=[1], px=[1])
    desk.publish("./lake")
    old.rename(old.with_name("09.parquet"))
    if news:
        desk.write("lake/10.parquet", id=[2], px=[1])
    desk.publish("./lake")
    desk.run("compact @")
    desk.write("lake/09.parquet", id=[1], px=[2])
    desk.follow(desk.refused(f"publish @ {given} --replace 09.parquet", "as '9.parquet'")[way])
    desk.publish("./lake")
    assert desk.rows("SELECT px FROM @ WHERE id = 1") == [(px,) for px in prices]


def test_a_renamed_file_is_known_however_many_others_were_left_out(desk):
    def rename(name):
        old = desk.write(f"lake/{name}.parquet", id=[name], px=[1])
        desk.publish("./lake")
        old.rename(old.with_name(f"0{name}.parquet"))
        desk.publish("./lake")

    rename(1)
    desk.publish(other := desk.write("other.parquet", id=[2], px=[2]))
    # Together they fill more than one receipt, and race for it.
    folders = [desk.folder / name for name in "abc"]
    for folder in folders:
        folder.mkdir()
        for i in range(900):
            os.link(other, folder / f"{folder.name}{i}.parquet")
    with ThreadPoolExecutor() as pool:
        list(pool.map(desk.publish, folders))
    rename(3)
    for name in (1, 3):
        fixed = desk.write(f"lake/0{name}.parquet", id=[name], px=[2])
        command = f"publish @ {fixed} --replace {fixed.name}"
        desk.follow(desk.refused(command, f"as '{name}.parquet'")[0])
    # A copy of a removed file is refused unless it is known.
    desk.publish("--remove other.parquet")
    os.utime(other, (5, 5))
    desk.publish("./a ./b ./c")
    assert desk.rows() == [(1, 2), (3, 2)]
