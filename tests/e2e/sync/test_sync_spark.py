"""Folders that have a log: Spark's streaming sink is read, and the others are refused."""

import contextlib
import json
import urllib.parse
from pathlib import Path

import pytest

from support.lakes import both, parquet
from support.publishing import names, values

pytest_plugins = ["support.lakes"]

UUID = "0f8fad5b-d9cb-469f-a165-70867728950e"


def part(lake, name, x, root=None):
    """Writes a file, and gives its line of the log."""
    data = parquet(x=[x])
    lake.put(name, data)
    root = root or (lake.url.replace("s3:", "s3a:") if "://" in lake.url else f"file:{lake.url}")
    path = f"{root}/{urllib.parse.quote(name, safe='/=')}"
    return {"path": path, "size": len(data), "isDir": False, "action": "add"}


def batch(lake, name, *entries):
    lake.put(f"_spark_metadata/{name}", "\n".join(["v1", *map(json.dumps, entries)]).encode())


def synced(lake, *flags):
    lake.sync(*flags)
    return values(lake.cluster, lake.name)


@both
def test_only_the_files_that_a_sink_committed_count(lake):
    parts = [part(lake, f"at=09%3A3{i % 2} é/part-{i}.parquet", i) for i in range(12)]
    batch(lake, 0, parts[0], parts[1])
    lake.put("_spark_metadata/.0.crc", b"crc")
    lake.put(f"_spark_metadata/.1.{UUID}.tmp", b"v1\n{")
    assert synced(lake) == [0, 1]
    assert values(lake.cluster, lake.name, '"at"') == ["09:30 é", "09:31 é"]
    batch(lake, 1)
    batch(lake, 2, parts[2])
    assert synced(lake) == [0, 1, 2] and lake.sync() == lake.sync()

    # Retention has left a file out of the compacted batch, and the old batches are cleaned up.
    batch(lake, "9.compact", *parts[1:4])
    batch(lake, 10, parts[10], parts[2] | {"action": "delete"})
    assert synced(lake) == [1, 3, 10]
    lake.delete("_spark_metadata/0")
    batch(lake, 11, part(lake, "at=x/b.parquet", 20, root="hdfs://old:8020/somewhere/else"))
    assert synced(lake) == [1, 3, 10, 20] and "at=x/b.parquet" in names(lake.cluster, lake.name)
    for command, below in [("publish", ""), ("publish", "/at=x"), ("sync", "/at=x")]:
        assert "_spark_metadata" in lake.refusal(command, lake.url + below)
    lake.name += "2"
    assert synced(lake, "--plain-files") == [*range(12), 20]


@both
def test_a_sink_whose_log_is_not_whole_is_refused(lake):
    first, second = part(lake, "a.parquet", 1), part(lake, "b.parquet", 2)
    batch(lake, 0)
    assert "no Parquet file yet" in lake.refusal()
    batch(lake, 0, first)
    batch(lake, 2, second)
    assert "neither batch 1" in lake.refusal()
    for text in (b"", b"v2\n", b"v1\n" + json.dumps(second).encode()[:-9]):
        lake.put("_spark_metadata/1", text)
        assert "_spark_metadata/1" in lake.refusal()
    for fault, word in [({"size": 5}, "of 5 bytes"), ({"action": "move"}, "unknown action")]:
        batch(lake, 1)
        batch(lake, 2, second | fault)
        assert word in lake.refusal()
    batch(lake, 2, second)
    assert synced(lake) == [1, 2]
    lake.delete("b.parquet")
    assert "b.parquet" in lake.refusal()


@both
def test_a_sink_whose_log_has_gone_is_not_a_plain_folder(lake):
    part(lake, "tried.parquet", 1)
    batch(lake, 0, part(lake, "again.parquet", 1))
    assert synced(lake) == [1]
    lake.delete("_spark_metadata/0")
    with contextlib.suppress(FileNotFoundError):
        Path(lake.url, "_spark_metadata").rmdir()
    assert "follows the streaming sink" in lake.refusal()


@both
@pytest.mark.parametrize(
    ("file", "sign", "word"),
    [
        ("a.parquet", "t/day=1/_committed_4821", "commit markers"),
        ("a.parquet", "t/day=1/_started_4821", "commit markers"),
        ("a.parquet", "t/day=1/.hoodie_partition_metadata", "Hudi"),
        ("a.parquet", f"t/day=1/deletion_vector_{UUID}.bin", "Delta"),
        ("a.parquet", "t/_symlink_format_manifest/day=1/manifest", "Delta"),
        ("a.parquet", "t/_spark_metadata/.0.tmp", "Spark"),
        ("a.parquet", "t/metadata/version-hint.text", "Iceberg"),
        ("a.parquet", f"t/metadata/snap-71-0-{UUID}.avro", "Iceberg"),
        (f"00000-12-{UUID}-0-00001.parquet", None, "Iceberg"),
        (f"20270105_093000_00012_ab3de-{UUID}.parquet", None, "Iceberg"),
        (f"{UUID}-0_0-28-31_20270105093000123.parquet", None, "Hudi"),
        ("delta_0000007_0000007_0000/000000_0", None, "Hive"),
    ],
    ids=range(12),
)
def test_a_folder_with_signs_of_another_log_is_never_plain(lake, file, sign, word):
    lake.put(f"t/day=1/{file}", parquet(x=[1]))
    if sign:
        lake.put(sign, b"1")
    for below in ("", "/t", "/t/day=1", f"/t/day=1/{file}"):
        assert word in lake.refusal("publish", lake.url + below)
        assert word in lake.refusal("sync", lake.url + below)
    lake.url += "/t"
    assert synced(lake, "--plain-files") == [1]


@both
def test_names_that_only_resemble_signs_are_plain(lake):
    files = [
        f"part-00000-{UUID}-c000.snappy.parquet",
        f"{UUID}-0.parquet",
        f"20270105_093000_00012_ab3de_{UUID}",
        "base_20270105/a.parquet",
        "metadata/a.parquet",
        "_started_at=1/a.parquet",
    ]
    for x, name in enumerate(files):
        lake.put(f"t/{name}", parquet(x=[x]))
    for name in ("t/_SUCCESS", "t/metadata/feed.metadata.json", "_committed_1", "u/_started_1"):
        lake.put(name, b"{}")
    lake.url += "/t"
    assert synced(lake) == list(range(len(files)))
