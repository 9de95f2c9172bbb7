"""What a tier confirms after it has grown has the copies that its new size promises."""

import contextlib
import re
import sqlite3

import pytest

from harness.large_tables import xxh3
from harness.tier import holders, wait_settled
from support.tiers import add_origin, replace_catalog, start_all, wait_for_head


def record_as_0_4_0_did(origin):
    """Its records do not say how many copies a version was confirmed with."""
    for path in filter(lambda path: path.stem in ("ledger", "catalog"), origin.data.glob("*.db")):
        with contextlib.closing(sqlite3.connect(path)) as database, database:
            for key, value in database.execute("SELECT key, value FROM entries").fetchall():
                old = re.sub(rb'"tier":{.*?},', b"", value)
                checksum = xxh3(old, len(old), xxh3(key, len(key), 0)).to_bytes(8)
                row = (key, old, int.from_bytes(checksum, signed=True))
                database.execute("REPLACE INTO entries VALUES (?, ?, ?)", row)


@pytest.mark.parametrize(
    ("change", "is_old"),
    [
        ("append after a restore", False),
        ("tag eod t", False),
        ("keep t 1", False),
        ("drop t --undo", False),
        ("append", True),
        ("tag eod t", True),
    ],
)
def test_a_confirmed_version_has_three_copies(make_tier, append, tmp_path, change, is_old):
    # The slow repair stands for a large table.
    cluster, ticks = make_tier(3, repair_rate="1K")
    lone = cluster.origin
    as_tier = {key: lone.settings[key] for key in ("catalog", "origins")}
    for node in cluster.origins + cluster.catalogs:
        node.destroy()
    lone.restart(catalog=None, origins=None)
    alone = f"--origins={lone.address}"
    cluster.publish("t", *(ticks.new_file(15_000) for _ in range(3)), alone)
    if change == "append after a restore":
        cluster.run("backup", tmp_path / "backup", alone)
        lone.destroy()
        lone.start()
        cluster.run("restore", tmp_path / "backup", alone)
    if change.startswith("drop"):
        cluster.run("drop", "t", alone)
    lone.stop()
    if is_old:
        record_as_0_4_0_did(lone)
    lone.configure(**as_tier)
    start_all(cluster.catalogs + cluster.origins)
    if change.startswith("append"):
        append(cluster, "t", 100)
    else:
        cluster.run(*change.split())
    assert set(map(len, holders(cluster.origins, "*.file").values())) == {3}


def test_an_upgrade_replaces_no_copy_of_the_origin_that_is_down(make_tier, append):
    cluster, ticks = make_tier(4)
    head = cluster.publish("t", *(ticks.new_file() for _ in range(40)))
    wait_settled(cluster)
    before = holders(cluster.origins, "*.file")
    for origin in cluster.origins:
        origin.stop()
        record_as_0_4_0_did(origin)
    replace_catalog(cluster)
    start_all(cluster.origins)
    wait_for_head(cluster, head)
    cluster.origins[-1].stop()
    append(cluster, "t", 100)
    assert before.items() <= holders(cluster.origins, "*.file").items()


def test_a_second_site_has_the_older_files_of_a_confirmed_version(make_tier):
    cluster, ticks = make_tier(3, repair_rate="1K", site="east")
    head = [ticks.append(rows=15_000) for _ in range(4)][-1]
    west = add_origin(cluster, site="west")
    wait_for_head(cluster, head)
    ticks.append()
    assert len(holders([west], "*.file")) == 5


def test_a_tier_that_shrinks_and_grows_between_two_commits_makes_the_copies(make_tier):
    cluster, ticks = make_tier(3, repair_rate="1K")
    head = [ticks.append(rows=15_000) for _ in range(4)][-1]
    while len(cluster.origins) > 1:
        (gone := cluster.origins.pop()).kill()
        cluster.run("cluster", "forget", gone.address)
    for name in ("second", "third"):
        add_origin(cluster, name)
    wait_for_head(cluster, head)
    ticks.append()
    assert list(map(len, holders(cluster.origins, "*.file").values())) == [3] * 5
