"""A table of many small files, which a host keeps in segments."""

import resource

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from harness.host_client import HostConnection
from harness.program import wait_until
from support.hosts import sparse_files
from support.publishing import write

FILES = 300
OWN_FILES = 64
TOTAL = "SELECT sum(x)::INT, count(DISTINCT name) FROM t"
ANSWER = [[sum(range(FILES)), FILES]]


def name_of(index):
    return f"row-{index:04}-of-the-table"


def publish_many(cluster, folder):
    folder.mkdir()
    for index in range(FILES):
        table = pa.table({"x": [index], "name": [name_of(index)], "other": [-index]})
        pq.write_table(table, folder / f"{index:04}.parquet", compression="none")
    return cluster.publish("t", folder, "--keep-encoding")


def segments(host):
    return [path for path in sparse_files(host) if path.suffix == ".segment"]


def test_small_files_share_a_segment_and_outlast_a_kill(make_cluster, tmp_path):
    cluster = make_cluster(reuse=False, follow=False)
    host = cluster.host
    publish_many(cluster, tmp_path / "source")
    assert host.rows(TOTAL) == ANSWER
    assert len(segments(host)) == 1 and len(sparse_files(host)) == OWN_FILES + 1
    host.kill()
    host.start()
    assert host.rows(TOTAL, "--fetch-limit=0") == ANSWER
    assert host.rows("SELECT sum(other)::INT FROM t") == [[-ANSWER[0][0]]]
    assert len(sparse_files(host)) == OWN_FILES + 1
    host.run("verify")
    picture = HostConnection(host.socket).call("/v1/picture", {"table": "t"})
    assert [column["row_groups_held"] for column in picture["columns"]] == [FILES] * 3


def test_segments_keep_within_the_limit_on_a_files_size(make_cluster, tmp_path):
    cluster = make_cluster(reuse=False, follow=False)
    noise = np.random.default_rng(1).integers(1 << 62, size=(OWN_FILES + 16, 100_000))
    for index, values in enumerate(noise):
        write(tmp_path / "source" / f"{index}.parquet", x=values)
    cluster.publish("t", tmp_path / "source")
    cluster.host.stop()
    cluster.host.start(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (8 << 20,) * 2))
    assert cluster.host.rows("SELECT sum(x % 10)::BIGINT FROM t") == [[(noise % 10).sum()]]
    assert len(segments(cluster.host)) == 2


def test_a_worker_reads_a_segment_itself(make_cluster, tmp_path):
    cluster = make_cluster(reuse=False, follow=False)
    publish_many(cluster, tmp_path / "source")
    cluster.host.rows(TOTAL)

    def reads_of_daemon():
        with open(f"/proc/{cluster.host.pid}/io") as counts:
            return int(dict(line.split(": ") for line in counts)["syscr"])

    cluster.host.rows(TOTAL)
    before = reads_of_daemon()
    assert cluster.host.rows(TOTAL) == ANSWER
    assert reads_of_daemon() - before < FILES - OWN_FILES


def test_a_damaged_or_deleted_segment_costs_only_fetches(make_cluster, tmp_path):
    cluster = make_cluster(reuse=False, follow=False)
    host = cluster.host
    publish_many(cluster, tmp_path / "source")
    host.rows(TOTAL)
    (segment,) = segments(host)
    with segment.open("r+b") as file:
        spoilt = file.read().replace(b"-of-the-table", b"-OF-THE-TABLE")
        file.seek(0)
        file.write(spoilt)
    assert host.rows("SELECT count(*) FROM t WHERE name LIKE '%-of-the-table'") == [[FILES]]
    segment.unlink()
    host.restart()
    assert host.rows(TOTAL) == ANSWER


def test_a_pin_outlasts_the_database_and_an_eviction_leaves_nothing_else(make_cluster, tmp_path):
    cluster = make_cluster(reuse=False, follow=False)
    host = cluster.host
    publish_many(cluster, tmp_path / "source")
    host.rows(TOTAL)
    host.run("fetch", "SELECT x, name FROM t WHERE x % 2 = 0 AND x >= 250", "--pin=p")
    host.run("evict", "--all")
    held = b"".join(path.read_bytes() for path in sparse_files(host))
    assert not [index for index in range(250) if name_of(index).encode() in held]
    host.kill()
    for path in host.data.glob("presence.db*"):
        path.unlink()
    cluster.origin.stop()
    host.start()
    pinned = "SELECT count(name) FROM t WHERE x % 2 = 0 AND x >= 250"
    assert host.rows(pinned, at="p") == [[25]]
    host.run("unpin", "p")
    host.run("evict", "--all")
    wait_until(lambda: not sparse_files(host), "the segment to go")
