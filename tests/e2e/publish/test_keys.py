"""`publish --upsert-by` and `--delete-keys`."""

from datetime import date
from decimal import Decimal

import pyarrow as pa
import pytest

from support.manual import examples, run_script
from support.publishing import listing, lose_token, names, refusal, start, write


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture
def table(cluster, request, tmp_path):
    name = "".join(filter(str.isalnum, request.node.name.lower()))[-60:]
    ids = pa.array([1, 2, 3], pa.int32())
    cluster.publish(name, write(tmp_path / "first.parquet", id=ids, v=list("abc")))
    return name


def rows(cluster, table):
    return " ".join(f"{id}{v}" for id, v in cluster.host.rows(f"SELECT id, v FROM {table}"))


def test_an_upsert_replaces_and_adds_in_one_version(cluster, table, tmp_path):
    fix = write(tmp_path / "fix.parquet", ID=[2**40, 2], v=["n", "B"])
    assert (
        "--upsert-by: 1"
        in cluster.run("publish", table, fix, "--by-values", "--upsert-by=id", "--dry-run").stderr
    )
    token = cluster.publish(table, fix, "--by-values", "--upsert-by=id")
    assert token.startswith(f"{table}@2-")
    assert cluster.publish(table, fix, "--by-values", "--upsert-by=id") == token
    assert listing(cluster, "files", table)["files"][0]["marked_rows"] == 1
    assert rows(cluster, table) == f"1a 2B 3c {2**40}n"


def test_an_upsert_erases_in_a_table_that_takes_no_marks(cluster, table, tmp_path):
    cluster.publish(table, "--no-mark")
    cluster.publish(
        table, write(tmp_path / "fix.parquet", id=[2], v=["B"]), "--by-values", "--upsert-by=id"
    )
    assert listing(cluster, "log", table)[0]["marked_rows"] == 0
    assert rows(cluster, table) == "1a 2B 3c"


def test_a_folder_applies_each_file_once_and_a_named_file_again(cluster, table, tmp_path):
    for day, value in enumerate("xyx"):
        write(tmp_path / f"fixes/{day}.parquet", id=[1], v=[value])
        cluster.publish(
            table, tmp_path / "fixes", "--by-values", "--upsert-by=id", "--append", "--reapply"
        )
        assert rows(cluster, table) == f"1{value} 2b 3c"
    listed = [
        "publish",
        table,
        *sorted((tmp_path / "fixes").iterdir()),
        "--by-values",
        "--upsert-by=id",
    ]
    assert "rows_in_doubt" in refusal(cluster, *listed)
    assert "no version was made" in cluster.run(*listed, "--append").stderr
    cluster.publish(table, tmp_path / "fixes/1.parquet", "--upsert-by=id", "--reapply")
    assert rows(cluster, table) == "1y 2b 3c"
    cluster.publish(table, tmp_path / "first.parquet", "--upsert-by=id", "--reapply")
    assert rows(cluster, table) == "1a 2b 3c"
    assert names(cluster, table) == ["first.parquet"]
    cluster.run("check", table)


@pytest.mark.parametrize("given", ["out", "out/fix.parquet"])
def test_a_job_may_write_its_corrections_to_one_path(cluster, table, tmp_path, given):
    for ids, value, after in [
        ([1, 2], "x", "1x 2x 3c"),
        ([2, 3], "y", "1x 2y 3y"),
        ([1, 2], "x", "1x 2x 3y"),
        ([2, 3], "y", "1x 2y 3y"),
    ]:
        write(tmp_path / "out/fix.parquet", id=ids, v=[value] * 2)
        token = cluster.publish(
            table, tmp_path / given, "--by-values", "--upsert-by=id", "--reapply"
        )
        assert (
            cluster.publish(table, tmp_path / given, "--by-values", "--upsert-by=id", "--reapply")
            == token
        )
        assert rows(cluster, table) == after


def test_bad_keys_of_an_upsert_change_nothing(cluster, table, tmp_path):
    twice = write(tmp_path / "twice.parquet", id=[7, 7], v=["x", "x"])
    null = write(tmp_path / "null.parquet", id=[1, None], v=["x", "y"])
    a, b = (write(tmp_path / f"{v}.parquet", id=[7], v=[v]) for v in "ab")
    for arguments, message in [
        (
            [twice, "--by-values", "--upsert-by=id, v"],
            "twice.parquet has two rows with id = 7, v = 'x'",
        ),
        ([a, b, "--by-values", "--upsert-by=id"], f"{a} and {b} both have a row with id = 7"),
        ([null, "--by-values", "--upsert-by=id"], "no value for the key 'id'"),
        (
            [write(tmp_path / "v.parquet", v=["x"]), "--by-values", "--upsert-by=id"],
            "no value for the key 'id'",
        ),
        (
            [write(tmp_path / "id.parquet", id=[1]), "--by-values", "--upsert-by=id"],
            "lacks the column 'v'",
        ),
        ([a, "--by-values", "--upsert-by=idd"], "no column 'idd'"),
        (
            [write(tmp_path / "k.parquet", id=[1], v=["x"], k=[1]), "--by-values", "--upsert-by=k"],
            "no column 'k'",
        ),
    ]:
        assert message in refusal(cluster, "publish", table, *arguments)
        assert message in cluster.run("publish", table, *arguments, "--dry-run", check=False).stderr
    assert "duplicate_key" in refusal(
        cluster, "publish", "absent", twice, "--by-values", "--upsert-by=id"
    )
    refusal(cluster, "publish", table, a, "--by-values", "--upsert-by", "", code=2)


def test_a_key_that_the_table_has_twice_needs_a_flag(cluster, table, tmp_path):
    fix = write(tmp_path / "fix.parquet", id=[2], v=["B"])
    cluster.publish(table, fix)
    flags = "--by-values", "--upsert-by=id", "--reapply"
    assert "2 rows with id = 2" in refusal(cluster, "publish", table, fix, *flags)
    cluster.publish(table, fix, *flags, "--allow-duplicates")
    assert rows(cluster, table) == "1a 2B 3c"


def test_a_float_that_may_be_a_rounded_id_is_no_key(cluster, tmp_path):
    cluster.publish("long_ids", write(tmp_path / "a.parquet", id=[2**60, 2**60 + 1]))
    fix = write(tmp_path / "fix.parquet", id=[float(2**60 + 1)])
    assert "bad_key" in refusal(
        cluster, "publish", "long_ids", fix, "--by-values", "--upsert-by=id"
    )
    assert "bad_key" in refusal(cluster, "publish", "long_ids", "--delete-keys", fix)


def test_a_date_without_its_century_is_no_key(cluster, tmp_path):
    cluster.publish("dated", write(tmp_path / "a.parquet", day=pa.array([1, 2], pa.date32())))
    (keys := tmp_path / "keys.csv").write_text("day\n01/02/27\n")
    assert "bad_key" in refusal(cluster, "publish", "dated", "--delete-keys", keys)


def test_a_folders_value_may_be_a_key(cluster, tmp_path):
    for day in (1, 2):
        write(tmp_path / f"lake/day={day}/a.parquet", id=[1, 2], v=["a", "b"])
    cluster.publish("days", tmp_path / "lake", "--upsert-by=day,id", "--append")
    write(tmp_path / "lake/day=1/b.parquet", id=[2], v=["B"])
    cluster.publish("days", tmp_path / "lake", "--upsert-by=day,id", "--append")
    assert rows(cluster, "days") == "1a 2B 1a 2b"


def test_staged_keys_need_no_file_at_the_commit(cluster, table, tmp_path):
    def stage(name, *arguments):
        cluster.run("publish", table, *arguments, "--stage", tmp_path / name)
        return tmp_path / name

    fix = write(tmp_path / "fix.parquet", id=[1, 4], v=["A", "D"])
    keys = write(tmp_path / "keys.parquet", id=[2, 5])
    upsert, deletion = (
        stage("u", fix, "--by-values", "--upsert-by=id"),
        stage("d", "--delete-keys", keys),
    )
    plain = stage("p", write(tmp_path / "more.parquet", id=[6], v=["f"]))
    fix.unlink()
    keys.unlink()
    for other in (plain, deletion):
        assert "--by-values", "--upsert-by" in refusal(cluster, "commit", upsert, other)
    for staged in (plain, upsert, deletion):
        cluster.run("commit", staged)
    assert rows(cluster, table) == "1A 3c 6f 4D"


def test_upserts_that_race_leave_one_row_for_each_key(cluster, table, tmp_path):
    fixes = [write(tmp_path / f"{v}.parquet", id=[2, 9], v=[v, v]) for v in "wxyz"]
    for run in [
        start(cluster, "publish", table, fix, "--by-values", "--upsert-by=id") for fix in fixes
    ]:
        said = run.communicate()[1]
        assert run.returncode == 0, said
    assert rows(cluster, table) in [f"1a 2{v} 3c 9{v}" for v in "wxyz"]


def test_an_upserts_retry_does_not_undo_a_later_one(cluster, table, tmp_path):
    x, y = (write(tmp_path / f"{v}.parquet", id=[2], v=[v]) for v in "xy")
    lose_token(cluster, "publish", table, x, "--by-values", "--upsert-by=id")
    cluster.publish(table, y, "--by-values", "--upsert-by=id")
    assert "retry_undone" in refusal(cluster, "publish", table, x, "--by-values", "--upsert-by=id")


def test_an_asof_join_finds_a_corrected_quote(cluster, tmp_path):
    def bids(quotes="quotes"):
        join = f"trades t ASOF LEFT JOIN {quotes} q ON t.ts >= q.ts"
        return [bid for (bid,) in cluster.host.rows(f"SELECT bid FROM {join} ORDER BY t.ts")]

    def correct(name, **columns):
        cluster.publish(
            "quotes", write(tmp_path / f"{name}.parquet", columns), "--by-values", "--upsert-by=seq"
        )

    cluster.publish("trades", write(tmp_path / "trades.parquet", ts=[15, 25, 35, 45]))
    correct("a", seq=[1, 2], ts=[10, 20], bid=[1, 2])
    correct("b", seq=[3, 4, 5], ts=[30, 40, 40], bid=[3, 4, 5])
    assert bids() == [1, 2, 3, 5]
    correct("price", seq=[1], ts=[10], bid=[11])
    correct("time", seq=[2], ts=[32], bid=[2])
    assert bids() == [11, 11, 2, 5]
    correct("tie", seq=[4], ts=[40], bid=[44])
    for upkeep in ("erase", "compact", "files"):
        assert bids() == [11, 11, 2, 5]
        assert bids("(FROM quotes ORDER BY seq)") == [11, 11, 2, 5]
        cluster.run(upkeep, "quotes")


def test_a_list_of_keys_is_read_as_users_save_it(cluster, table, tmp_path):
    for text, *flags in [
        [b"id\n1\n3"],
        [b"\xef\xbb\xbfID\r\n1\r\n\r\n 3\r\n"],
        ["id\tv\r\n1\ta\r\n3\tc\r\n".encode("utf-16")],
        [b'"id";"v"\n1.0;"a"\n003;"c"\n2;"other"\n'],
        [b",id\n0,1\n1,3\n"],
        [b'why,id\n"late, and\nwrong",1\n,3\n', "--key-columns=id"],
        [write(tmp_path / "keys.parquet", id=[1.0, 3.0], __index_level_0__=[5, 6]).read_bytes()],
    ]:
        (tmp_path / "keys").write_bytes(text)
        cluster.publish(table, "--delete-keys", tmp_path / "keys", *flags)
        assert rows(cluster, table) == "2b", text
        cluster.run("rollback", table, "1")


def test_keys_without_a_row_get_a_note(cluster, table, tmp_path):
    (tmp_path / "keys").write_text("v\na\nNA\n")
    said = cluster.run("publish", table, "--delete-keys", tmp_path / "keys").stderr
    assert "keys that match no row: 1, such as v = 'NA'" in said
    (tmp_path / "keys").write_text("v")
    said = cluster.run("publish", table, "--delete-keys", tmp_path / "keys").stderr
    assert "no version was made" in said


def test_a_bad_list_of_keys_changes_nothing(cluster, table, tmp_path):
    for text, message in [
        (b"", "is empty"),
        (b"\n\n", "must be Parquet, or CSV"),
        (b"1\n3\n", "no column '1'"),
        (b"id,why\n1,late\n", "--key-columns"),
        (b"id,id\n1,2\n", "one column 'id'"),
        (b"id\n1\n1\n", "two rows with id = 1"),
        (b"id,v\n1,\n", "no value for the key 'v'"),
        (b"id\n1.5\n", "'1.5'"),
        (b"id\n1E+00\n", "'1E+00'"),
        (b"id\n1) OR (true\n", "bad_key"),
        (b"id,v\n1\n", "Expected 2 columns"),
        (b"PAR1", "--delete-keys"),
        (write(tmp_path / "keys.parquet", id=[1.5]).read_bytes(), "'1.5'"),
    ]:
        (tmp_path / "keys").write_bytes(text)
        assert message in refusal(cluster, "publish", table, "--delete-keys", tmp_path / "keys")


def test_a_key_of_any_type_is_read_exactly(cluster, tmp_path):
    epoch = "1970-01-01 00:00:00"
    columns = {  # Two values, the text of the first, and a text that only rounds to it.
        "ns": (pa.array([1, 2], pa.timestamp("ns")), f"{epoch}.000000001", None),
        "nz": (
            pa.array([1, 2], pa.timestamp("ns", "UTC")),
            "1970-01-01T02:00:00.000000001+02",
            None,
        ),
        "us": (pa.array([1, 2], pa.timestamp("us", "UTC")), f"{epoch}.000001", f"{epoch}.0000011"),
        "day": ([date(1970, 1, 1), date(1970, 1, 2)], "1970-01-01", "1970-01-01 09:30:00"),
        "big": ([2**60 + 1, 2**60], str(2**60 + 1), f"{2**60}.9"),
        "cash": ([Decimal("0.10"), Decimal("0.11")], ".1", "0.101"),
        "zero": ([-0.0, 1.0], "0", None),
        "nan": ([float("nan"), 1.0], "NaN", None),
        "text": (["x" * 99 + "'", "x" * 99], "x" * 99 + "'", None),
    }
    values = {name: column[0] for name, column in columns.items()}
    cluster.publish("typed", write(tmp_path / "a.parquet", values | {"row": [1, 2]}), "--mark")
    keys = tmp_path / "keys"
    for name, (_, text, rounded) in columns.items():
        keys.write_text(f"{name}\n{text}\n{rounded or text}\n")
        reason = "bad_key" if rounded else "duplicate_key"
        assert reason in refusal(cluster, "publish", "typed", "--delete-keys", keys)
        keys.write_text(f"{name}\n{text}\n")
        cluster.publish("typed", "--delete-keys", keys)
        assert cluster.host.rows('SELECT "row" FROM typed') == [[2]], name
        cluster.run("rollback", "typed", "1")


def test_the_examples_in_the_manual_run(cluster, tmp_path):
    script = examples("docs/corrections.md", "sh")
    run_script(script, tmp_path, LACUNA_CONFIG=str(cluster.publisher_config))
    versions = listing(cluster, "log", "ticks")[::-1]
    counts = [(24000, 0), (23999, 1), (23997, 3), (23997, 3), (23997, 4), (23997, 0)]
    assert [(version["rows"], version["marked_rows"]) for version in versions] == counts
