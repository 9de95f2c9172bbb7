"""A mend gives back the rows that were there, in their order and with their dates, or refuses."""

import itertools
import shutil

import pyarrow as pa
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
        expire(cluster)
    lose(cluster, lambda: leaves(cluster, FILES_LEAF))

    assert cluster.publish("t", lake) != token
    assert host.rows("FROM t") == before
    assert host.rows("FROM t WHERE id = 2") == [before[1]]
    assert host.rows(f"FROM rows_since('t', '{token}')") == []


def expire(cluster):
    cluster.run("expire", "t", "--older-than=0", "--keep-last=1")


@pytest.mark.parametrize("expired", [False, True])
def test_filters_find_old_rows_of_a_widened_and_of_a_renamed_column(cluster, tmp_path, expired):
    lake = tmp_path / "lake"
    write(lake / "day=1/a.parquet", size=pa.array([1, 2], pa.int32()), px=[10, 20])
    cluster.publish("t", lake)
    cluster.publish("t", "--rename-column=px=usd", "--rename-column=day=d")
    write(lake / "d=2/day=7/b.parquet", size=[3.5], px=[30], usd=[5])
    cluster.publish("t", lake, "--add-column=px", "--add-column=day")
    filters = ["size = 2", "usd = 10", "usd IS NULL", "px IS NULL", "d = 1", "day IS NULL"]
    before = [cluster.host.rows(f"FROM t WHERE {each}") for each in filters]
    assert [len(rows) for rows in before] == [1, 1, 0, 2, 2, 2]
    if expired:
        expire(cluster)
    lose(cluster, lambda: leaves(cluster, FILES_LEAF))
    cluster.publish("t", lake)
    assert [cluster.host.rows(f"FROM t WHERE {each}") for each in filters] == before


@pytest.mark.parametrize("files_too", [False, True])
@pytest.mark.parametrize(
    ("staged", "committed"),
    [("--no-sort", "--sort-by=x"), ("--sort-by=x", "--no-sort"), ("--sort-by=x", "--sort-by=y")],
)
def test_a_file_keeps_the_order_that_it_was_staged_in(
    cluster, tmp_path, staged, committed, files_too
):
    lake = tmp_path / "lake"
    write(lake / "a.parquet", x=[2, 1, 3], y=[2, 3, 1])
    cluster.publish("t", lake, staged)
    file = write(lake / "b.parquet", x=[5, 4, 6], y=[5, 6, 4])
    cluster.publish("t", file, "--stage", tmp_path / "b.staged")
    cluster.publish("t", committed)
    cluster.run("commit", tmp_path / "b.staged")
    before = cluster.host.rows("FROM t")
    files = list(blob_paths(cluster.origin, "*.file")) * files_too
    lose(cluster, lambda: leaves(cluster, FILES_LEAF) + files)
    cluster.publish("t", lake)
    cluster.host.run("evict", "t")
    assert cluster.host.rows("FROM t") == before


def test_expired_files_keep_their_different_orders(cluster, tmp_path):
    lake = tmp_path / "lake"
    cluster.publish("t", write(lake / "a.parquet", x=[2, 1]))
    cluster.publish("t", write(lake / "b.parquet", x=[4, 3]), "--sort-by=x")
    cluster.publish("t", write(lake / "c.parquet", x=[6, 5]))
    expire(cluster)
    lose(cluster, lambda: leaves(cluster, FILES_LEAF))
    cluster.publish("t", lake)
    assert cluster.host.rows("FROM t") == [[2], [1], [3], [4], [5], [6]]


def test_an_original_that_has_left_its_folder_is_refused(cluster, tmp_path):
    original = write(tmp_path / "lake/day=2027-01-05/a.parquet", x=[1])
    cluster.publish("t", original)
    lose(cluster, lambda: leaves(cluster, FILES_LEAF))
    done = cluster.run("publish", "t", shutil.copy(original, tmp_path), check=False)
    assert done.returncode != 0 and "another day= folder" in done.stderr
    cluster.publish("t", original)
    assert cluster.host.rows("FROM t") == [[1, "2027-01-05"]]


@pytest.mark.parametrize(
    ("flags", "keeps_original"),
    [
        ([], True),
        ([], False),
        (["--keep-encoding"], True),
        (["--keep-encoding"], False),
        (["--sort-by=x DESC"], True),
        (["--sort-by=x DESC", "--row-group-rows=9000"], True),
    ],
)
def test_lost_names_are_made_again_however_a_file_is_stored(
    cluster, tmp_path, flags, keeps_original
):
    lake = tmp_path / "lake"
    original = write(lake / "a.parquet", x=range(50_000))
    cluster.publish("t", lake, *flags)
    cluster.publish("t", write(lake / "b.parquet", x=[-1]), "--no-sort")
    expire(cluster)
    lose(cluster, lambda: leaves(cluster, NAMES_LEAF))
    (shutil.copy if keeps_original else shutil.move)(original, lake / "copy.parquet")
    write(lake / "d.parquet", x=[-2])
    cluster.publish("t", lake, "--copies=skip")
    assert cluster.host.rows("SELECT count(*) FROM t") == [[50_002]]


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
        token = cluster.publish("t", lake, "--copies=skip")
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
