"""A client remembers its tier's id, and believes no other tier at the same address."""

import re

import pytest

from support.tiers import lose_tier, replace_catalog, start_all, wait_for_head

COUNT = "SELECT count(*) FROM ticks"


@pytest.fixture
def elsewhere(tmp_path):
    """The flag that makes a command that of another machine."""
    return f"--state-dir={tmp_path / 'elsewhere'}"


def give_away(cluster, ticks, elsewhere):
    """The first origin's address goes to a lone origin that has a table of its own."""
    cluster.origin.destroy()
    cluster.origin.restart(catalog=None, origins=None)
    alone = f"--origins={cluster.origin.address}"
    cluster.publish("other", ticks.new_file(), alone, elsewhere)
    return alone


def test_a_publisher_with_one_address_does_not_fill_an_empty_tier_that_took_it(make_tier):
    cluster, ticks = make_tier(3, 0)
    ticks.append()
    cluster.origin.destroy()
    cluster.origin.restart(catalog=None, origins=None)
    alone = f"--origins={cluster.origin.address}"
    done = cluster.run("publish", "ticks", ticks.new_file(), alone, check=False)
    assert done.returncode == 1 and "is not in the tier" in done.stderr
    assert not cluster.run("tables", alone, "--state-dir", ticks.folder / "new").stdout.count(
        "ticks"
    )


@pytest.mark.parametrize("size", [1, 3])
def test_no_command_of_a_publisher_believes_it(make_tier, elsewhere, tmp_path, size):
    cluster, ticks = make_tier(size, 0)
    ticks.append()
    alone = give_away(cluster, ticks, elsewhere)
    for line in (
        ("publish", "other", ticks.new_file()),
        ("drop", "other"),
        ("expire", "other", "--keep-last=1"),
        ("tag", "eod", "other"),
        ("backup", tmp_path / "vault"),
        ("log", "other"),
        ("tables",),
    ):
        done = cluster.run(*line, alone, check=False)
        assert done.returncode != 0 and "is not in the tier" in done.stderr, line
        assert "waiting" not in done.stderr
    # The way on for one machine.
    [path] = re.findall(r"delete (\S+) and", done.stderr)
    (tmp_path / path).unlink()
    assert cluster.publish("other", ticks.new_file(), alone).startswith("other@2-")


@pytest.mark.parametrize("size", [1, 3])
@pytest.mark.parametrize("restarts", [False, True])
def test_nor_does_a_host_until_the_operator_says_so(make_tier, elsewhere, size, restarts):
    cluster, ticks = make_tier(size)
    host = cluster.host
    host.restart(origins=[cluster.origin.address])
    ticks.append()
    ticks.assert_latest()
    for origin in cluster.origins[1:]:
        origin.kill()
    if restarts:
        host.stop()
    alone = give_away(cluster, ticks, elsewhere)
    if restarts:
        host.start()
    refusal = host.query("SELECT count(*) FROM other")
    assert refusal["refused"] == "stale"
    [way_on] = set(re.findall(r"`lacuna (cluster accept-history [^`]*)`", refusal["message"]))
    assert cluster.run(*way_on.split()[:-1], "ticks", alone, check=False).returncode == 1
    assert "refused" in host.query("SELECT count(*) FROM other")
    cluster.run(*way_on.split(), alone)
    assert host.rows("SELECT count(*) FROM other") == [[2000]]
    assert cluster.publish("other", ticks.new_file(), alone).startswith("other@2-")


@pytest.mark.parametrize("size", [1, 3])
def test_a_restore_at_the_same_addresses_keeps_the_id(make_tier, tmp_path, size):
    cluster, ticks = make_tier(size)
    ticks.append()
    ticks.assert_latest()
    cluster.run("backup", tmp_path / "vault")
    cluster.host.stop()
    lose_tier(cluster)
    cluster.run("restore", tmp_path / "vault")
    cluster.host.start()
    ticks.append()
    ticks.assert_latest()


def test_a_copy_that_is_restored_at_a_retired_address_is_another_tier(
    make_tier, elsewhere, tmp_path
):
    cluster, ticks = make_tier(3)
    cluster.host.restart(origins=[cluster.origin.address])
    ticks.append()
    ticks.assert_latest()
    cluster.run("backup", tmp_path / "vault")
    for origin in cluster.origins:
        origin.destroy()
    cluster.origin.restart(catalog=None, origins=None)
    restore = ("restore", tmp_path / "vault", f"--origins={cluster.origin.address}")
    assert "is not in the tier" in cluster.run(*restore, check=False).stderr
    cluster.run(*restore, elsewhere)
    assert cluster.host.query(COUNT)["refused"] == "stale"


def test_the_id_outlasts_a_lost_etcd_and_all_ledgers_but_one(make_tier):
    cluster, ticks = make_tier(3)
    head = ticks.append()
    ticks.assert_latest()
    for origin in cluster.origins[1:]:
        origin.destroy()
    replace_catalog(cluster)
    start_all(cluster.origins[1:])
    wait_for_head(cluster, head)
    ticks.append(flags=[f"--origins={cluster.origins[1].address}"])
    ticks.assert_latest()


@pytest.mark.parametrize("lost", ["ledger.db", "catalog.db"])
def test_a_lone_origin_has_it_in_both_its_databases(make_tier, lost):
    cluster, ticks = make_tier(1)
    ticks.append()
    ticks.assert_latest()
    cluster.origin.stop()
    for path in cluster.origin.data.glob(f"{lost}*"):
        path.unlink()
    cluster.origin.start()
    ticks.append()
    ticks.assert_latest()
