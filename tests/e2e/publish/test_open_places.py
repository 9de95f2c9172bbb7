"""Known bugs of upserts and merges. Each test asks for what should happen."""

import pytest

from support.desk import Desk
from support.desk import desk as desk
from support.live_tables import MERGED_AT


def fails(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@fails("only the column of parts could tell the new rows")
def test_rows_since_answers_after_a_resort_and_a_deletion(desk):
    desk.publish(desk.write("a.parquet", id=[0, 2]))
    desk.publish(desk.write("b.parquet", id=[1, 3]))
    desk.run("compact @ --sort-by id")
    desk.publish("--delete-where id=3")
    sql = f"FROM rows_since('{desk.table}', 1)"
    assert desk.cluster.host.run("query", sql, check=False).returncode == 0


@fails("a file has one value for each folder")
def test_feeds_that_commit_in_turn_to_two_folders_are_merged(make_cluster, tmp_path):
    desk = Desk(make_cluster(origin_settings={"merge": False}), tmp_path)
    files = [desk.write(f"venue={i % 2}/{i}.parquet", x=[i]) for i in range(2 * MERGED_AT + 1)]
    desk.publish(f"{files[0]} --base ./")
    desk.run("live @ --on")
    desk.publish(" ".join(map(str, files[1:])) + " --base ./")
    desk.run("merge @")
    assert len(desk.run("files @ --names").stdout.split()) < MERGED_AT
