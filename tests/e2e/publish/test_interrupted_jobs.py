"""A job is killed after its commit, and its table or its folder changes before the retry."""

import pytest

from support.desk import desk as desk
from support.interruptions import advised_flags, repeated
from support.publishing import heads, lose_token


def interrupt(desk, command):
    lose_token(desk.cluster, *desk.words(command))


@pytest.mark.parametrize("grace", ["0", "1d"])
@pytest.mark.parametrize("made_anew", [False, True])
@pytest.mark.parametrize("is_retry", [False, True])
def test_a_retry_does_not_outlive_its_table(desk, grace, made_anew, is_retry):
    desk.publish(desk.write("a.parquet", x=[1]))
    job = f"publish @ {desk.write('b.parquet', x=[2])}"
    interrupt(desk, job)
    first = desk.run(f"drop @ --grace {grace}").stdout.strip()
    if made_anew:
        desk.publish(desk.write("c.parquet", x=[3]))
    again, retry = advised_flags(desk.cluster, *desk.words(job))
    assert (desk.table in heads(desk.cluster)) == made_anew
    if is_retry:
        assert repeated(desk.cluster, *desk.words(job), retry) == first
    else:
        desk.run(f"{job} {again}")
    desk.run(job)  # Either flag has closed the first run.
    assert desk.column("x") == [3] * made_anew + [2]


@pytest.mark.parametrize("meanwhile", ["compact @", "publish @ --remove day=2/a.parquet"])
@pytest.mark.parametrize("gains_a_file", [False, True])
def test_a_rolling_window_is_retried(desk, meanwhile, gains_a_file):
    job = "publish @ ./lake --append --remove day=1/"
    for x, name in enumerate(["day=0/a", "day=1/a", "day=2/a", "day=2/b"]):
        desk.write(f"lake/{name}.parquet", x=[x])
    desk.publish("./lake")
    desk.publish("--remove day=0/")
    desk.write("lake/day=3/a.parquet", x=[4])
    interrupt(desk, job)
    desk.run(meanwhile)
    if gains_a_file:
        desk.write("lake/day=3/b.parquet", x=[5])
    desk.run(job)
    assert desk.column("x") == [2] * ("compact" in meanwhile) + [3, 4] + [5] * gains_a_file
    desk.write("lake/day=3/c.parquet", x=[6])
    desk.refused(job, "no file of that name")
