"""Known bugs of origins. Each test asks for what should happen."""

import pytest

from support.full_disks import origin as origin


@pytest.mark.xfail(strict=True, reason="the only origin that knows better is down")
def test_one_of_two_listed_addresses_that_has_gone_to_another_tier_is_not_believed(
    make_tier,
):
    cluster, ticks = make_tier(4)
    ticks.append()
    gone, stays = cluster.origins[:2]
    gone.destroy()
    cluster.run("cluster", "forget", gone.address)
    gone.restart(catalog=None, origins=None)
    stays.kill()
    listed = f"--origins={gone.address},{stays.address}"
    cluster.run("publish", "ticks", ticks.new_file(), listed, check=False)
    assert "ticks" not in cluster.run("tables", f"--origins={gone.address}").stdout
