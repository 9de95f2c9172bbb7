"""Appends, corrections, retries, rollback and expiry, one command at a time."""

import pytest

from harness.program import run
from harness.tokens import number_of
from support.publishing import listing, names, refusal, start, values, write


@pytest.fixture
def table(request):
    return request.node.name.removeprefix("test_")


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture
def file(tmp_path):
    """file("a", 1, 2) makes a.parquet, in a folder of its own."""
    return lambda name, *xs: write(tmp_path / f"{name}{xs}" / f"{name}.parquet", x=list(xs))


def test_append_remove_and_replace_all(cluster, table, file):
    done = cluster.run("publish", table.upper(), file("a", 1), file("b", 2))
    first = done.stdout.strip()
    assert (done.stdout, done.stderr) == (first + "\n", "") and first.startswith(f"{table}@1-")
    cluster.publish(table, file("c", 3))
    cluster.publish(table, "--remove", "a.parquet", file("a", 10))
    assert cluster.host.rows(f"FROM {table}") == [[10], [2], [3]]
    cluster.publish(table, "--remove", "b.parquet")
    assert names(cluster, table) == ["a.parquet", "c.parquet"]
    cluster.publish(table, file("a", 7), "--replace-all")
    assert values(cluster, table) == [7]
    assert values(cluster, table, at=first) == [1, 2]

    log = listing(cluster, "log", table)
    assert [(v["operation"], v["rows"]) for v in log] == [
        ("replace-all", 1),
        ("remove", 2),
        ("replace", 3),
        ("append", 3),
        ("append", 2),
    ]
    assert log[-1]["token"] == first and log[-1]["publisher"] == "publisher"
    assert first in cluster.run("log", table).stdout
    assert table in cluster.run("tables").stdout


def test_mistakes_change_nothing(cluster, table, file, tmp_path):
    a = file("a", 1)
    cluster.publish(table, a)
    assert "--replace a.parquet" in refusal(cluster, "publish", table, file("a", 2))
    assert "typo" in refusal(cluster, "publish", table, file("b", 2), "--remove", "typo")
    assert "typo" in refusal(cluster, "publish", table, a, "--remove", "typo")
    assert "both be named" in refusal(cluster, "publish", table, file("b", 2), file("b", 3))
    assert "absent" in refusal(cluster, "publish", table, tmp_path / "absent")
    (tmp_path / "empty").mkdir()
    assert "no Parquet" in refusal(cluster, "publish", table, tmp_path / "empty", "--replace-all")
    assert "../up" in refusal(cluster, "publish", "../up", a)
    assert f"did you mean '{table}'" in refusal(cluster, "files", table + "s")
    assert "no table" in refusal(cluster, "publish", "nothing_here", "--remove", "a.parquet")
    refusal(cluster, "publish", table, code=2)
    refusal(cluster, "publish", table, "--replace-all", code=2)
    refusal(cluster, "publish", table, file("b", 2), "--based-on", "", code=2)


def test_a_repeat_never_appends_twice(cluster, table, file):
    a, b = file("a", 1), file("b", 2)
    first = cluster.publish(table, a)
    assert cluster.publish(table, a) == first
    cluster.publish(table, a, b)
    for extra in (3, 4):
        cluster.publish(table, file(f"more{extra}", extra))
        head = cluster.run("compact", table).stdout.strip()
        assert cluster.publish(table, a, b) == head
    assert values(cluster, table) == [1, 2, 3, 4]


def test_a_repeated_correction_is_harmless(cluster, table, file):
    cluster.publish(table, file("old", 1))
    correction = (file("new", 2), "--remove", "old.parquet", "--append")
    cluster.publish(table, *correction)
    head = cluster.publish(table, file("later", 3))
    assert cluster.publish(table, *correction) == head


def test_a_removed_file_can_be_published_again(cluster, table, file):
    a = file("a", 1)
    cluster.publish(table, a, file("b", 2))
    cluster.publish(table, "--remove", "a.parquet")
    cluster.publish(table, a, "--allow-duplicates")
    assert values(cluster, table) == [1, 2]
    cluster.run("compact", table)
    cluster.publish(table, "--remove", *names(cluster, table))
    assert values(cluster, table) == []
    cluster.publish(table, a, "--replace=a.parquet")
    assert values(cluster, table) == [1]


def test_an_id_commits_once_whatever_came_between(cluster, table, file):
    a = file("a", 1)
    first = cluster.publish(table, a, "--id", "hour 9")
    cluster.publish(table, file("c", 3))
    again = listing(cluster, "publish", table, a, "--id", "hour 9")
    assert (again["token"], again["outcome"]) == (first, "repeated")
    cluster.publish(table, file("a", 5), "--remove", "a.parquet")
    assert cluster.publish(table, a, "--id", "hour 9") == first
    assert values(cluster, table) == [3, 5]
    assert "hour 9" in refusal(cluster, "publish", table, file("b", 2), "--id", "hour 9")
    assert "hour 9" in refusal(cluster, "rollback", table, 1, "--id", "hour 9")


def test_a_resort_is_conditional_on_what_it_read(cluster, table, file, tmp_path):
    read = cluster.publish(table, file("a", 2, 1), file("b", 4, 3), file("c", 9))
    old = tmp_path / "old.txt"
    old.write_text(cluster.run("files", table, "--names", "--where", "x BETWEEN 2 AND 3").stdout)
    resort = (
        "publish",
        table,
        file("sorted", 1, 2, 3, 4),
        "--remove-list",
        old,
        "--before=a.parquet",
    )
    cluster.publish(table, file("b", 40), "--remove", "b.parquet")
    assert "has replaced that file" in refusal(cluster, *resort, "--based-on", read)
    assert "have changed" in refusal(
        cluster, "publish", table, file("z", 0), "--replace-all", "--based-on", read
    )
    cluster.run("rollback", table, read)
    cluster.publish(table, file("d", 10))
    assert "no longer the latest" in refusal(cluster, *resort, "--if-latest", read)
    cluster.run(*resort, "--based-on", read)
    assert names(cluster, table) == ["sorted.parquet", "c.parquet", "d.parquet"]


def test_concurrent_appends_all_land(cluster, table, file):
    files = [file(f"f{i}", i) for i in range(16)]
    running = [start(cluster, "publish", table, path) for path in files]
    outputs = [process.communicate() for process in running]
    assert [process.returncode for process in running] == [0] * 16, outputs
    assert sorted(number_of(token) for token, _ in outputs) == list(range(1, 17))
    assert values(cluster, table) == list(range(16))


def test_one_of_several_corrections_wins(cluster, table, file):
    read = cluster.publish(table, file("a", 0))
    flags = ("--remove", "a.parquet", "--based-on", read)
    running = {i: start(cluster, "publish", table, file("a", i), *flags) for i in range(1, 7)}
    errors = {i: process.communicate()[1] for i, process in running.items()}
    winners = [i for i, process in running.items() if process.returncode == 0]
    assert values(cluster, table) == winners and len(winners) == 1
    assert all("[file_replaced]" in errors[i] for i in errors if i not in winners)


def test_files_staged_apart_are_committed_together(cluster, table, tmp_path):
    lists = [tmp_path / f"{year}.staged" for year in (2025, 2026)]
    for staged in lists:
        path = write(tmp_path / f"lake/year={staged.stem}/part.parquet", x=[int(staged.stem)])
        cluster.run("publish", table, path.parent, "--base", tmp_path / "lake", "--stage", staged)
        assert "overwrite" in refusal(cluster, "publish", table, path, "--stage", path)
        path.unlink()
    cut = tmp_path / "cut.staged"
    cut.write_bytes(lists[0].read_bytes()[:-1])
    assert "cut.staged" in refusal(cluster, "publish", table, "--staged", cut)
    assert "staged for" in refusal(cluster, "publish", "other", "--staged", lists[0])

    assert number_of(cluster.publish(table, "--staged", lists[0], "--staged", lists[1])) == 1
    assert cluster.host.rows(f"FROM {table}") == [[2025, 2025], [2026, 2026]]


def test_rollback_restores_files_and_columns(cluster, table, file, tmp_path):
    cluster.publish(table, file("a", 1))
    cluster.publish(table, write(tmp_path / "b.parquet", y=["new"]), "--replace-all")
    assert number_of(cluster.run("rollback", table, 1).stdout) == 3
    assert cluster.host.rows(f"FROM {table}") == [[1]]
    cluster.run("rollback", table, f"{table}@2")
    assert cluster.host.rows(f"FROM {table}") == [["new"]]
    refusal(cluster, "rollback", table, 99)
    assert "history" in refusal(cluster, "rollback", table, f"{table}@1-{'0' * 64}")


def test_expiry_spares_recent_kept_and_latest_versions(cluster, table, file, tmp_path):
    for i in range(1, 13):
        cluster.publish(table, file("a", i), "--replace-all")

    def expire(*flags):
        return listing(cluster, "expire", table, *flags)["expired"]

    assert expire() == expire("--keep-last=1") == []
    assert expire("--older-than=0", "--dry-run") == [1, 2]
    cluster.run("keep", table, 2)
    assert expire("--older-than=0", "--keep-last=1") == [1, *range(3, 12)]
    assert values(cluster, table, at=f"{table}@2") == [2] and values(cluster, table) == [12]
    for command in (("rollback", table, 1), ("export", table, tmp_path / "out", "--at=1")):
        assert "expired" in refusal(cluster, *command, code=4)
    assert cluster.run("log", table).stdout.count(" expired ") == 10
    cluster.run("keep", table, 2, "--release")
    assert "1 version (2)" in cluster.run("expire", table, "--older-than=0", "--keep-last=1").stdout
    refusal(cluster, "expire", table, "--keep-last=0", code=2)


def test_an_append_reads_little_of_a_large_tree(cluster, table, tmp_path, make_proxy):
    shape = ("--columns=4", "--row-groups=1", "--rows=1")
    run("generate", tmp_path / "lake", "--files=4000", *shape)
    run("generate", tmp_path / "next", "--files=1", "--first-file=4000", *shape)
    cluster.publish(table, tmp_path / "lake")

    def bytes_read(*arguments):
        proxy = make_proxy(cluster.origin.address)
        cluster.run(*arguments, "--origins", proxy.address)
        return proxy.reply_bytes

    assert bytes_read("publish", table, tmp_path / "next") < bytes_read("files", table) / 8
