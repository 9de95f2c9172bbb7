"""INT96 timestamps and zoned times of day are nanoseconds in the files that use those digits."""

import datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.publishing import columns, names, refusal
from support.sql import ask, rows_of

NOON = 1_799_150_400 * 10**9
NANOS = pa.timestamp("ns")
FAR = datetime.datetime(9999, 12, 31)


def write_int96(path, **named):
    table = pa.table(named)
    pq.write_table(table, path, use_deprecated_int96_timestamps=True, row_group_size=2)
    return path


def nanos(*values):
    return pa.array(values, NANOS)


def exported(cluster, table, folder):
    cluster.run("export", table, folder)
    return [row for path in sorted(folder.iterdir()) for row in rows_of(pq.read_table(path))]


def test_int96_keeps_its_digits_through_widening_and_compaction(shared_cluster, tmp_path):
    cluster = shared_cluster
    files = [[NOON, NOON + 1000], [-1, None, NOON + 1, NOON + 999], [NOON + 2000], [NOON + 7]]
    for i, times in enumerate(files):
        cluster.publish("digits", write_int96(tmp_path / f"{i}.parquet", ts=nanos(*times)))
        assert columns(cluster, "digits") == [("ts", "TIMESTAMP_NS" if i else "TIMESTAMP")]
    expected = [[time] for times in files for time in times]
    assert rows_of(ask(cluster.host, "FROM digits")) == expected
    assert exported(cluster, "digits", tmp_path / "out") == expected
    # Only a file that an older release would misread has the new format, which that one refuses.
    seals = [pq.read_metadata(tmp_path / f"out/{i}.parquet").metadata for i in (1, 3)]
    assert [seal[b"lacuna.seal"][:2] for seal in seals] == [b"2:", b"2:"]
    cluster.run("export", "digits", tmp_path / "first", "--at=1")
    assert pq.read_metadata(tmp_path / "first/0.parquet").metadata[b"lacuna.seal"][:2] == b"1:"
    # Only neighbours are merged.
    for i in (1, 3):
        cluster.publish("digits", tmp_path / f"{i}.parquet", f"--replace={i}.parquet", "--append")
    cluster.run("compact", "digits")
    assert len(names(cluster, "digits")) == 2
    sql = "FROM digits WHERE ts > '2027-01-05 12:00:00.000000001' AND ts < '2027-01-05 12:00:00.000001'"
    assert rows_of(ask(cluster.host, sql)) == [[NOON + 999], [NOON + 7]]


def test_each_nested_int96_field_is_judged_by_its_own_values(shared_cluster, tmp_path):
    fine = pa.ListArray.from_arrays([0, 0, 2, 3], nanos(NOON + 1, None, -7))
    far = pa.array([FAR, None, FAR], pa.timestamp("us"))
    pairs = pa.MapArray.from_arrays([0, 1, 1, 1], ["k"], nanos(NOON + 5))
    both = pa.StructArray.from_arrays([far, fine], ["far", "fine"])
    shared_cluster.publish(
        "nested", write_int96(tmp_path / "a.parquet", s=both, m=pairs, n=[1] * 3)
    )
    sql = "SELECT year(s.far), s.fine, m['k'] FROM nested"
    expected = [[9999, [], NOON + 5], [None, [NOON + 1, None], None], [9999, [-7], None]]
    assert rows_of(ask(shared_cluster.host, sql)) == expected
    shared_cluster.publish("nested", "--drop-column", "n")
    shared_cluster.run("export", "nested", tmp_path / "out")
    written = pq.read_table(tmp_path / "out")["s"].combine_chunks()
    assert written.field("fine").flatten().equals(fine.flatten())


def test_int96_with_far_years_stays_in_microseconds(shared_cluster, tmp_path):
    far = write_int96(tmp_path / "far.parquet", ts=pa.array([FAR], pa.timestamp("us")))
    shared_cluster.publish("far", far)
    assert shared_cluster.host.rows("SELECT year(ts) FROM far") == [[9999]]
    fine = write_int96(tmp_path / "fine.parquet", ts=nanos(NOON + 1))
    assert "type_mismatch" in refusal(shared_cluster, "publish", "far", fine)


def test_int96_with_both_far_years_and_nanoseconds_is_refused(shared_cluster, tmp_path):
    path = tmp_path / "both.parquet"
    options = {"compression": "none", "use_dictionary": False, "write_statistics": False}
    rows = pa.table({"ts": pa.array([FAR], pa.timestamp("us"))})
    pq.write_table(rows, path, use_deprecated_int96_timestamps=True, **options)
    # No writer at hand can make this value: it is the first nanosecond of that Julian day.
    day = (5_373_484).to_bytes(4, "little")
    path.write_bytes(path.read_bytes().replace(bytes(8) + day, b"\1" + bytes(7) + day))
    message = refusal(shared_cluster, "publish", "both", path)
    assert "timestamp_out_of_range" in message and "'ts'" in message


@pytest.mark.parametrize("first", [0, 1], ids=["widened", "narrower"])
@pytest.mark.parametrize("by_arrow", [0, 1])
def test_zoned_times_of_day_keep_their_digits(shared_cluster, tmp_path, first, by_arrow):
    table, files = f"zoned_times_{first}{by_arrow}", [[1000, None], [1, 86_399_999_999_999]]
    for i in (first, 1 - first):
        rows = pa.table({"t": pa.array(files[i], pa.time64("ns"))})
        zoned = {"write_time_adjusted_to_utc": True, "store_schema": by_arrow}
        pq.write_table(rows, tmp_path / f"{i}.parquet", **zoned)
        shared_cluster.publish(table, tmp_path / f"{i}.parquet")
    found = ask(shared_cluster.host, f"FROM {table} WHERE t > '00:00:00' ORDER BY t")["t"]
    assert found.cast(pa.int64()).to_pylist() == [1, 1000, 86_399_999_999_999]
    shared_cluster.run("export", table, tmp_path / "out")
    written = pq.read_table(tmp_path / "out")["t"]
    assert written.cast(pa.int64()).to_pylist() == files[first] + files[1 - first]
