"""A restore brings a table that it restored earlier up to date, if nothing else has changed it."""

import pytest

from support.publishing import heads, listing, values, write
from support.step_relay import held_at_step


@pytest.fixture(params=[1, 3], ids=["lone", "tier"])
def copy(request, cluster, make_cluster, tmp_path):
    """A second tier, which has the first version of `t` and `u`."""
    for table in ("t", "u"):
        cluster.publish(table, write(tmp_path / "1.parquet", x=[1, 2], y=[0, 0]), "--by-values")
    copy = make_cluster(origins=request.param)

    def update(*tables):
        cluster.run("backup", tmp_path / "vault")
        return copy.run("restore", tmp_path / "vault", *tables, check=False)

    copy.update = update
    assert update().returncode == 0
    return copy


def test_it_gets_every_later_version_under_its_token(cluster, copy, tmp_path):
    for x in (3, 4):
        cluster.publish("t", write(tmp_path / f"{x}.parquet", x=[x], y=[0]))
        cluster.publish("t", write(tmp_path / f"fix{x}.parquet", x=[1], y=[x]), "--upsert-by=x")
        cluster.run("compact", "t")
        cluster.publish("t", "--delete-where=x = 2", f"--id=delete-{x}")
        cluster.run("tag", f"day{x}", "t")
        for table in ("t", "u"):
            row = write(tmp_path / f"joint{x}.parquet", x=[10 * x], y=[0])
            cluster.run("publish", table, row, "--stage", tmp_path / table)
        cluster.run("commit", tmp_path / "t", tmp_path / "u")
        cluster.run("publish", "u", tmp_path / "1.parquet", "--stage", tmp_path / "idle")
        cluster.run("commit", tmp_path / "idle")
        cluster.publish(f"new{x}", tmp_path / "1.parquet")
        done = copy.update()
        assert done.returncode == 0, done.stderr
        assert heads(copy) == heads(cluster)
        for table in heads(cluster):
            assert copy.host.rows(f"FROM {table}") == cluster.host.rows(f"FROM {table}")
        assert values(copy, "t", at=f"day{x}") == values(cluster, "t", at=f"day{x}")
        tokens = [[one["token"] for one in listing(tier, "log", "t")] for tier in (cluster, copy)]
        assert tokens[0] == tokens[1]
    assert copy.update().returncode == 0 and heads(copy) == heads(cluster)


def test_a_finished_command_is_a_new_one_on_the_copy_too(cluster, copy, tmp_path):
    cluster.publish("t", "--delete-where=x = 2")
    cluster.publish("t", write(tmp_path / "2.parquet", x=[2], y=[1]))
    assert copy.update().returncode == 0
    copy.publish("t", "--delete-where=x = 2")
    assert values(copy, "t") == [1]


def test_the_copy_may_expire_its_own_versions(cluster, copy, tmp_path):
    for x in (3, 4):
        cluster.publish("t", write(tmp_path / f"{x}.parquet", x=[x], y=[0]))
        done = copy.update()
        assert done.returncode == 0, done.stderr
        copy.run("expire", "t", "--older-than=0", "--keep-last=1")
    assert values(copy, "t") == [1, 2, 3, 4]


def test_a_copy_with_a_commit_of_its_own_is_left_as_it_is(cluster, copy, tmp_path):
    own = copy.publish("t", write(tmp_path / "own.parquet", x=[9], y=[0]))
    for x in (3, 4):
        for table in ("t", "u"):
            cluster.publish(table, write(tmp_path / f"{x}.parquet", x=[x], y=[0]))
    done = copy.update()
    assert done.returncode == 1 and "another table t" in done.stderr
    assert heads(copy) == {"t": own, "u": heads(cluster)["u"]}


def test_a_version_that_the_backup_lacks_stops_only_its_table(cluster, copy, tmp_path):
    before = heads(copy)
    for x in (3, 4):
        cluster.publish("t", write(tmp_path / f"{x}.parquet", x=[x], y=[0]))
    cluster.run("expire", "t", "--older-than=0", "--keep-last=1")
    later = cluster.publish("u", tmp_path / "3.parquet")
    cluster.run("backup", tmp_path / "vault")
    done = copy.run("restore", tmp_path / "vault", check=False)
    assert done.returncode == 1 and "lacks t@2" in done.stderr
    assert heads(copy) == before | {"u": later}


@pytest.mark.parametrize("last_was_copied", [False, True])
def test_a_table_that_was_made_anew_stops_only_itself(cluster, copy, tmp_path, last_was_copied):
    before = heads(copy)
    if not last_was_copied:
        cluster.publish("t", write(tmp_path / "2.parquet", x=[2], y=[1]))
    cluster.run("drop", "t")
    row = write(tmp_path / "3.parquet", x=[3], y=[0])
    later = {table: cluster.publish(table, row) for table in ("t", "u", "v")}
    done = copy.update()
    assert done.returncode == 1 and "dropped and made anew" in done.stderr, done.stderr
    assert heads(copy) == later | {"t": before["t"]}


def test_it_shows_no_half_of_a_commit_with_a_new_table_unasked(cluster, copy, tmp_path):
    before = heads(copy)
    for table in ("t", "v"):
        row = write(tmp_path / "3.parquet", x=[3], y=[0])
        cluster.run("publish", table, row, "--stage", tmp_path / table)
    cluster.run("commit", tmp_path / "t", tmp_path / "v")
    assert "restore v by its name first" in copy.update().stderr and heads(copy) == before
    assert copy.update("v").returncode == 0
    assert copy.update().returncode == 0 and heads(copy) == heads(cluster)


def test_nor_of_a_commit_with_a_table_that_has_gone_its_own_way(cluster, copy, tmp_path):
    copy.publish("t", write(tmp_path / "own.parquet", x=[9], y=[0]))
    before = heads(copy)
    for table in ("t", "u"):
        row = write(tmp_path / "3.parquet", x=[3], y=[0])
        cluster.run("publish", table, row, "--stage", tmp_path / table)
    cluster.run("commit", tmp_path / "t", tmp_path / "u")
    assert "name only u" in copy.update().stderr and heads(copy) == before
    assert copy.update("u").returncode == 0 and heads(copy)["u"] == heads(cluster)["u"]


@pytest.mark.parametrize("step", range(6))
@pytest.mark.parametrize("copy", [1], indirect=True)
def test_an_update_that_is_killed_goes_on_from_a_whole_version(cluster, copy, tmp_path, step):
    for x in (3, 4, 5):
        cluster.publish("t", write(tmp_path / f"{x}.parquet", x=[x], y=[0]))
    cluster.run("backup", tmp_path / "vault")
    with held_at_step(copy, step, "restore", tmp_path / "vault", only="commit") as restore:
        assert restore.held
        restore.kill()
    assert values(copy, "t") == list(range(1, 4 + step // 2))
    assert copy.update().returncode == 0 and heads(copy) == heads(cluster)
    assert values(copy, "t") == [1, 2, 3, 4, 5]
