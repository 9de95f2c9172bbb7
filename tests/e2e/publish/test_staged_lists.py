"""A job that stages and commits again and again changes all of its tables or none, each time."""

import shutil

import pytest

from support.publishing import refusal, values, write


class Job:
    def __init__(self, cluster, folder, name):
        self.cluster, self.folder = cluster, folder
        self.tables = [f"{side}_{name}" for side in "ab"]
        self.lists = [folder / f"{side}.staged" for side in "ab"]

    def file(self, side, *rows):
        return write(self.folder / f"{side}/{rows[0]}.parquet", x=list(rows))

    def stage(self, side, *arguments, **options):
        flags = ("--stage", self.lists[side])
        return self.cluster.run("publish", self.tables[side], *arguments, *flags, **options)

    def hour(self, x):
        for side in (0, 1):
            self.stage(side, self.file(side, x))
        return self.cluster.run("commit", *self.lists)

    def rows(self):
        return [values(self.cluster, table) for table in self.tables]


@pytest.fixture
def job(shared_cluster, tmp_path, request):
    name = "".join(filter(str.isalnum, request.node.name.lower()))[-50:]
    return Job(shared_cluster, tmp_path, name)


def test_a_repeat_is_applied_whichever_tables_it_changed_before(job):
    job.hour(1)
    for turn, sides in enumerate([[1], [1], [0], [0, 1], [], [1]], 100):
        for side in sides:
            job.cluster.publish(job.tables[side], job.file(side, turn))
        for side in (0, 1):
            job.stage(side, "--delete-where=x >= 100")
        assert "earlier attempt" not in job.cluster.run("commit", *job.lists).stderr
        assert job.rows() == [[1], [1]]


def test_a_failed_stage_leaves_no_list(job):
    job.stage(0, job.file(0, 9))
    assert job.stage(0, job.folder / "absent.parquet", check=False).returncode == 1
    job.stage(1, job.file(1, 10))
    assert "a.staged" in refusal(job.cluster, "commit", *job.lists)


@pytest.mark.parametrize("between", ["nothing", "compact", "rollback", "replace-all"])
def test_a_used_list_is_refused_beside_a_fresh_one(job, between):
    job.hour(8)
    job.hour(9)
    for side, table in enumerate(job.tables):
        match between:
            case "compact":
                job.cluster.run("compact", table)
                job.cluster.run("expire", table, "--keep-last=1", "--older-than=0s")
            case "rollback":
                job.cluster.run("rollback", table, 1)
            case "replace-all":
                job.cluster.publish(table, job.file(side, 7), "--replace-all")
    job.stage(1, job.file(1, 10))
    copy = shutil.copy(job.lists[0], job.folder / "copy")
    elsewhere = f"--state-dir={job.folder / 'state'}"
    message = refusal(job.cluster, "commit", copy, job.lists[1], elsewhere)
    assert f"already used {copy}, but not {job.lists[1]}" in message
    job.hour(10)
    assert [rows[-1] for rows in job.rows()] == [10, 10]


def test_a_list_that_changed_nothing_is_used_up_too(job):
    job.hour(8)
    for x in (9, 10):
        job.stage(0, job.folder / "0")
        job.stage(1, job.file(1, x))
        job.cluster.run("commit", *job.lists)
    job.stage(1, job.file(1, 11))
    assert "list_used" in refusal(job.cluster, "commit", *job.lists)
    assert job.rows() == [[8], [8, 9, 10]]


def test_two_lists_of_one_table(job):
    job.tables[1] = job.tables[0]
    job.stage(0, job.file(0, 1))
    job.stage(1, job.file(1, 2))
    tokens = job.cluster.run("commit", *job.lists).stdout
    assert job.cluster.run("commit", *job.lists).stdout == tokens
    job.stage(1, job.file(1, 4))
    assert "list_used" in refusal(job.cluster, "commit", *job.lists)
    flags = [f"--staged={path}" for path in job.lists]
    assert "list_used" in refusal(job.cluster, "publish", job.tables[0], *flags)


@pytest.mark.parametrize("side", [0, 1])
def test_a_repeat_makes_a_dropped_table_anew(job, side):
    job.hour(1)
    job.cluster.run("drop", job.tables[side])
    job.hour(1)
    assert job.rows() == [[1], [1]]


def test_if_latest_holds_for_a_table_that_has_nothing_left_to_change(job):
    job.hour(1)
    file = job.file(0, 2)
    job.stage(0, file, "--if-latest=1")
    job.stage(1, job.file(1, 2))
    job.cluster.publish(job.tables[0], file)
    assert "no longer the latest" in refusal(job.cluster, "commit", *job.lists)


def test_a_list_of_a_quiet_hour_is_refused_beside_a_fresh_one(job):
    for _ in range(2):
        job.hour(1)
    job.cluster.run("commit", *job.lists)
    job.stage(0, job.file(0, 2))
    assert "list_used" in refusal(job.cluster, "commit", *job.lists)
    job.hour(2)
    assert job.rows() == [[1, 2], [1, 2]]
