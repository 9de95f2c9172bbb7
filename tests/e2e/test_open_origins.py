"""Known bugs of origins. Each test asks for what should happen."""

import datetime as dt
import subprocess
import time

import pytest
from publishing import values, write
from test_full_origins import fill
from tier_support import lose_tier, start_all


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the tag passes for a removed one")
def test_a_left_out_table_keeps_its_tags_once_its_name_is_used_again(cluster, tmp_path):
    folder = tmp_path / "backup"
    cluster.publish("other", write(tmp_path / "0.parquet", x=[0]))
    cluster.publish("t", write(tmp_path / "1.parquet", x=[1]))
    cluster.run("tag", "audit", "t")
    cluster.run("drop", "t", "--force")
    cluster.run("backup", folder)
    lose_tier(cluster)
    cluster.run("restore", folder)  # It leaves t out.
    cluster.publish("t", write(tmp_path / "2.parquet", x=[2]))
    cluster.run("backup", folder, "other")
    lose_tier(cluster)
    cluster.run("restore", folder, "t")
    assert "audit" in cluster.run("tags").stdout
    assert values(cluster, "t", at="audit") == [1]


@pytest.fixture
def origin(cluster):
    """The lone origin, on a small disk of its own."""
    origin = cluster.origin
    mount = ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o size=32m disk "$0" && exec "$@"']
    if subprocess.run([*mount, origin.data, "true"], capture_output=True).returncode != 0:
        pytest.skip("can't mount a small disk here")
    origin.stop()
    origin.argv = [*mount, str(origin.data), *origin.argv]
    start_all([origin])
    return origin


@pytest.mark.release_only
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a table's change gets spare room"
)
def test_a_tag_can_be_removed_on_a_full_disk(cluster, origin, tmp_path):
    cluster.publish("t", write(tmp_path / "1.parquet", x=[1]))
    cluster.run("tag", "eod", "t")
    fill(origin)
    done = cluster.run("tag", "eod", "--remove", "--origin-wait=1s", check=False)
    assert done.returncode == 0, done.stderr


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the time can't be settled")
def test_a_lone_origin_on_a_full_disk_answers_a_query_of_a_time(cluster, origin, tmp_path):
    cluster.publish("t", write(tmp_path / "1.parquet", x=[1]))
    assert values(cluster, "t") == [1]
    fill(origin)
    time.sleep(1.1)  # A lone origin settles a second ahead.
    reply = cluster.host.query("FROM t", at=dt.datetime.now(dt.UTC).strftime("%FT%T.%f")[:-3] + "Z")
    assert reply.get("rows") == [[1]], reply
