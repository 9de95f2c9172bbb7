"""rows_since() gives the rows of the files published since a version, whatever merged them."""

import random

import pytest

from support.publishing import write


class History:
    """Publishes files of distinct values, and knows which files each version has."""

    def __init__(self, cluster, folder, table):
        self.cluster, self.folder, self.table = cluster, folder, table
        self.versions = [{}]
        self.next_value = 0

    def note(self, token, files):
        assert int(token.split("@")[1].split("-")[0]) in (
            len(self.versions),
            len(self.versions) - 1,
        )
        if f"@{len(self.versions)}-" in token:
            self.versions.append(files)

    def publish(self, add=(), remove=()):
        files = {name: rows for name, rows in self.versions[-1].items() if name not in remove}
        for name in add:
            self.next_value += 2
            files[name] = (self.next_value, self.next_value + 1)
            write(self.folder / name, x=files[name])
        flags = [f"--remove={name}" for name in remove]
        self.note(self.cluster.publish(self.table, *(self.folder / n for n in add), *flags), files)

    def compact(self, *flags):
        self.note(self.cluster.run("compact", self.table, *flags).stdout, self.versions[-1])

    def roll_back(self, number):
        self.note(self.cluster.run("rollback", self.table, number).stdout, self.versions[number])

    def check(self, since, until):
        added = set(self.versions[until].values()) - set(self.versions[since].values())
        sql = f"SELECT x FROM rows_since('{self.table}', {since}) ORDER BY x"
        reply = self.cluster.host.query(sql, at=f"{self.table}@{until}")
        assert reply["rows"] == [[x] for rows in sorted(added) for x in rows], (since, until)


@pytest.fixture
def history(shared_cluster, tmp_path, request):
    return History(shared_cluster, tmp_path, "t" + str(abs(hash(request.node.name))))


def test_compaction_adds_no_rows_and_hides_none(history):
    for name in "abc":
        history.publish([f"{name}.parquet"])
    history.compact()
    history.publish(["d.parquet"])
    history.compact()
    for since in range(1, 7):
        history.check(since, 6)
    table = history.table
    reply = history.cluster.host.query(f"SELECT count(*), max(x) FROM rows_since('{table}', 2)")
    assert reply["rows"] == [[4, 9]] and list(reply["versions"]) == [table, f"{table}@2"]


def test_it_reads_little_of_a_deep_tree(history):
    history.publish([f"old{n}.parquet" for n in range(300)])
    history.publish(["new.parquet", "old150x.parquet"])
    history.check(1, 2)
    sql = f"SELECT sum(x) FROM rows_since('{history.table}', 1)"
    assert history.cluster.host.query(sql)["stats"]["chunks_needed"] == 2


@pytest.mark.parametrize("seed", range(2))
def test_any_two_versions_of_a_random_history(history, seed):
    draw = random.Random(seed)
    history.publish([f"first{n}.parquet" for n in range(70)])
    for step in range(10):
        names = sorted(history.versions[-1])
        match draw.choice(["append", "append", "compact", "compact", "correct", "remove"]):
            case "append":
                history.publish([f"{step}-{n}.parquet" for n in range(draw.randint(1, 3))])
            case "compact":
                history.compact()
            case "correct":
                history.publish(*[[draw.choice(names)]] * 2)
            case "remove":
                history.publish(remove=[draw.choice(names)])
    history.roll_back(3)
    for until in range(1, len(history.versions)):
        for since in range(1, until + 1):
            history.check(since, until)


@pytest.mark.parametrize("flags", [["--sort-by=-x"], ["--sort-by=x % 2", "--row-group-rows=2"]])
def test_a_resort_adds_no_rows_and_hides_none(history, flags):
    for name in "abc":
        history.publish([f"{name}.parquet"])
    history.compact(*flags)
    history.publish(["d.parquet"])
    history.compact("--sort-by=x")
    assert len(history.versions) == 7
    for since in range(1, 7):
        history.check(since, 6)


def test_deleted_rows_never_come_back(history):
    cluster, table = history.cluster, history.table
    for name in "abc":
        history.publish([f"{name}.parquet"])
    cluster.publish(table, "--delete-where=x IN (2, 4)")
    sql = f"SELECT x FROM rows_since('{table}', 1) ORDER BY x"
    assert cluster.host.rows(sql) == [[5], [6], [7]]
    cluster.run("compact", table, "--sort-by=x")
    assert cluster.host.rows(sql) == [[5], [6], [7]]
    cluster.publish(table, "--delete-where=x = 6")
    assert "EXCEPT ALL" in cluster.host.run("query", sql, check=False).stderr


@pytest.mark.parametrize("merge", [[], ["--sort-by=x"]])
def test_a_rollback_past_a_merge_repeats_no_file_that_kept_its_rows(history, merge):
    cluster, table = history.cluster, history.table
    for name in "abc":
        history.publish([f"{name}.parquet"])
    history.compact(*merge)
    cluster.publish(table, "--delete-where=x = 6")
    cluster.run("rollback", table, 3)
    failed = cluster.host.run("query", f"FROM rows_since('{table}', 5)", check=False)
    assert failed.returncode != 0 and "EXCEPT ALL" in failed.stderr
    assert cluster.host.rows(f"FROM rows_since('{table}', 4)") == []
    assert cluster.host.rows(f"FROM rows_since('{table}', 2) ORDER BY x") == [[6], [7]]
