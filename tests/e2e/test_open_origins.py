"""Known bugs of origins. Each test asks for what should happen."""

import pytest
from publishing import write
from test_full_origins import fill, origin  # noqa: F401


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


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new tag takes spare room too")
def test_new_tags_leave_the_room_that_an_expiry_needs(cluster, origin, tmp_path):  # noqa: F811
    for value in range(4):
        cluster.publish("t", write(tmp_path / f"{value}.parquet", x=[value]))
    for number in range(40):
        fill(origin)
        if cluster.run("tag", f"n{number}", "t", "--origin-wait=0s", check=False).returncode != 0:
            break
    fill(origin)
    flags = ("--older-than=0", "--keep-last=1", "--origin-wait=0s")
    assert cluster.run("expire", "t", *flags, check=False).returncode == 0
