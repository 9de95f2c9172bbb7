"""publishing.md, rule 3: `--replace` "doubles no rows that stay"."""

from support.desk import desk as desk
from support.step_relay import held_at_step

JOB = "publish @ ./out --replace old.parquet --keep-name"
DURING_THE_REPLY = 1


def ids_after_two_runs(desk, killed):
    desk.publish(desk.write("old.parquet", id=[1], run=[0]))
    desk.write("out/part-a.parquet", id=[1], run=[1])
    with held_at_step(desk.cluster, DURING_THE_REPLY, *desk.words(JOB), only="commit") as process:
        if killed:
            process.kill()
    (desk.folder / "out/part-a.parquet").unlink()
    desk.write("out/part-b.parquet", id=[1], run=[2])
    desk.run(JOB, check=False)
    return desk.column("id")


def test_a_job_writes_its_correction_again_after_a_kill(desk):
    assert ids_after_two_runs(desk, killed=True) == [1]


def test_it_writes_it_again_with_no_kill(desk):
    assert ids_after_two_runs(desk, killed=False) == [1]
