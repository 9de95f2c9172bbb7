"""A list of keys is the same request wherever it lies, but for the folders that give columns."""

import pytest

from support.desk import desk as desk
from support.publishing import lose_token


def deletion(desk, folder):
    return f"publish @ --delete-keys {desk.write(f'{folder}/busted.parquet', id=[1])}"


@pytest.mark.parametrize(
    ("first", "second"),
    [("try=1", "try=2"), ("plain", "try=2"), ("try=1/day=1", "try=2/day=1"), ("plain", "day=1")],
)
def test_a_retry_deletes_no_later_row(desk, first, second):
    """To 0.4.0, every folder was plain."""
    desk.publish(desk.write("a.parquet", id=[1, 2], day=[1, 1]))
    lose_token(desk.cluster, *desk.words(deletion(desk, first)))
    desk.publish(desk.write("b.parquet", id=[1], day=[1]))
    desk.refused(deletion(desk, second), "retry_undone")
    desk.run(f"{deletion(desk, first)} --id again")
    desk.publish(desk.write("c.parquet", id=[1, 3], day=[1, 1]))
    desk.run(f"{deletion(desk, second)} --id again")
    assert desk.column("id") == [2, 1, 3]


def test_another_days_list_is_no_retry(desk):
    desk.publish(desk.write("a.parquet", id=[1, 1, 1], day=[1, 2, 3]))
    lose_token(desk.cluster, *desk.words(deletion(desk, "day=1")))
    desk.run(f"{deletion(desk, 'day=2')} --id one")
    desk.refused(f"{deletion(desk, 'day=3')} --id one", "a different command")
    assert desk.column("day") == [3]
    desk.run(deletion(desk, "day=3"))
    assert desk.rows() == []
