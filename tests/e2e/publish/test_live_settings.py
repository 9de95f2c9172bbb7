"""What a user has said about a live table holds until a user says otherwise."""

from support.feeding import open_writer
from support.live_tables import make_live
from support.publishing import listing


def test_a_table_that_is_made_live_again_keeps_versions_as_long_as_before(shared_cluster, tmp_path):
    make_live(shared_cluster, "again", tmp_path, keep="30d")
    shared_cluster.run("live", "again", "--off")
    shared_cluster.run("live", "again", "--on")
    assert listing(shared_cluster, "live", "again")["keep_versions_s"] == 30 * 86400


def test_a_writer_that_sets_how_long_versions_stay_leaves_a_table_off(shared_cluster, tmp_path):
    make_live(shared_cluster, "off", tmp_path)
    shared_cluster.run("live", "off", "--off")
    with open_writer(shared_cluster, "off", keep_versions="10m") as writer:
        writer.write({"x": [2]})
    assert not listing(shared_cluster, "live", "off")["live"]
