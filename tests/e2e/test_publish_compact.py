"""Compaction keeps every row and every chunk."""

from publishing import listing, names, refusal, values, write


def test_outputs_are_bounded_and_hosts_fetch_no_chunk_again(cluster, tmp_path):
    for i in range(10):
        write(tmp_path / f"lake/{i}.parquet", x=range(i * 1000, (i + 1) * 1000))
    cluster.publish("t", tmp_path / "lake")
    before = cluster.host.rows("FROM t")
    fetched = cluster.host.chunk_bytes_fetched()

    plan = listing(cluster, "compact", "t", "--max-row-groups=4", "--dry-run")
    assert (plan["inputs"], plan["outputs"], plan["number"]) == (10, 3, 1)
    token = cluster.run("compact", "t", "--max-row-groups=4").stdout.strip()
    assert [file["row_groups"] for file in listing(cluster, "files", "t")["files"]] == [4, 4, 2]
    assert cluster.host.rows("FROM t") == before
    assert cluster.host.chunk_bytes_fetched() == fetched
    assert cluster.run("compact", "t", "--max-row-groups=4").stdout.strip() == token


def test_only_the_chosen_part_is_merged(shared_cluster, tmp_path):
    for day in (1, 2, 3):
        for hour in (1, 2):
            write(tmp_path / f"day={day}/{hour}.parquet", x=[day * 10 + hour])
    shared_cluster.publish("parts", tmp_path)
    before = shared_cluster.host.rows("FROM parts")

    def files_by_day():
        return [len(names(shared_cluster, "parts", f"--prefix=day={day}/")) for day in (1, 2, 3)]

    shared_cluster.run("compact", "parts", "--where", "x BETWEEN 20 AND 29")
    assert files_by_day() == [2, 1, 2]
    shared_cluster.run("compact", "parts", "--prefix", "day=3/")
    assert files_by_day() == [2, 1, 1]
    shared_cluster.run("compact", "parts")
    assert files_by_day() == [1, 1, 1]
    assert shared_cluster.host.rows("FROM parts") == before
    assert shared_cluster.host.rows("SELECT x FROM parts WHERE day = 2") == [[21], [22]]
    assert "nope" in refusal(shared_cluster, "compact", "parts", "--where", "nope = 1")


def test_a_correction_after_a_compaction_says_where_the_rows_went(shared_cluster, tmp_path):
    shared_cluster.publish("late", *(write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2)))
    shared_cluster.run("compact", "late")
    (merged,) = names(shared_cluster, "late")
    fixed = write(tmp_path / "1.parquet", x=[10])
    assert merged in refusal(shared_cluster, "publish", "late", fixed, "--remove", "1.parquet")
    assert values(shared_cluster, "late") == [1, 2]
