"""Whoever may read a table may copy its files, so no later file stores a dropped column."""

import json

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.tier import blob_paths
from support.delta_log import Log, field
from support.feeding import open_writer
from support.kept.faults import cluster_of, unpack
from support.live_tables import MERGED_AT
from support.publishing import columns, heads, listing, names, refusal, values, write

SECRET = "licensed"


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(origin_settings={"merge": False})


def trades(path, *xs, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    rows = {"x": xs, "broker": [f"{SECRET}-{x}" for x in xs], "y": [float(x) for x in xs]}
    pq.write_table(pa.table(rows), path, compression="none", write_page_index=True, **options)
    return path


def stored(cluster, table="t"):
    """The paths of the latest version's files on the origin, by name."""
    files = listing(cluster, "files", table)["files"]
    return {f["name"]: blob_paths(cluster.origin, f"{f['id']}.file", table)[0] for f in files}


def leaking(cluster, table="t"):
    return [
        name
        for name, path in stored(cluster, table).items()
        if "broker" in pq.read_table(path).column_names or SECRET.encode() in path.read_bytes()
    ]


@pytest.fixture
def dropped(cluster, tmp_path):
    """The table t, whose one file is from before the drop."""
    cluster.publish("t", trades(tmp_path / "lake/1.parquet", 1))
    cluster.publish("t", "--drop-column=broker")
    return cluster


@pytest.mark.parametrize(
    "flags",
    [[], ["--keep-encoding"], ["--sort-by=x"], ["--upsert-by=x", "--by-values"], ["--replace-all"]],
    ids=str,
)
def test_a_later_file_is_stored_without_it(dropped, tmp_path, flags):
    later = trades(tmp_path / "2.parquet", *range(2, 30_000), row_group_size=10_000)
    assert "leaving out the column 'broker'" in dropped.run("publish", "t", later, *flags).stderr
    assert set(leaking(dropped)) <= {"1.parquet"}
    sql = "SELECT count(*), sum(y)::BIGINT FROM t WHERE y BETWEEN 2 AND 4"
    assert dropped.host.rows(sql) == [[3, 9]]
    before = stored(dropped)
    dropped.publish("t", later, *flags)
    assert stored(dropped) == before


def test_a_hosts_backup_has_none_of_it(dropped, tmp_path):
    dropped.publish("t", trades(tmp_path / "2.parquet", 2), "--append", "--remove=1.parquet")
    dropped.run("expire", "t", "--older-than=0s", "--keep-last=1")
    dropped.host.run("backup", tmp_path / "copy", "t")
    copied = [path.read_bytes() for path in (tmp_path / "copy").rglob("*") if path.is_file()]
    assert any(data.startswith(b"PAR1") for data in copied)
    assert not any(SECRET.encode() in data for data in copied)


def test_the_command_that_drops_it_stores_none_of_it(cluster, tmp_path):
    cluster.publish("t", trades(tmp_path / "1.parquet", 1), "--drop-column=BROKER")
    assert (leaking(cluster), cluster.host.rows("FROM t")) == ([], [[1, 1.0]])


def test_each_name_of_a_renamed_column_stays_out(cluster, tmp_path):
    cluster.publish("t", trades(tmp_path / "1.parquet", 1), "--rename-column=broker=firm")
    cluster.publish("t", "--drop-column=firm")
    cluster.publish("t", trades(tmp_path / "2.parquet", 2))
    assert leaking(cluster) == ["1.parquet"]


def test_the_footers_entries_keep_nothing_of_it(cluster, tmp_path):
    frame = pl.DataFrame({"x": [1], "broker": pl.Series([SECRET], dtype=pl.Enum([SECRET]))})
    frame.write_parquet(tmp_path / "lake/1.parquet", mkdir=True)
    geo = {"primary_column": "broker", "columns": {"broker": {"bbox": [SECRET]}}}
    rows = pa.table({"x": [2], "broker": [{"a": [SECRET]}], "lag": pa.array([5], "duration[ms]")})
    keys = {"geo": json.dumps(geo), "desk": "rates"}
    pq.write_table(rows.replace_schema_metadata(keys), tmp_path / "lake/2.parquet")
    at = pd.to_datetime(["2027-01-05 09:30"]).tz_localize("America/New_York")
    pd.DataFrame({"x": [3], "broker": [SECRET], "at": at}).to_parquet(tmp_path / "lake/3.parquet")
    cluster.publish("t", tmp_path / "lake", "--drop-column=broker", "--allow-column-changes")
    first, second, third = stored(cluster).values()
    assert leaking(cluster) == []
    assert pl.read_parquet(first).columns == ["x"]
    assert SECRET not in pq.read_schema(first).to_string(truncate_metadata=False)
    assert pq.read_schema(second).metadata[b"desk"] == b"rates"
    assert b"geo" not in pq.read_schema(second).metadata
    assert pq.read_table(second)["lag"].to_pylist() == [pd.Timedelta(5, "ms")]
    assert pd.read_parquet(third).to_dict("list") == {"x": [3], "at": list(at)}
    assert str(pd.read_parquet(third)["at"].dt.tz) == "America/New_York"


def test_a_writer_that_was_open_during_the_drop_goes_on_without_it(cluster, tmp_path):
    cluster.publish("t", trades(tmp_path / "1.parquet", 1))
    with open_writer(cluster, "t") as writer:
        for x in (2, 3, 4):
            if x == 3:
                earlier = names(cluster, "t")
                cluster.publish("t", "--drop-column=broker")
            writer.write(pq.read_table(trades(tmp_path / "batch.parquet", x)))
            writer.flush()
    assert (leaking(cluster), values(cluster, "t")) == (earlier, [1, 2, 3, 4])


@pytest.mark.parametrize("source", ["folder", "delta"])
def test_a_sync_stores_none_of_it(cluster, tmp_path, source):
    lake = tmp_path / "lake"
    lake.mkdir()
    fields = field("x"), field("broker", "string"), field("y", "double")
    log = Log(lake, *fields) if source == "delta" else None
    for x in (1, 2):
        trades(lake / f"{x}.parquet", x)
        if log:
            log.commit(log.add(f"{x}.parquet"))
        cluster.run("sync", "t", lake)
        if x == 1:
            cluster.publish("t", "--drop-column=broker")
    assert "2.parquet" not in leaking(cluster)
    assert cluster.host.rows("FROM t") == [[1, 1.0], [2, 2.0]]


@pytest.mark.parametrize("change", ["--drop-column=broker", "--add-column=broker", "rollback"])
def test_a_list_that_no_longer_suits_the_columns_is_staged_again(cluster, tmp_path, change):
    first = cluster.publish("t", trades(tmp_path / "1.parquet", 1))
    drops = change == "--drop-column=broker"
    if not drops:
        cluster.publish("t", "--drop-column=broker")
    stage = ["publish", "t", trades(tmp_path / "2.parquet", 2), "--stage", tmp_path / "list"]
    cluster.run(*stage)
    cluster.run(*(["rollback", "t", first] if change == "rollback" else ["publish", "t", change]))
    message = refusal(cluster, "commit", tmp_path / "list")
    assert "'broker'" in message and "stage it again" in message
    (tmp_path / "list").unlink()
    cluster.run(*stage)
    cluster.run("commit", tmp_path / "list")
    assert ("2.parquet" in leaking(cluster)) != drops
    assert drops or values(cluster, "t WHERE x = 2", "broker") == [f"{SECRET}-2"]


def test_a_column_that_is_added_again_gets_the_values_of_a_file_given_again(dropped, tmp_path):
    later = trades(tmp_path / "2.parquet", *range(30_000))
    dropped.publish("t", later)
    dropped.publish("t", later, "--replace-all", "--add-column=broker")
    assert values(dropped, "t", "count(broker)") == [30_000]
    dropped.publish("t", later, "--replace-all", "--drop-column=broker")
    assert leaking(dropped) == []


@pytest.mark.parametrize("how", [["compact"], ["compact", "--sort-by=y"], ["merge"]], ids=str)
def test_a_merge_of_earlier_files_leaves_it_out(cluster, tmp_path, how):
    cluster.publish("t", write(tmp_path / "first.parquet", x=pa.array([], "int64")))
    if how == ["merge"]:
        cluster.run("live", "t", "--on")
    files = [trades(tmp_path / f"{x:02}.parquet", x) for x in range(MERGED_AT)]
    before = cluster.publish("t", *files)
    cluster.publish("t", "--drop-column=broker")
    cluster.run(how[0], "t", *how[1:])
    assert leaking(cluster) == []
    found = cluster.host.rows("SELECT x, y, _file FROM t")
    assert found == [[x, x, f"{x:02}.parquet"] for x in range(MERGED_AT)]
    cluster.publish("t", "--remove=07.parquet", "--split-compacted")
    assert values(cluster, "t") == [x for x in range(MERGED_AT) if x != 7]
    assert values(cluster, "t", "count(broker)", at=before) == [MERGED_AT]


@pytest.mark.parametrize("rows", [1, 30_000])
@pytest.mark.parametrize("lost", ["1.parquet", "2.parquet"])
def test_an_original_mends_a_lost_file_from_either_side_of_the_drop(cluster, tmp_path, lost, rows):
    cluster.publish("t", trades(tmp_path / "lake/1.parquet", *np.arange(rows)))
    cluster.publish("t", "--drop-column=broker")
    cluster.publish("t", trades(tmp_path / "lake/2.parquet", *np.arange(rows) + rows))
    path = stored(cluster)[lost]
    cluster.origin.stop()
    data = path.read_bytes()
    path.unlink()
    cluster.origin.start()
    cluster.publish("t", tmp_path / "lake" / lost)
    assert path.read_bytes() == data


def test_a_file_of_only_dropped_columns_is_refused(dropped, tmp_path):
    path = write(tmp_path / "2.parquet", broker=[SECRET])
    assert "`--add-column broker`" in refusal(dropped, "publish", "t", path)
    dropped.publish("t", path, "--add-column=broker", "--allow-column-changes")
    assert [name for name, _ in columns(dropped, "t")] == ["x", "y", "broker"]


def test_what_0_5_stored_goes_when_its_file_is_published_again(tmp_path):
    lake = unpack("12296bce-annotations", tmp_path) / "lake/dropped"
    with cluster_of(tmp_path) as cluster:
        before = heads(cluster)
        cluster.publish("dropped", lake)
        assert (heads(cluster), leaking(cluster, "dropped")) == (before, ["a.parquet"])
        cluster.publish("dropped", lake / "a.parquet", "--remove=a.parquet")
        assert (leaking(cluster, "dropped"), values(cluster, "dropped")) == ([], [1])


@pytest.mark.parametrize("expired", [False, True])
def test_originals_mend_a_lost_page_with_files_from_both_sides(dropped, tmp_path, expired):
    dropped.publish("t", trades(tmp_path / "lake/2.parquet", 2))
    before = stored(dropped)
    if expired:
        dropped.run("expire", "t", "--older-than=0s", "--keep-last=1")
    dropped.origin.stop()
    for path in blob_paths(dropped.origin, "*.page"):
        if (page := path.read_bytes())[:4] == b"LCPG" and page[5:7] == b"\0\0":  # A leaf of files.
            path.unlink()
    dropped.origin.start()
    dropped.publish("t", tmp_path / "lake")
    assert (stored(dropped), values(dropped, "t")) == (before, [1, 2])


def test_an_export_without_it_does_not_pass_for_the_original(dropped, tmp_path):
    original = trades(tmp_path / "other/2.parquet", 2)
    dropped.publish("t", original, "--replace-all")
    dropped.run("export", "t", tmp_path / "export")
    dropped.run("sync", "other", original.parent)
    (tmp_path / "export/2.parquet").replace(original)
    dropped.run("sync", "other", original.parent)
    assert dropped.host.rows("FROM other") == [[2, 2.0]]
