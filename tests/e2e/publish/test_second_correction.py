"""publishing.md, rule 4: `--rolled-back take` must not put a correction beside its original."""

import pytest

from support.desk import desk as desk

TAKE = "publish @ ./lake --rolled-back take"


@pytest.mark.parametrize(
    "steps",
    [
        ["./lake/fixed.parquet --replace a.parquet"],
        ["./lake/fixed.parquet --replace a.parquet --based-on 1"],
        ["./lake/fixed.parquet --upsert-by id"],
        ["./draft.parquet --replace a.parquet", "./lake/fixed.parquet --replace draft.parquet"],
        ["./draft.parquet --upsert-by id", "./lake/fixed.parquet --replace draft.parquet"],
    ],
)
@pytest.mark.parametrize("stepwise", [False, True])
def test_a_correction_is_not_taken_beside_its_original(desk, steps, stepwise):
    desk.publish(desk.write("lake/a.parquet", id=[1], px=[0]))
    desk.write("draft.parquet", id=[1], px=[1])
    desk.write("lake/fixed.parquet", id=[1], px=[2])
    for step in steps:
        desk.publish(step)
    for version in range(len(steps) if stepwise else 1, 0, -1):
        desk.run(f"rollback @ {version}")
    desk.refused(TAKE, "from 'a.parquet'")
    desk.publish("./lake/fixed.parquet --replace a.parquet")
    desk.run(TAKE)
    assert desk.rows() == [(1, 2)]


@pytest.mark.parametrize("is_merged", [False, True])
def test_each_original_counts(desk, is_merged):
    for name in "ab":
        desk.publish(desk.write(f"{name}.parquet", id=[name]))
    if is_merged:
        desk.run("compact @")
    scope = [f"--replace {name}" for name in desk.run("files @ --names").stdout.split()]
    desk.publish(f"{desk.write('lake/fixed.parquet', id=['b', 'a'])} {' '.join(scope)}")
    desk.run("rollback @ 2")
    desk.publish("--remove b.parquet")
    desk.refused(TAKE, "from 'a.parquet'")
    desk.publish("--remove a.parquet")
    desk.run(TAKE)
    assert desk.column("id") == ["b", "a"]


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="a rollback's links go by name")
def test_an_original_comes_back_though_a_rewrite_had_its_name(desk):
    for name in "ab":
        desk.publish(desk.write(f"lake/{name}.parquet", id=[name]))
        desk.write(f"out/{name}.parquet", id=[name.upper()])
    desk.publish("./out --replace a.parquet --replace b.parquet --based-on 2")
    desk.run("rollback @ 1")
    desk.run(TAKE)
    assert desk.column("id") == ["a", "b"]
