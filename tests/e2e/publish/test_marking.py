"""Deleted rows that are marked in the version, and all that must not bring them back."""

import pyarrow.parquet as pq
import pytest

from support.publishing import listing, lose_token, names, refusal, write


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture
def table(cluster, request, tmp_path):
    """x is 0 to 29, in three files."""
    name = "".join(filter(str.isalnum, request.node.name.lower()))[-60:]
    for file in range(3):
        write(tmp_path / f"lake/{file}.parquet", x=range(10 * file, 10 * file + 10))
    cluster.publish(name, tmp_path / "lake")
    return name


def mark(cluster, table, *rows):
    return cluster.publish(table, f"--delete-where=x IN {list(rows)}", "--mark")


def without(*gone):
    return [x for x in range(30) if x not in gone]


def xs(cluster, table, **options):
    return [x for (x,) in cluster.host.rows(f"SELECT x FROM {table}", **options)]


def files(cluster, table, key):
    return [file[key] for file in listing(cluster, "files", table)["files"]]


def test_marks_change_no_file_and_a_host_fetches_no_chunk(cluster, table):
    assert xs(cluster, table) == without()
    ids, fetched = files(cluster, table, "id"), cluster.host.chunk_bytes_fetched()
    mark(cluster, table, 3, 4, 25)
    assert xs(cluster, table) == without(3, 4, 25)
    assert xs(cluster, table, at=f"{table}@1") == without()
    assert cluster.host.chunk_bytes_fetched() == fetched
    assert files(cluster, table, "id") == ids
    assert files(cluster, table, "rows") == [8, 10, 9]
    assert files(cluster, table, "marked_rows") == [2, 0, 1]


def test_the_table_remembers_its_choice_even_through_a_rollback(cluster, table):
    token = mark(cluster, table, 1)
    assert mark(cluster, table, 1) == token
    cluster.run("rollback", table, "1")
    cluster.publish(table, "--delete-where=x IN (2, 12)")
    assert files(cluster, table, "marked_rows") == [1, 1, 0]
    cluster.publish(table, "--no-mark")
    cluster.publish(table, "--delete-where=x IN (2, 22)")
    assert files(cluster, table, "marked_rows") == [0, 1, 0]
    assert xs(cluster, table) == without(2, 12, 22)
    cluster.run("rollback", table, token)
    assert xs(cluster, table) == without(1)


def test_too_many_marks_erase(cluster, tmp_path):
    cluster.publish("many", write(tmp_path / "a.parquet", x=range(140_000)))
    cluster.publish("many", "--delete-where=x % 2 = 0", "--mark")
    assert files(cluster, "many", "marked_rows") == [0]
    assert cluster.host.rows("SELECT count(*), min(x % 2) FROM many") == [[70_000, 1]]


@pytest.mark.parametrize("flags", [None, [], ["--sort-by=x"]], ids=str)
def test_a_file_whose_last_row_is_marked_is_gone(cluster, table, tmp_path, flags):
    if flags is not None:
        cluster.run("compact", table, *flags)
    mark(cluster, table, 0, 10)
    mark(cluster, table, *range(11, 20))
    cluster.publish(table, tmp_path / "lake")
    cluster.publish(table, write(tmp_path / "1.parquet", x=[99]))
    assert xs(cluster, table) == [*without(0, *range(10, 20)), 99]


def test_erase_writes_the_chosen_files_again(cluster, table):
    mark(cluster, table, 3, 25)
    ids = files(cluster, table, "id")
    assert listing(cluster, "erase", table, "--dry-run")["erased_rows"] == 2
    cluster.run("erase", table, "--where=x < 15")
    assert files(cluster, table, "marked_rows") == [0, 0, 1]
    assert [id in ids for id in files(cluster, table, "id")] == [False, True, True]
    token = cluster.run("erase", table).stdout
    assert cluster.run("erase", table).stdout == token
    assert files(cluster, table, "marked_rows") == [0, 0, 0]
    assert names(cluster, table) == ["0.parquet", "1.parquet", "2.parquet"]
    assert xs(cluster, table) == without(3, 25)


@pytest.mark.parametrize("flags", [None, [], ["--sort-by=x"]], ids=str)
def test_an_export_has_no_marked_row(cluster, table, tmp_path, flags):
    if flags is not None:
        cluster.run("compact", table, *flags)
    cluster.run("export", table, tmp_path / "before")
    cluster.publish(f"{table}2", tmp_path / "before")
    mark(cluster, table, 3, 25)
    cluster.run("export", table, tmp_path / "out")
    assert pq.read_table(tmp_path / "out").to_pydict() == {"x": without(3, 25)}
    assert not list((tmp_path / "out").glob(".*"))
    assert "name_in_use" in refusal(cluster, "publish", f"{table}2", tmp_path / "out")


def test_a_restore_keeps_the_marks(cluster, table, make_cluster, tmp_path):
    token = mark(cluster, table, 3, 25)
    cluster.run("backup", tmp_path / "backup", table)
    other = make_cluster()
    other.run("restore", tmp_path / "backup")
    assert xs(other, table, at=token) == without(3, 25)


@pytest.mark.parametrize("flags", [[], ["--sort-by=x"]], ids=str)
def test_the_pieces_of_a_merged_file_lack_its_marked_rows(cluster, table, tmp_path, flags):
    cluster.run("compact", table, *flags)
    mark(cluster, table, 3, 14, 25)
    fixed = write(tmp_path / "1.parquet", x=[99])
    cluster.publish(table, fixed, "--replace=1.parquet")
    assert xs(cluster, table) == [*without(3)[:9], 99, *without(25)[20:]]


def test_replacing_a_file_with_itself_brings_its_rows_back(cluster, table, tmp_path):
    mark(cluster, table, 3, 14)
    cluster.publish(table, tmp_path / "lake/1.parquet", "--replace=1.parquet")
    assert xs(cluster, table) == without(3)


@pytest.mark.parametrize("then", ["files", "erase", "compact"])
def test_a_replacement_from_before_the_marks_fails(cluster, table, tmp_path, then):
    def stage(file, *flags):
        cluster.run("publish", table, *flags, "--stage", tmp_path / file)
        return tmp_path / file

    again = write(tmp_path / "again.parquet", x=range(9, -1, -1))
    marked = stage("a", again, "--replace=0.parquet")
    unmarked = stage("b", write(tmp_path / "1.parquet", x=[99]), "--replace=1.parquet")
    removal = stage("c", "--remove=2.parquet")
    mark(cluster, table, 3, 25)
    done = cluster.run(then, table, check=False)  # `erase` reports the lists' files afterwards.
    assert done.stdout and done.returncode == (3 if then == "erase" else 0), done.stderr
    assert "file_replaced" in refusal(cluster, "commit", marked)
    for scope in ("--replace=0.parquet", "--replace-all"):
        assert "start again" in refusal(cluster, "publish", table, again, scope, "--based-on=1")
    cluster.run("commit", unmarked)
    cluster.run("commit", removal)
    assert xs(cluster, table) == [*without(3)[:9], 99]


def test_a_staged_deletion_adds_to_later_marks(cluster, table, tmp_path):
    cluster.run("publish", table, "--delete-where=x = 1", "--mark", "--stage", tmp_path / "list")
    mark(cluster, table, 2)
    cluster.run("commit", tmp_path / "list")
    assert xs(cluster, table) == without(1, 2)
    assert files(cluster, table, "marked_rows") == [2, 0, 0]


def test_a_retry_from_before_the_marks_does_not_undo_them(cluster, table, tmp_path):
    fix = ["publish", table, write(tmp_path / "0.parquet", x=[-2, -1]), "--replace=0.parquet"]
    lose_token(cluster, *fix)
    mark(cluster, table, -2)
    assert "retry_undone" in refusal(cluster, *fix)
    assert xs(cluster, table) == [-1, *range(10, 30)]
