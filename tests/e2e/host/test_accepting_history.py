"""One command lets every host go back with the origins, once."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.joint_commits import commit_together
from support.publishing import heads, values, write
from support.tiers import keep_disks, lose_tier, replace_catalog, start_all, wait_for_head


@pytest.fixture
def append(tmp_path):
    def append(cluster, table, value):
        return cluster.publish(table, write(tmp_path / f"{value}.parquet", x=[value]))

    return append


def answers(host, *tables):
    replies = [host.query(f"SELECT x FROM {table} ORDER BY x") for table in tables]
    return [reply.get("reason") or [x for (x,) in reply["rows"]] for reply in replies]


@pytest.mark.parametrize("origins", [1, 3])
def test_hosts_go_back_when_the_operator_says_so_and_only_then(
    make_cluster, append, tmp_path, origins
):
    cluster = make_cluster(origins=origins, hosts=2)
    awake, asleep = cluster.hosts
    tables = ("behind", "forked", "same", "anew")
    for table in tables[:3]:
        append(cluster, table, 1)
    cluster.run("backup", tmp_path / "backup")
    for table in ("behind", "forked", "anew"):
        append(cluster, table, 2)
    for host in cluster.hosts:
        assert answers(host, *tables) == [[1, 2], [1, 2], [1], [2]]
    asleep.stop()

    def restore():
        lose_tier(cluster)
        return cluster.run("restore", tmp_path / "backup").stderr

    assert "lacuna cluster accept-history" in restore()
    append(cluster, "forked", 3)
    head = append(cluster, "anew", 3)
    assert answers(awake, *tables) == ["head_behind", "history_diverged", [1], "table_replaced"]
    cluster.run("cluster", "accept-history")
    assert answers(awake, *tables) == [[1], [1, 3], [1], [3]]
    assert values(cluster, "forked", at="forked@2") == [1, 3]

    for origin in cluster.origins:
        origin.kill()
    replace_catalog(cluster)
    start_all(cluster.origins)
    wait_for_head(cluster, head)
    asleep.start()
    assert asleep.rows("SELECT count(*) FROM behind, forked, same") == [[2]]


def test_a_loss_after_that_is_refused_again(cluster, append, tmp_path):
    append(cluster, "t", 1)
    cluster.run("cluster", "accept-history")
    put_back = keep_disks(cluster.origins)
    append(cluster, "t", 2)
    assert values(cluster, "t") == [1, 2]
    cluster.host.restart()
    put_back()
    start_all(cluster.origins)
    assert answers(cluster.host, "t") == ["head_behind"]
    cluster.run("cluster", "accept-history")
    assert values(cluster, "t") == [1]


def outlasting_query(cluster, table, put_back, who, accepted):
    """The versions of a query of `table` that runs while the origins go back, and the host accepts
    their history of the table `accepted`. It has had its head check by then."""
    host = cluster.host
    with ThreadPoolExecutor() as pool, host.controls.holding("before_release") as await_arrival:
        slow = pool.submit(host.query, f"FROM {table}")
        await_arrival()
        put_back()
        start_all(cluster.origins)
        if who == "operator":
            cluster.run("cluster", "accept-history")
        else:
            host.run("accept-history", accepted)
        assert values(cluster, accepted) == [1]
    return slow.result()["versions"]


@pytest.mark.parametrize("who", ["operator", "user"])
@pytest.mark.parametrize("floor", ["on the lost version", "below it"])
def test_a_query_from_before_does_not_bring_the_discarded_history_back(
    make_cluster, append, who, floor
):
    cluster = make_cluster(controls=True, follow=False, reuse=False)
    first = append(cluster, "t", 1)
    put_back = keep_disks(cluster.origins)
    assert values(cluster, "t") == [1]
    lost = append(cluster, "t", 2)
    assert values(cluster, "t", **({"at": lost} if floor == "below it" else {})) == [1, 2]
    assert outlasting_query(cluster, "t", put_back, who, "t") == {"t": first}
    assert values(cluster, "t") == [1]


@pytest.mark.parametrize("who", ["operator", "user"])
def test_nor_does_a_query_of_a_table_that_was_committed_with_it(make_cluster, tmp_path, who):
    cluster = make_cluster(controls=True, follow=False, reuse=False)
    commit_together(cluster, tmp_path, 1)
    first = heads(cluster)["a"]
    put_back = keep_disks(cluster.origins)
    commit_together(cluster, tmp_path, 2)
    assert values(cluster, "a", at="a@2") == values(cluster, "b", at="b@2") == [1, 2]
    assert outlasting_query(cluster, "a", put_back, who, "b") == {"a": first}
    assert answers(cluster.host, "b", "a") == [[1], [1]]


def test_the_other_half_of_a_lost_commit_is_given_up_too(cluster, append, tmp_path):
    lists = []
    for table in "ab":
        append(cluster, table, 1)
    cluster.run("backup", tmp_path / "backup")
    for table in "ab":
        lists.append(tmp_path / f"{table}.staged")
        cluster.run("publish", table, write(tmp_path / "2.parquet", x=[2]), "--stage", lists[-1])
    cluster.run("commit", *lists)
    append(cluster, "later", 1)
    assert answers(cluster.host, "a", "later") == [[1, 2], [1]]
    lose_tier(cluster)
    cluster.run("restore", tmp_path / "backup")
    assert answers(cluster.host, "b") == ["head_behind"]
    cluster.run("cluster", "accept-history")
    assert answers(cluster.host, "b", "a") == [[1], [1]]
    assert "there is no table" in cluster.host.run("query", "FROM later", check=False).stderr
