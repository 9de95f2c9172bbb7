"""A copy that follows a table by exports tells a corrected hour from a new one of the same name."""

import pyarrow.parquet as pq
import pytest

from support.exports import exported, hour, rewritten_by_symbol, rows_of
from support.publishing import names, refusal, values, write


def cut(cluster, tmp_path):
    cluster.run("compact", "a")
    cluster.publish("a", "--delete-where=x = 21")
    return "a"


def rewritten(cluster, tmp_path):
    token = cluster.host.query("FROM a")["versions"]["a"]
    other = hour(tmp_path / "rewrite/other.parquet", 1, x=12)
    cluster.publish("a", other, "--remove=1.parquet", f"--based-on={token}")
    return "a"


def passed_on(cluster, tmp_path):
    cluster.run("compact", "a", "--sort-by=x")
    cluster.publish("b", exported(cluster, "a", tmp_path / "hop"))
    cluster.run("compact", "b")
    return "b"


@pytest.mark.parametrize("step", [cut, rewritten, passed_on])
def test_a_correction_is_known_whatever_became_of_its_file(cluster, tmp_path, step):
    cluster.publish("a", hour(tmp_path / "1.parquet", 1))
    cluster.publish("copy", exported(cluster, "a", tmp_path / "first"))
    cluster.publish("a", hour(tmp_path / "1.parquet", 1, x=12), "--remove=1.parquet")
    cluster.publish("a", hour(tmp_path / "2.parquet", 2))
    later = exported(cluster, step(cluster, tmp_path), tmp_path / "later")
    assert "[rows_in_doubt]" in refusal(cluster, "publish", "copy", later)
    assert values(cluster, "copy") == rows_of(1)


@pytest.mark.parametrize("flags", [[], ["--sort-by=x"]])
def test_an_hour_that_is_empty_each_day_holds_up_no_archive(cluster, tmp_path, flags):
    for day in (1, 2, 3):
        lake = tmp_path / f"day{day}"
        morning = hour(lake / "a.parquet", 2 * day)
        pq.write_table(pq.read_table(morning)[:0], lake / "b.parquet")
        hour(lake / "c.parquet", 2 * day + 1)
        cluster.publish("today", lake, "--replace-all")
        cluster.run("compact", "today", *flags)
        if day == 2:
            cluster.publish("today", "--delete-where=x = 51")
        if day == 3:
            cluster.publish("archive", "--remove", names(cluster, "archive")[0])
        out = exported(cluster, "today", tmp_path / f"out{day}")
        if day > 1:  # Its parts have the names of earlier ones, which they may correct.
            assert "--allow-duplicates`" in refusal(cluster, "publish", "archive", out)
        cluster.publish("archive", out, "--allow-duplicates")
    assert values(cluster, "archive") == [40, 41, 50, *rows_of(6, 7)]


def rewrite_by_symbol(cluster, tmp_path):
    for n in range(3):
        write(tmp_path / f"lake/{n}.parquet", sym=range(3), x=[10 * n + s for s in range(3)])
        write(tmp_path / f"by/s{n}.parquet", sym=[n] * 3, x=[10 * h + n for h in range(3)])
    basis = cluster.publish("t", tmp_path / "lake")
    return cluster.publish("t", tmp_path / "by", "--replace-all", "--based-on", basis)


def test_a_table_that_takes_back_one_of_its_own_files_goes_on_with_its_job(cluster, tmp_path):
    before = rewrite_by_symbol(cluster, tmp_path)
    cluster.publish("t", "--delete-where=x = 11")
    out = exported(cluster, "t", tmp_path / "out", "--at", before, "--where=sym = 1")
    cluster.publish("t", out / "s1.parquet", "--remove=s1.parquet")
    cluster.publish("t", write(tmp_path / "lake/new.parquet", sym=[0], x=[99]).parent)
    assert values(cluster, "t") == [0, 1, 2, 10, 11, 12, 20, 21, 22, 99]


def test_a_copy_that_took_both_halves_of_a_rewrite_takes_its_folder(cluster, tmp_path):
    rewrite_by_symbol(cluster, tmp_path)
    for number, flags in enumerate([["--where=sym <= 1"], ["--where=sym > 1"], []]):
        cluster.run("export", "t", tmp_path / f"out{number}", *flags)
        cluster.publish("copy", tmp_path / f"out{number}")
    cluster.publish("copy", tmp_path / "lake")
    assert len(values(cluster, "copy")) == 9


@pytest.mark.parametrize("hops", [1, 2])
def test_one_file_of_an_export_stands_for_none_of_its_rewrites_inputs(cluster, tmp_path, hops):
    lake = rewritten_by_symbol(cluster, "t", tmp_path, 3)
    first, *rest = sorted(exported(cluster, "t", tmp_path / "export").iterdir())
    cluster.publish("copy1", first)
    cluster.publish("copy2", exported(cluster, "copy1", tmp_path / "hop"))
    copy = f"copy{hops}"
    for source in (lake, *(lake / f"{number}.parquet" for number in (0, 7, 19))):
        assert "[rows_in_doubt]" in refusal(cluster, "publish", copy, source)
    later = pq.read_table(hour(tmp_path / "later.parquet", 23)).to_pydict() | {"sym": [0, 0]}
    cluster.publish(copy, write(tmp_path / "later.parquet", later))
    for files in (rest[:1], [first, *rest[1:]]):
        cluster.publish(copy, *files)
    cluster.publish(copy, lake)
    assert values(cluster, copy) == sorted(values(cluster, "t") + rows_of(23))


def test_one_file_of_a_wide_rewrite_does_not_double_an_input(cluster, tmp_path):
    lake = rewritten_by_symbol(cluster, "t", tmp_path, 20)
    cluster.publish("copy", lake / "7.parquet")
    for file in exported(cluster, "t", tmp_path / "export").iterdir():
        assert "[rows_in_doubt]" in refusal(cluster, "publish", "copy", file)


@pytest.mark.parametrize("step", ["compact", "remove", "empty output"])
def test_a_whole_export_is_whole_whatever_became_of_the_outputs(cluster, tmp_path, step):
    if step == "empty output":
        rows = pq.read_table(write(tmp_path / "by/z.parquet", sym=[0], x=[0]))
        pq.write_table(rows[:0], tmp_path / "by/z.parquet")
    rewrite_by_symbol(cluster, tmp_path)
    if step == "remove":
        cluster.publish("t", "--remove=s1.parquet")
    else:
        cluster.publish("t", write(tmp_path / "lake/new.parquet", sym=[0], x=[99]))
        cluster.run("compact", "t", "--max-row-groups=2" if step == "compact" else "--where=true")
    cluster.publish("copy", exported(cluster, "t", tmp_path / "export"))
    cluster.publish("copy", tmp_path / "lake")
    assert values(cluster, "copy") == values(cluster, "t")


@pytest.mark.parametrize("hops", [1, 2])
@pytest.mark.parametrize(("merged", "back_to"), [(False, 1), (True, 1), (True, 2)])
def test_a_deletion_that_was_rolled_back_is_not_missing_in_silence(
    cluster, tmp_path, merged, back_to, hops
):
    for number in (0, 1):
        write(tmp_path / f"lake/{number}.parquet", x=range(10 * number, 10 * number + 3))
    cluster.publish("a", tmp_path / "lake")
    if merged:
        cluster.run("compact", "a")
    cluster.publish("a", "--delete-where=x = 1")
    cluster.publish("copy1", exported(cluster, "a", tmp_path / "first"))
    cluster.publish("copy2", exported(cluster, "copy1", tmp_path / "hop"))
    copy = f"copy{hops}"
    cluster.publish(copy, tmp_path / "lake")
    assert values(cluster, copy) == [0, 2, 10, 11, 12]
    cluster.run("rollback", "a", back_to)
    job = ("publish", copy, exported(cluster, "a", tmp_path / "second"))
    assert "--replace-all" in refusal(cluster, *job)
    cluster.run(*job, "--replace-all")
    assert values(cluster, copy) == values(cluster, "a")


@pytest.mark.parametrize("step", ["--delete-where=sym = 1", "--remove=1s.parquet"])
def test_a_wide_rewrite_that_lost_an_output_lists_every_input(cluster, tmp_path, step):
    lake = rewritten_by_symbol(cluster, "t", tmp_path, 20)
    cluster.publish("t", step)
    cluster.publish("copy", exported(cluster, "t", tmp_path / "export"))
    cluster.publish("copy", lake)
    assert values(cluster, "copy") == values(cluster, "t")


@pytest.mark.parametrize("step", ["deletion", "rewrite", "rewrite under its name"])
@pytest.mark.parametrize("began", [False, True])
@pytest.mark.parametrize("sort", [[], ["--sort-by=x"]])
def test_a_correction_that_was_rolled_back_does_not_stay_in_a_copy(
    cluster, tmp_path, step, began, sort
):
    cluster.publish("t", write(tmp_path / "a.parquet", x=[3, 2, 1]), *sort)
    if began:
        cluster.publish("copy", exported(cluster, "t", tmp_path / "first"))
    if step == "deletion":
        cluster.publish("t", write(tmp_path / "b.parquet", x=[20]), "--delete-where=x = 2")
        cluster.run("compact", "t")
    else:
        fix = write(tmp_path / f"{'b' if step == 'rewrite' else 'a'}.parquet", x=[1, 3, 3])
        cluster.publish("t", fix, "--replace-all", "--based-on=1")
    cluster.publish("copy", exported(cluster, "t", tmp_path / "second"), "--replace-all")
    cluster.run("rollback", "t", 1)
    job = ("publish", "copy", exported(cluster, "t", tmp_path / "third"))
    refusal(cluster, *job)
    cluster.run(*job, "--replace-all")
    cluster.run(*job)
    assert values(cluster, "copy") == [1, 2, 3]


def test_an_export_of_a_split_compaction_makes_a_new_table(shared_cluster, tmp_path):
    for numbers in (range(5), [5]):
        for x in numbers:
            write(tmp_path / f"lake/{x}.parquet", x=[x])
        shared_cluster.publish("pieces", tmp_path / "lake")
        shared_cluster.run("compact", "pieces")
    fixed = write(tmp_path / "2.parquet", x=[22])
    shared_cluster.publish("pieces", fixed, "--replace=2.parquet", "--split-compacted")
    shared_cluster.run("export", "pieces", tmp_path / "out")
    done = shared_cluster.run("publish", "pieces_again", tmp_path / "out", check=False)
    assert done.returncode == 0, done.stderr
    assert shared_cluster.host.rows("FROM pieces_again") == [[0], [1], [22], [3], [4], [5]]
