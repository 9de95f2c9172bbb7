"""A mend gives back the rows that were there, in their order and with their dates, or refuses."""

import itertools
import shutil

import pytest

from harness.tier import blob_paths
from support.feeding import stream
from support.publishing import write

FILES_LEAF, NAMES_LEAF = b"\0\0", b"\1\0"


def leaves(cluster, kind):
    pages = {path: path.read_bytes() for path in blob_paths(cluster.origin, "*.page")}
    return [path for path, page in pages.items() if page[:4] == b"LCPG" and page[5:7] == kind]


def lose(cluster, find_paths):
    cluster.origin.stop()
    paths = find_paths()
    assert paths
    for path in paths:
        path.unlink()
    cluster.origin.start()


CHANGES = {
    "none": [[]],
    "name reused": [["--rename-column=px=usd"], ["--add-column=px"]],
    "dropped and added": [["--drop-column=px"], ["--add-column=px"]],
    "sorted": [["--sort-by=px"]],
}


@pytest.mark.parametrize("expired", [False, True])
@pytest.mark.parametrize("change", CHANGES)
def test_old_files_keep_their_columns_order_and_dates(cluster, tmp_path, change, expired):
    host, lake = cluster.host, tmp_path / "lake"
    write(lake / "a.parquet", id=[1, 2], px=[20, 10])
    cluster.publish("t", lake)
    *alone, with_file = CHANGES[change]
    for flags in alone:
        cluster.publish("t", *flags)
    more = {"usd": [5, 6]} if change == "name reused" else {}
    write(lake / "b.parquet", id=[3, 4], px=[40, 30], **more)
    token = cluster.publish("t", lake, *with_file)
    before = host.rows("FROM t")
    if expired:
        cluster.run("expire", "t", "--older-than=0", "--keep-last=1")
    lose(cluster, lambda: leaves(cluster, FILES_LEAF))

    assert cluster.publish("t", lake) != token
    assert host.rows("FROM t") == before
    assert host.rows("FROM t WHERE id = 2") == [before[1]]
    assert host.rows(f"FROM rows_since('t', '{token}')") == []


def test_no_lost_page_of_the_index_lets_a_copy_in(cluster, tmp_path):
    origin, lake = cluster.origin, tmp_path / "lake"
    for x in range(50):
        write(lake / f"{x}.parquet", x=[x])
    cluster.publish("t", lake)
    for x in range(50):
        shutil.copy(lake / f"{x}.parquet", lake / f"{x}copy.parquet")
    origin.stop()
    sound = shutil.copytree(origin.data, tmp_path / "sound")
    pages = leaves(cluster, NAMES_LEAF)
    assert len(pages) > 2
    for page in pages:
        origin.destroy()
        shutil.copytree(sound, origin.data)
        page.unlink()
        origin.start()
        token = cluster.publish("t", lake)
        assert cluster.host.rows("FROM t", at=token) == [[x] for x in range(50)]


@pytest.mark.parametrize("feeds", [1, 2])
def test_offsets_are_not_taken_from_an_older_root(cluster, tmp_path, feeds):
    def feed(first, values):
        flags = ["--channel=nyse", f"--from-offset={first}"]
        done = cluster.run("feed", "t", *flags, input=stream(values), text=False)
        return done.stdout.split()[-1].decode()

    cluster.publish("t", write(tmp_path / "0.parquet", x=[0]))
    for x in range(feeds):
        root = feed(x, [x + 1]).split("-")[-1]
    lose(cluster, lambda: blob_paths(cluster.origin, f"{root}.page"))
    whole = write(tmp_path / "all.parquet", x=range(feeds + 1))
    done = cluster.run("publish", "t", whole, "--replace-all", check=False)
    assert done.returncode != 0 and "offsets" in done.stderr and "lacuna drop t" in done.stderr
    cluster.run("drop", "t")
    cluster.publish("t", whole)
    feed(0, [feeds + 1])
    assert list(itertools.chain(*cluster.host.rows("FROM t"))) == list(range(feeds + 2))
