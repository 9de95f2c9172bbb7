"""Re-encoding at publish, together with all that goes by a file's bytes."""

import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from bench.tape import WRITERS, trades
from support.publishing import listing, names, refusal

ROWS = 40_000


@pytest.fixture
def table(request):
    return "t_" + "".join(filter(str.isalnum, request.node.name.lower()))[-50:]


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


def save(folder, part, rows=None):
    folder.mkdir(parents=True, exist_ok=True)
    path = folder / f"{part}.parquet"
    pq.write_table(trades(ROWS, 1, part) if rows is None else rows, path, ROWS // 2)
    return path


def shares(cluster, table, folder):
    """Each stored file's size over the user's."""
    files = listing(cluster, "files", table)["files"]
    return [file["bytes"] / (folder / file["name"]).stat().st_size for file in files]


def count(cluster, table):
    return cluster.host.rows(f"SELECT count(seq) FROM {table}")[0][0]


def fetched_by(cluster, table):
    before = cluster.host.chunk_bytes_fetched()
    cluster.host.arrow(f"FROM {table}")
    return cluster.host.chunk_bytes_fetched() - before


def stored_bytes(cluster):
    files = cluster.directory.glob("origin*/**/*")
    return sum(file.stat().st_size for file in files if file.is_file())


@pytest.mark.parametrize(("writer", "most"), [("pyarrow", 0.55), ("duckdb", 0.7), ("polars", 1)])
def test_the_bytes_that_a_host_fetches_of_each_writers_ticks(
    cluster, table, tmp_path, writer, most
):
    rows = trades(150_000, 2)
    path = tmp_path / "hour.parquet"
    WRITERS[writer](rows, path)
    cluster.publish(table, path)
    assert fetched_by(cluster, table) < most * path.stat().st_size
    assert cluster.host.arrow(f"FROM {table}").cast(rows.schema) == rows


def test_the_table_remembers_keep_encoding_until_it_is_told_otherwise(cluster, table, tmp_path):
    cluster.publish(table, save(tmp_path, 0), "--keep-encoding")
    cluster.publish(table, save(tmp_path, 1))
    assert listing(cluster, "schema", table)["properties"]["keep_encoding"] == "true"
    cluster.publish(table, "--re-encode")
    cluster.publish(table, save(tmp_path, 2))
    cluster.publish(table, save(tmp_path, 3), "--keep-encoding", "--stage", tmp_path / "list")
    cluster.run("commit", tmp_path / "list")
    cluster.publish(table, save(tmp_path, 4))
    assert [share < 0.7 for share in shares(cluster, table, tmp_path)] == [0, 0, 1, 0, 0]

    cluster.publish(table, tmp_path, "--replace-all", "--re-encode")
    assert max(shares(cluster, table, tmp_path)) < 0.7
    assert count(cluster, table) == 5 * ROWS


# The first is also how earlier releases stored files.
@pytest.mark.parametrize(
    ("before", "after"),
    [
        ("--keep-encoding", "--re-encode"),
        ("--re-encode", "--re-encode"),
        ("--re-encode", "--keep-encoding"),
    ],
)
def test_the_same_data_goes_in_once_however_it_is_stored(cluster, tmp_path, before, after):
    table = f"once{before}{after}".replace("-", "_")
    lake = tmp_path / "lake"
    files = [save(lake, part) for part in range(2)]
    cluster.publish(table, lake, before)
    token = cluster.publish(table, after)
    size = stored_bytes(cluster)
    assert cluster.publish(table, lake) == token
    assert stored_bytes(cluster) < size + files[0].stat().st_size / 4

    copy = shutil.copy(files[0], tmp_path / "copy.parquet")
    assert "same bytes as '0.parquet'" in refusal(cluster, "publish", table, copy)
    cluster.publish(table, lake, "--stage", tmp_path / "list")
    assert cluster.publish(table, "--staged", tmp_path / "list") == token
    cluster.run("export", table, tmp_path / "out")
    assert cluster.publish(table, tmp_path / "out") == token
    exported = shutil.copy(tmp_path / "out/0.parquet", tmp_path / "exported.parquet")
    cluster.publish(table, exported, "--copies", "skip")
    assert count(cluster, table) == 2 * ROWS

    cluster.run("compact", table)
    cluster.publish(table, lake)
    cluster.publish(table, exported)
    assert count(cluster, table) == 2 * ROWS
    other = save(tmp_path / "other", 0, trades(ROWS, 9))
    assert "already has a different file" in refusal(cluster, "publish", table, other)


def test_a_file_that_the_table_has_is_not_encoded_again(cluster, table, tmp_path):
    """So a release with another rule uploads nothing for it."""
    path = save(tmp_path / "lake", 0)
    token = cluster.publish(table, path)
    size = stored_bytes(cluster)
    done = cluster.run("publish", table, path, "--stage", tmp_path / "list", "--temp-dir=/proc")
    assert "re-encoding failed" not in done.stderr
    assert stored_bytes(cluster) < size + path.stat().st_size / 4
    assert cluster.publish(table, "--staged", tmp_path / "list") == token


def test_a_retry_may_not_ask_for_the_other_encoding(cluster, table, tmp_path):
    path = save(tmp_path, 0)
    token = cluster.publish(table, path, "--id=first", "--keep-encoding")
    assert "choose another --id" in refusal(
        cluster, "publish", table, path, "--id=first", "--re-encode"
    )
    assert cluster.publish(table, path, "--id=first", "--keep-encoding") == token
    assert cluster.publish(table, path, "--re-encode") != token and len(names(cluster, table)) == 1


def test_a_sync_knows_files_that_were_stored_either_way(cluster, table, tmp_path):
    lake = tmp_path / "lake"
    cluster.publish(table, save(lake, 0), "--keep-encoding")
    cluster.publish(table, save(lake, 1), "--re-encode")
    fetched_by(cluster, table)
    size = stored_bytes(cluster)
    cluster.run("sync", table, lake, "--take-over")
    assert fetched_by(cluster, table) == 0
    assert stored_bytes(cluster) < size + (lake / "0.parquet").stat().st_size / 4
    save(lake, 2)
    cluster.run("sync", table, lake)
    save(lake, 3)
    cluster.run("sync", table, lake, "--keep-encoding")
    assert [share < 0.7 for share in shares(cluster, table, lake)] == [0, 1, 1, 0]
    assert count(cluster, table) == 4 * ROWS


def test_other_rows_that_carry_an_exports_metadata_are_other_data(cluster, table, tmp_path):
    cluster.publish(table, save(tmp_path / "in", 0))
    cluster.run("export", table, tmp_path / "out")
    metadata = pq.read_metadata(tmp_path / "out/0.parquet").metadata
    source = {b"lacuna.source": metadata[b"lacuna.source"]}
    cluster.publish(
        table, save(tmp_path / "in", 1, trades(ROWS, 1, 1).replace_schema_metadata(source))
    )
    assert count(cluster, table) == 2 * ROWS


def test_rewrites_leave_the_chunks_that_they_keep_alone(cluster, table, tmp_path):
    lake = tmp_path / "lake"
    rows = [trades(ROWS, 3, part) for part in range(3)]
    cluster.publish(table, *(save(lake, part, each) for part, each in enumerate(rows)))
    whole = fetched_by(cluster, table)

    # A correction of one column gives all other chunks as they were.
    rows[1] = rows[1].set_column(7, "venue", pa.array(["A"] * ROWS))
    cluster.publish(table, save(lake, 1, rows[1]), "--remove=1.parquet")
    assert fetched_by(cluster, table) < 1000
    cluster.run("compact", table)
    assert len(names(cluster, table)) == 1
    assert fetched_by(cluster, table) == 0
    cluster.publish(table, "--remove=0.parquet")
    assert fetched_by(cluster, table) == 0
    cluster.publish(table, f"--delete-where=seq = {rows[1]['seq'][0]}")
    assert 0 < fetched_by(cluster, table) < whole / 4
    expected = pa.concat_tables(rows[1:])[1:]
    assert cluster.host.arrow(f"FROM {table}").cast(expected.schema) == expected
    cluster.run("check", table)


def test_an_export_keeps_the_writers_schema_metadata_and_statistics(cluster, table, tmp_path):
    source = save(tmp_path, 0, trades(ROWS, 4).replace_schema_metadata({"desk": "equities"}))
    cluster.publish(table, source)
    cluster.run("export", table, tmp_path / "out")
    old, new = pq.read_metadata(source), pq.read_metadata(tmp_path / "out/0.parquet")
    assert (new.schema, new.created_by) == (old.schema, old.created_by)
    assert old.metadata.items() <= new.metadata.items()
    times = [each.row_group(1).column(0) for each in (old, new)]
    assert "DELTA_BINARY_PACKED" in times[1].encodings
    assert times[1].statistics == times[0].statistics


def test_a_file_keeps_its_encoding_if_there_is_no_room_to_change_it(cluster, table, tmp_path):
    done = cluster.run("publish", table, save(tmp_path, 0), "--temp-dir=/proc")
    assert "it keeps its encoding" in done.stderr
    assert shares(cluster, table, tmp_path)[0] >= 1
    assert count(cluster, table) == ROWS
