"""Known bugs of origins. Each test asks for what should happen."""

import contextlib

import pytest
from operating import issue
from test_origin_server import RANGES, ranges_request, stall
from tier_table import Ticks

from harness.tier import OriginConnection, blob_paths, tls_context


@pytest.mark.xfail(strict=True, reason="a turn lasts for a whole read")
def test_a_short_read_gets_a_turn_during_a_long_one(cluster, tmp_path):
    Ticks(cluster, tmp_path / "files").append()
    cluster.origin.restart(transfers_max=1, send_rate="100K")
    (path,) = blob_paths(cluster.origin, "*.file")
    with contextlib.ExitStack() as stack:
        first = issue(cluster, "first", "--role=host", "--read=ticks")
        assert stall(cluster, first, stack).getresponse().status == 200
        second = OriginConnection(cluster.origin, tls_context(cluster.host.config), timeout_s=3)
        stack.callback(second.close)
        assert second.call("POST", RANGES, ranges_request([(path.stem, 0, 4)]))[0].status == 200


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
