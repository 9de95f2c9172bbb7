"""However rows come to a table, from their first files or by any export, they go in once."""

import random
import shutil
from datetime import timedelta

import pyarrow.parquet as pq
import pytest

from support.exports import exported, hour, rewritten_by_symbol, rows_of
from support.kept.exports import write_hour
from support.kept.faults import cluster_of, unpack
from support.publishing import listing, names, refusal, values, write


@pytest.fixture
def table(request):
    return "again_" + "".join(filter(str.isalnum, request.node.name.lower()))[-40:]


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


def test_a_later_export_of_a_sorted_table_is_added_to_its_copy(cluster, table, tmp_path):
    for x, name in enumerate("ba"):
        cluster.publish(table, write(tmp_path / f"{name}.parquet", x=[x + 2, x]), "--sort-by=x")
        cluster.publish(f"{table}2", exported(cluster, table, tmp_path / name))
    assert values(cluster, f"{table}2") == [0, 1, 2, 3]


def test_the_export_of_a_compacted_copy_knows_the_first_files(cluster, table, tmp_path):
    for x, name in enumerate("ba"):
        cluster.publish(table, write(tmp_path / f"lake/{name}.parquet", x=[x + 2, x]), "--sort-by=x")  # fmt: skip
    cluster.publish(f"{table}2", exported(cluster, table, tmp_path / "first"))
    cluster.run("compact", f"{table}2")
    cluster.publish(f"{table}3", exported(cluster, f"{table}2", tmp_path / "second"))
    cluster.publish(f"{table}3", tmp_path / "lake")
    assert values(cluster, f"{table}3") == [0, 1, 2, 3]


def test_a_table_that_is_synced_from_an_export_knows_the_first_files(cluster, table, tmp_path):
    lake = tmp_path / "lake"
    for number, name in enumerate("ba"):
        cluster.publish(table, hour(lake / f"{name}.parquet", number), "--sort-by=x")
    exported(cluster, table, tmp_path / "out")
    assert len({cluster.run("sync", f"{table}2", tmp_path / "out").stdout for _ in range(2)}) == 1
    hour(lake / "c.parquet", 2)
    cluster.publish(f"{table}2", lake)
    assert values(cluster, f"{table}2") == rows_of(0, 1, 2)


def rewrite_in_two(cluster, table, folder, order="ascending"):
    """Each new file has rows of both hours."""
    rows = pq.read_table(exported(cluster, table, folder / "old")).sort_by([("x", order)])
    for odd in (0, 1):
        write(folder / f"new/{folder.name}{odd}.parquet", rows[odd::2].to_pydict())
    basis = listing(cluster, "files", table)["token"]
    removals = [f"--remove={name}" for name in names(cluster, table)]
    cluster.publish(table, folder / "new", *removals, f"--based-on={basis}")


@pytest.mark.parametrize("one_by_one", [False, True])
def test_the_export_of_a_rewritten_table_knows_the_first_files(
    cluster, table, tmp_path, one_by_one
):
    lake, copy = tmp_path / "lake", f"{table}2"
    cluster.publish(table, *(hour(lake / f"{number}.parquet", number) for number in (1, 2)))
    rewrite_in_two(cluster, table, tmp_path / "a")
    out = exported(cluster, table, tmp_path / "out")
    for path in sorted(out.iterdir()) if one_by_one else [out]:
        cluster.publish(copy, path)
    hour(lake / "3.parquet", 3)
    for paths in ([lake], list(lake.iterdir())):
        cluster.publish(copy, *paths)
        assert values(cluster, copy) == rows_of(1, 2, 3)
    assert listing(cluster, "check", copy)["findings"] == []


def test_an_export_after_a_rewrite_does_not_double_a_copy_from_before(cluster, table, tmp_path):
    cluster.publish(table, *(hour(tmp_path / f"{number}.parquet", number) for number in (1, 2)))
    for step in ("ascending", "descending"):
        cluster.publish(f"{table}{step}", exported(cluster, table, tmp_path / f"before_{step}"))
        rewrite_in_two(cluster, table, tmp_path / step, step)
        out = exported(cluster, table, tmp_path / f"after_{step}")
        assert "rows_in_doubt" in refusal(cluster, "publish", f"{table}{step}", out)


@pytest.mark.parametrize("flags", [[], ["--sort-by=x"]])
def test_a_merged_export_is_left_out_only_where_all_its_parts_are(cluster, table, tmp_path, flags):
    files = [hour(tmp_path / f"{number}.parquet", number) for number in (1, 2, 3)]
    for name, count in ((table, 3), (f"{table}all", 3), (f"{table}some", 2)):
        cluster.publish(name, *files[:count])
    cluster.run("compact", table, *flags)
    cluster.publish(table, hour(tmp_path / "z.parquet", 4))
    out = exported(cluster, table, tmp_path / "out")
    cluster.publish(f"{table}all", out)
    assert values(cluster, f"{table}all") == rows_of(1, 2, 3, 4)
    assert "may have some of its rows" in refusal(cluster, "publish", f"{table}some", out)


@pytest.mark.parametrize("change", ["deletion", "correction"])
@pytest.mark.parametrize("later", ["a", "c"])
def test_a_file_that_has_changed_is_not_taken_for_its_earlier_export(
    cluster, table, tmp_path, change, later
):
    cluster.publish(table, hour(tmp_path / "b.parquet", 1), "--sort-by=x")
    cluster.publish(f"{table}2", exported(cluster, table, tmp_path / "first"))
    if change == "deletion":
        cluster.publish(table, "--delete-where=x = 11")
    else:
        cluster.publish(table, hour(tmp_path / "b.parquet", 1, 12), "--remove=b.parquet")
    cluster.publish(table, hour(tmp_path / f"{later}.parquet", 2))
    message = refusal(
        cluster, "publish", f"{table}2", exported(cluster, table, tmp_path / "second")
    )
    assert "b.parquet" in message


def test_exports_of_two_tables_with_the_same_names_both_go_in(cluster, table, tmp_path):
    for side, x in (("left", 98), ("right", 99)):
        for number, name in enumerate("ba"):
            cluster.publish(f"{table}{side}", hour(tmp_path / f"{name}.parquet", number, x))
        out = exported(cluster, f"{table}{side}", tmp_path / "all" / side)
        cluster.publish(table, out, "--base", tmp_path / "all")
    assert values(cluster, table) == [0, 0, 10, 10, 98, 98, 99, 99]


def test_other_rows_that_carry_an_exports_list_are_other_data(cluster, table, tmp_path):
    cluster.publish(table, hour(tmp_path / "a.parquet", 1), "--sort-by=x")
    path = exported(cluster, table, tmp_path / "out") / "a.parquet"
    entries = {k: v for k, v in pq.read_metadata(path).metadata.items() if k.startswith(b"lacuna")}
    assert b"lacuna.provenance" in entries
    other = pq.read_table(hour(tmp_path / "b.parquet", 1, 12)).replace_schema_metadata(entries)
    pq.write_table(other, tmp_path / "b.parquet")
    cluster.publish(table, tmp_path / "b.parquet")
    assert values(cluster, table) == [10, 10, 11, 12]


def test_a_file_that_an_earlier_release_took_out_of_its_folder_is_not_doubled(
    cluster, table, tmp_path
):
    write(tmp_path / "lake/n=1.5/a.parquet", x=[1])
    write(tmp_path / "out/n-1.5/a.parquet", x=[1], n=[1.5])
    cluster.publish(table, tmp_path / "out")
    assert "--remove n-1.5/a.parquet" in refusal(cluster, "publish", table, tmp_path / "lake")


@pytest.mark.parametrize("seed", range(12))
def test_a_copy_follows_its_table_by_exports_and_then_by_its_folder(cluster, table, tmp_path, seed):
    draw, lake, copy = random.Random(seed), tmp_path / "lake", f"{table}2"
    folder = ["", "day=2027-01-0{}", "v=1.{}", "n={}"][seed % 4]
    flags = ["--sort-by=x"] if seed % 3 else []
    for number, name in enumerate(draw.sample("abcdefg", 5)):
        hour(lake / folder.format(9 - number // 2) / f"{name}.parquet", number)
        cluster.publish(table, lake, *flags)
        out = exported(cluster, table, tmp_path / f"out{number}")
        cluster.publish(copy, out)
        assert values(cluster, copy) == rows_of(*range(number + 1))
        compacted = draw.choice([None, table, copy])
        if compacted:
            cluster.run("compact", compacted)
    token = cluster.publish(table, lake)
    assert cluster.publish(table, exported(cluster, table, tmp_path / "own")) == token
    shutil.rmtree(out)
    cluster.publish(f"{table}3", exported(cluster, copy, out))
    hour(lake / folder.format(1) / "z.parquet", 5)
    for name in (copy, f"{table}3"):
        cluster.publish(name, lake)
        assert values(cluster, name) == rows_of(*range(6))
        assert listing(cluster, "check", name)["findings"] == []


def test_an_export_with_durations_knows_its_files(cluster, table, tmp_path):
    for x, sym in enumerate(("0700", "0005")):
        write(tmp_path / f"lake/sym={sym}/p.parquet", x=[x], lag=[timedelta(x)])
    cluster.publish(table, tmp_path / "lake")
    out = exported(cluster, table, tmp_path / "out")
    for name in (table, f"{table}2"):
        for folder in (out, tmp_path / "lake"):
            cluster.publish(name, folder)
        assert values(cluster, name) == [0, 1]


def test_tables_that_an_earlier_release_made_from_exports_know_the_merged_files(tmp_path):
    lake = unpack("4b03eac-exports", tmp_path) / "lake"
    with cluster_of(tmp_path) as cluster:
        for table in ("flat", "dated", "twice"):
            for number in (3, 4):
                write_hour(lake, table, number)
                cluster.publish(table, lake / table)
                assert values(cluster, table)[::2] == list(range(1, number + 1))

        # That export wrote its file again, and so lost the list of its parts.
        cluster.publish("anew", lake / "untold_export")
        later = write_hour(lake, "untold", 3)
        for table in ("untold", "anew"):
            assert "rows_in_doubt" in refusal(cluster, "publish", table, lake / "untold")
            cluster.publish(table, later, "--base", lake / "untold")
            assert values(cluster, table)[::2] == [1, 2, 3]


def test_a_correction_does_not_go_in_beside_its_hour_when_the_export_numbers_it(
    cluster, table, tmp_path
):
    for number in (8, 9):
        cluster.publish(table, write(tmp_path / f"{number}.parquet", x=[number]))
    cluster.publish(f"{table}2", exported(cluster, table, tmp_path / "first"))
    cluster.publish(table, write(tmp_path / "10.parquet", x=[10]))
    cluster.publish(table, write(tmp_path / "8.parquet", x=[80]), "--remove=8.parquet")
    out = exported(cluster, table, tmp_path / "second")
    assert "'8.parquet'" in refusal(cluster, "publish", f"{table}2", out)


@pytest.mark.parametrize("folders", ["ab", "ba"])
def test_two_exports_of_a_table_in_one_command_double_nothing(cluster, table, tmp_path, folders):
    cluster.publish(table, *(hour(tmp_path / f"{number}.parquet", number) for number in (1, 2)))
    exported(cluster, table, tmp_path / "all" / folders[0])
    cluster.run("compact", table)
    exported(cluster, table, tmp_path / "all" / folders[1])
    for paths in ([tmp_path / "all"], [tmp_path / "all/a", tmp_path / "all/b"]):
        assert "rows_in_doubt" in refusal(cluster, "publish", f"{table}2", *paths)


@pytest.mark.parametrize("how", ["plain", "sorted", "merged"])
def test_a_file_that_lost_other_rows_is_not_taken_for_its_earlier_export(
    cluster, table, tmp_path, how
):
    files = [write(tmp_path / f"{n}.parquet", x=range(10 * n, 10 * n + 5)) for n in (0, 1)]
    cluster.publish(table, *files, *(["--sort-by=x"] if how == "sorted" else []))
    cluster.publish(table, "--delete-where=x = 2")
    cluster.publish(f"{table}2", exported(cluster, table, tmp_path / "first"))
    cluster.run("rollback", table, 1)
    cluster.publish(table, "--delete-where=x = 3")
    if how == "merged":
        cluster.run("compact", table)
    refusal(cluster, "publish", f"{table}2", exported(cluster, table, tmp_path / "second"))


def test_merged_exports_in_folders_of_their_own_all_go_in(cluster, table, tmp_path):
    for day in range(3):
        for number in range(2):
            write(tmp_path / f"in/sub/{number}.parquet", x=[10 * day + number])
        cluster.publish(table, tmp_path / "in", "--replace-all")
        cluster.run("compact", table)
        exported(cluster, table, tmp_path / f"archive/d{day}")
        cluster.publish(f"{table}2", tmp_path / "archive")
    assert values(cluster, f"{table}2") == [0, 1, 10, 11, 20, 21]


def test_the_inputs_of_a_wide_rewrite_are_shared_out_among_its_exports(cluster, table, tmp_path):
    lake, count = tmp_path / "lake", 60
    for n in range(count):
        write(lake / f"{n:02}.parquet", x=[n, 100 + n])
        write(tmp_path / f"new/s{n:02}.parquet", x=[100 + n, (n + 1) % count])
    cluster.publish(table, lake)
    cluster.publish(table, tmp_path / "new", "--replace-all", "--based-on=1")
    out = exported(cluster, table, tmp_path / "out")
    assert all(
        len(pq.read_metadata(path).metadata[b"lacuna.provenance"]) < 500 for path in out.iterdir()
    )
    for folder in (out, lake):
        cluster.publish(f"{table}2", folder)
        assert values(cluster, f"{table}2") == values(cluster, table)


@pytest.mark.parametrize("merges", [False, True])
def test_a_file_that_was_removed_from_a_copy_stays_out_when_it_is_written_again(
    cluster, table, tmp_path, merges
):
    copy = f"{table}_copy"
    cluster.publish(table, *(write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2)))
    cluster.run("export", table, tmp_path / "first")
    cluster.publish(copy, tmp_path / "first")
    cluster.publish(copy, "--remove=1.parquet", *["--remove=2.parquet"] * merges)
    if merges:
        cluster.run("compact", table)
    cluster.publish(table, write(tmp_path / "3.parquet", x=[3], added=[0]))
    cluster.run("export", table, tmp_path / "second")
    if merges:
        assert "[rows_in_doubt]" in refusal(cluster, "publish", copy, tmp_path / "second")
    else:
        cluster.publish(copy, tmp_path / "second")
    assert values(cluster, copy) == ([] if merges else [2, 3])


def test_the_second_of_two_equal_files_is_not_lost_from_a_later_export(cluster, table, tmp_path):
    copy = f"{table}2"
    cluster.publish(table, write(tmp_path / "1.parquet", x=[1]))
    for night in ("a", "b"):
        cluster.publish(copy, exported(cluster, table, tmp_path / "all" / night).parent)
    cluster.publish(f"{table}3", tmp_path / "all/a")
    cluster.publish(table, write(tmp_path / "2.parquet", x=[1]), "--allow-duplicates")
    job = ("publish", f"{table}3", exported(cluster, table, tmp_path / "out"))
    assert "--allow-duplicates" in refusal(cluster, *job)
    for flags in (["--allow-duplicates"], []):
        cluster.run(*job, *flags)
        assert values(cluster, f"{table}3") == [1, 1]
    cluster.publish(f"{table}3", "--remove=2.parquet")
    cluster.run(*job)
    assert values(cluster, f"{table}3") == values(cluster, copy) == [1]


@pytest.mark.parametrize("hops", [1, 2])
@pytest.mark.parametrize("symbols", [3, 20])
def test_a_part_of_a_rewrite_stands_for_none_of_its_inputs(cluster, table, tmp_path, symbols, hops):
    lake = rewritten_by_symbol(cluster, table, tmp_path, symbols)
    copy = f"{table}1"
    part = exported(cluster, table, tmp_path / "e", "--where=sym = 1")
    cluster.publish(copy, part)
    if hops == 2:
        first, copy = copy, f"{table}2"
        cluster.publish(copy, exported(cluster, first, tmp_path / "f"))
    for source in (lake, *(lake / f"{number}.parquet" for number in (0, 7, 19))):
        assert "[rows_in_doubt]" in refusal(cluster, "publish", copy, source)
    assert len(values(cluster, copy)) == 20
    cluster.publish(copy, lake, "--replace-all")
    assert values(cluster, copy) == values(cluster, table)


@pytest.mark.parametrize("symbols", [3, 20])
def test_the_rest_of_a_rewrite_makes_its_part_whole(cluster, table, tmp_path, symbols):
    lake, copy = rewritten_by_symbol(cluster, table, tmp_path, symbols), f"{table}1"
    for number, flags in enumerate((["--where=sym = 1"], ["--where=sym <= 1"], [])):
        out = exported(cluster, table, tmp_path / f"e{number}", *flags)
        if (symbols, number) == (20, 1):  # Neither file lists all the inputs.
            assert "[rows_in_doubt]" in refusal(cluster, "publish", copy, out)
        else:
            cluster.publish(copy, out)
    cluster.publish(copy, lake)
    assert values(cluster, copy) == values(cluster, table)


@pytest.mark.parametrize("merged", [False, True])
@pytest.mark.parametrize("value", ["NULL", "1.5"])
def test_an_earlier_export_that_took_in_its_folders_values_stays_out(
    cluster, table, tmp_path, value, merged
):
    """0.2.0 wrote such files, with no provenance."""
    stored = None if value == "NULL" else 1.5
    for x in (1, 2):
        write(tmp_path / f"lake/day=5/k={value}/{x}.parquet", x=[x])
        write(tmp_path / f"out/day-5/k-{value}/{x}.parquet", x=[x], day=[5], k=[stored])
    cluster.publish(table, tmp_path / "lake")
    if merged:
        cluster.run("compact", table)
    assert "[name_in_use]" in refusal(cluster, "publish", table, tmp_path / "out")
    cluster.publish(table, tmp_path / "out", "--replace-all")
    assert values(cluster, table) == [1, 2]


@pytest.mark.parametrize(
    ("folder", "column"), [("old=1.5", "new"), ("a%20b=1.5", "a b"), ("k-feed/k=1.5", "k")]
)
def test_an_earlier_export_stays_out_however_its_folders_name_the_column(
    cluster, table, tmp_path, folder, column
):
    write(tmp_path / f"lake/{folder}/a.parquet", x=[1])
    write(tmp_path / f"out/{folder.replace('=', '-')}/a.parquet", x=[1], **{column: [1.5]})
    cluster.publish(table, tmp_path / "lake")
    if column == "new":
        cluster.publish(table, "--rename-column", "old=new")
    assert "[name_in_use]" in refusal(cluster, "publish", table, tmp_path / "out")
