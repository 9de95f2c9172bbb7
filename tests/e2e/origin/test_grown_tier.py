"""Once a lone origin has become a tier of three, what it confirms outlasts that origin."""

import pytest

from harness.tier import holders
from support.tiers import start_all


@pytest.mark.parametrize(
    "change", ["append after a restore", "tag eod t", "keep t 1", "drop t --undo"]
)
def test_a_confirmed_version_has_three_copies(make_tier, append, tmp_path, change):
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
    lone.configure(**as_tier)
    start_all(cluster.catalogs + cluster.origins)
    if change.startswith("append"):
        append(cluster, "t", 100)
    else:
        cluster.run(*change.split())
    assert set(map(len, holders(cluster.origins, "*.file").values())) == {3}
