"""What a user has said about a live table holds until a user says otherwise."""

import time
from concurrent.futures import ThreadPoolExecutor

from support.feeding import open_writer
from support.live_tables import make_live, unexpired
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


def test_an_origin_that_was_paused_expires_nothing_by_the_setting_that_it_last_saw(make_cluster):
    cluster = make_cluster(origins=4)
    tables = [f"t{number}" for number in range(8)]  # Some fall to each origin.

    def write_and_keep(keep_versions):
        def write(table):
            with open_writer(cluster, table, keep_versions=keep_versions) as writer:
                for x in range(3):
                    writer.write({"x": [x]})
                    writer.flush()

        with ThreadPoolExecutor(len(tables)) as pool:
            list(pool.map(write, tables))

    write_and_keep("10s")
    time.sleep(1)  # The origins read the setting.
    cluster.origins[-1].pause()
    write_and_keep("1d")
    time.sleep(10)
    kept = [unexpired(cluster, table) for table in tables]
    cluster.origins[-1].resume()
    time.sleep(5)
    assert [unexpired(cluster, table) for table in tables] == kept
