"""The origins merge a live table's small files, and expire its versions."""

import decimal
import math

import pyarrow as pa
import pyarrow.parquet as pq

from harness.program import wait_until
from harness.tier import blob_paths
from harness.tokens import number_of
from support.live_tables import (
    MERGED_AT,
    in_order,
    make_live,
    small_files,
    unexpired,
    wait_for_files,
)
from support.publishing import as_text, listing, names, refusal, write


def test_small_files_become_one_row_group_with_every_row_in_its_place(shared_cluster, tmp_path):
    cluster = shared_cluster
    make_live(cluster, "joined", tmp_path)
    files = small_files(tmp_path, range(1, MERGED_AT + 1))
    half = cluster.publish("joined", *files[:10])
    cluster.run("append", "joined", input="\n".join(map(str, files[10:])))
    wait_for_files(cluster, "joined", 2)

    assert [file["row_groups"] for file in listing(cluster, "files", "joined")["files"]] == [1, 1]
    rows = 2 * (MERGED_AT + 1)
    assert cluster.host.rows("SELECT x, _file FROM joined") == [
        [x, f"{x // 2:05}.parquet"] for x in range(rows)
    ]
    assert in_order(cluster, f"rows_since('joined', '{half}')") == list(range(22, rows))
    cluster.run("check", "joined")

    cluster.publish("joined", *files)
    cluster.publish("joined", "--remove", "00003.parquet")
    cluster.publish("joined", "--delete-where", "x = 20")
    left = [x for x in range(rows) if x not in (6, 7, 20)]
    assert in_order(cluster, "joined") == left
    cluster.run("export", "joined", tmp_path / "out")
    assert pq.read_table(tmp_path / "out").to_pydict() == {"x": left}


def test_the_second_merge_is_the_last_and_hosts_keep_its_large_row_groups(shared_cluster, tmp_path):
    cluster = shared_cluster
    cluster.publish("twice", write(tmp_path / "first.parquet", x=[-1]))
    cluster.run("live", "twice", "--on")
    rows = 0
    for turn in range(MERGED_AT):
        if turn == MERGED_AT - 1:
            fetched = cluster.host.query("SELECT bit_xor(x) FROM twice")["stats"]["bytes_fetched"]
        for number in range(MERGED_AT):
            count = 4000 if turn == 3 else 1
            values = [x * x % 1_000_003 for x in range(rows, rows + count)]
            write(tmp_path / f"{turn}/{turn:02}-{number:02}.parquet", x=values)
            rows += count
        cluster.publish("twice", tmp_path / str(turn))
        cluster.run("merge", "twice", "--level=1")  # It races the origin's own.

    wait_for_files(cluster, "twice", 2)
    assert [name[:15] for name in names(cluster, "twice")] == ["first.parquet", "compacted-live2"]
    again = cluster.host.query("SELECT bit_or(x) FROM twice")["stats"]["bytes_fetched"]
    assert again < fetched / 10
    assert in_order(cluster, "twice") == [-1, *(x * x % 1_000_003 for x in range(rows))]
    assert cluster.host.rows("SELECT _file FROM twice WHERE x = 33 * 33 LIMIT 1") == [
        ["01-01.parquet"]
    ]


def assert_merge_changes_no_answer(cluster, table, before):
    wait_for_files(cluster, table, 2)
    for sql in (as_text(table), f"SELECT _file FROM {table}"):
        assert cluster.host.rows(sql) == cluster.host.rows(sql, at=before)


def odd_values(n):
    return {
        "x": [n, None],
        "zero": [-0.0, 0.0],
        "nan": [math.copysign(math.nan, (-1) ** n), 1],
        "text": pa.array([f"é{n}", None]).dictionary_encode(),
        "ts": pa.array([10**18 + n, None], pa.timestamp("ns", "Asia/Tokyo")),
        "wait": pa.array([n, -1], pa.duration("ns")),
        "price": pa.array([decimal.Decimal(n) / 8, None], pa.decimal128(30, 3)),
        "book": [[{"size": n, "tags": ["a", None]}, None], []],
        "flag": [True, None],
    }


def test_every_type_reads_the_same_after_a_merge(shared_cluster, tmp_path):
    cluster = shared_cluster
    cluster.publish("typed", write(tmp_path / "0.parquet", odd_values(0)))
    cluster.run("live", "typed", "--on")
    files = [write(tmp_path / f"{n}.parquet", odd_values(n)) for n in range(1, MERGED_AT + 1)]
    empty = tmp_path / "empty.parquet"
    pq.write_table(pa.table(odd_values(0)).slice(0, 0), empty)
    before = cluster.publish("typed", empty, *files)
    assert_merge_changes_no_answer(cluster, "typed", before)
    cluster.run("export", "typed", tmp_path / "out")
    for path in (tmp_path / "out").iterdir():
        assert pq.read_schema(path).field("ts").type.tz == "Asia/Tokyo"


def test_files_whose_columns_differ_are_merged_in_order(shared_cluster, tmp_path):
    cluster = shared_cluster

    def file(n, x="x", **more):
        columns = odd_values(n) | more
        columns[x] = pa.array(columns.pop("x"), pa.int32() if n % 2 else pa.int64())
        return write(tmp_path / f"{n}.parquet", columns)

    cluster.publish("drifting", file(0, gone=[0, 0]))
    cluster.run("live", "drifting", "--on")
    cluster.publish("drifting", *(file(n, gone=[n, n]) for n in range(1, 10)))
    cluster.publish("drifting", "--drop-column", "gone", "--rename-column", "x=y")
    cluster.publish("drifting", *(file(n, "y") for n in range(10, 20)))
    later = [file(n, "y", gone=[-n, n]) for n in range(20, MERGED_AT + 1)]
    before = cluster.publish("drifting", *later, "--add-column", "gone")
    assert_merge_changes_no_answer(cluster, "drifting", before)


def test_versions_expire_unless_they_are_tagged_kept_or_from_before(shared_cluster, tmp_path):
    cluster = shared_cluster
    files = small_files(tmp_path, range(MERGED_AT + 2))
    for table in ("expiring", "plain"):
        cluster.publish(table, files[0])
        cluster.publish(table, files[1])
    cluster.run("live", "expiring", "--on")
    tagged = cluster.publish("expiring", files[2])
    cluster.run("tag", "opening", "expiring")
    gone = cluster.publish("expiring", files[3])
    kept = cluster.publish("expiring", files[4])
    cluster.run("keep", "expiring", kept)
    cluster.publish("expiring", *files[5:])
    wait_for_files(cluster, "expiring", 3)
    assert unexpired(cluster, "expiring") == list(range(1, 9))

    cluster.run("live", "expiring", "--keep-versions", "1s")
    left = [1, 2, number_of(tagged), number_of(kept), 9]
    wait_until(lambda: unexpired(cluster, "expiring") == left, "the expiry")

    def stored():
        return [path for path in blob_paths(cluster.origin, "*.file") if "expiring" in path.parts]

    wait_until(lambda: len(stored()) == 6, "the sweep", 240)
    assert in_order(cluster, "expiring", at="opening") == list(range(6))
    assert in_order(cluster, "expiring", at=kept) == list(range(10))
    assert in_order(cluster, "expiring") == list(range(2 * len(files)))
    assert cluster.host.query("FROM expiring", at=gone)["reason"] == "version_expired"
    assert unexpired(cluster, "plain") == [1, 2]

    cluster.run("keep", "expiring", kept, "--release")
    wait_until(lambda: number_of(kept) not in unexpired(cluster, "expiring"), "the release")


def test_a_table_states_whether_it_is_live_and_a_rollback_leaves_that(shared_cluster, tmp_path):
    cluster = shared_cluster

    def stated():
        return listing(cluster, "live", "stating").get("keep_versions_s")

    assert "there is no table" in refusal(cluster, "live", "absent", "--on")
    cluster.publish("stating", *small_files(tmp_path, [0]))
    assert stated() is None
    assert "not a live table" in refusal(cluster, "merge", "stating")
    assert "at least 1s" in refusal(cluster, "live", "stating", "--keep-versions", "0", code=2)
    token = cluster.run("live", "stating", "--keep-versions", "10m").stdout
    assert cluster.run("live", "stating", "--on").stdout == token
    cluster.publish("stating", *small_files(tmp_path, [1]))
    cluster.run("rollback", "stating", "1")
    assert stated() == 600
    cluster.run("live", "stating", "--off")
    assert stated() is None


def test_marks_last_through_merges_and_a_re_sort_takes_merged_files_together(
    shared_cluster, tmp_path
):
    cluster = shared_cluster
    make_live(cluster, "marked", tmp_path)
    files = small_files(tmp_path, range(1, 2 * MERGED_AT + 1))
    cluster.publish("marked", *files[:10])
    cluster.publish("marked", "--delete-where", "x IN (5, 12)", "--mark")
    cluster.publish("marked", *files[10:MERGED_AT])
    wait_for_files(cluster, "marked", 2)
    cluster.publish("marked", *files[MERGED_AT:])
    wait_for_files(cluster, "marked", 3)
    rows = [[x, f"{x // 2:05}.parquet"] for x in range(2 * len(files) + 2) if x not in (5, 12)]
    assert cluster.host.rows("SELECT x, _file FROM marked") == rows

    cluster.run("compact", "marked", "--sort-by", "x DESC", "--where", "x > 1")
    assert len(names(cluster, "marked")) == 2
    assert cluster.host.rows("SELECT x, _file FROM marked") == rows[:2] + rows[:1:-1]
    cluster.publish("marked", "--remove", "00040.parquet")
    assert cluster.host.rows("SELECT x FROM marked WHERE x BETWEEN 79 AND 82") == [[82], [79]]


def test_a_compaction_keeps_a_live_tables_order(shared_cluster, tmp_path):
    cluster = shared_cluster
    make_live(cluster, "compacted", tmp_path)
    for x in range(2, 10):
        kind = pa.int32() if x % 4 < 2 else pa.int64()
        cluster.publish("compacted", write(tmp_path / f"{x}.parquet", x=pa.array([x], kind)))
    cluster.run("live", "compacted", "--off")
    cluster.run("compact", "compacted")
    assert len(names(cluster, "compacted")) == 4
    assert in_order(cluster, "compacted") == list(range(10))
