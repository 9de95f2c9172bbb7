"""publishing.md, rule 4: `--rolled-back take` must not put a correction beside its original."""

import pytest

from support.desk import desk as desk


def ids_after_take(desk, *corrections):
    old = "a.parquet"
    desk.publish(desk.write(f"lake/{old}", id=[1], px=[0]))
    for px, path in enumerate(corrections, 1):
        desk.publish(f"{desk.write(path, id=[1], px=[px])} --replace {old}")
        old = path.split("/")[-1]
    desk.run("rollback @ 1")
    desk.run("publish @ ./lake --rolled-back take", check=False)
    return desk.column("id")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only one link is followed back")
def test_a_correction_of_a_correction(desk):
    assert ids_after_take(desk, "draft.parquet", "lake/fixed.parquet") == [1]


def test_a_first_correction(desk):
    assert ids_after_take(desk, "lake/fixed.parquet") == [1]
