"""Compaction keeps every row and every chunk."""

from support.publishing import listing, names, refusal, values, write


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


def test_a_late_correction_takes_a_file_out_of_a_merged_one(cluster, tmp_path):
    def file(x, *xs):
        return write(tmp_path / f"{xs}/day=1/{x}.parquet", x=list(xs)).parent.parent

    for pair in ((1, 2), (3, 4), (5, 6)):
        cluster.publish("t", *(file(x, x) for x in pair))
        cluster.run("compact", "t")
    (merged,) = names(cluster, "t")
    assert values(cluster, "t") == [1, 2, 3, 4, 5, 6]
    fetched = cluster.host.chunk_bytes_fetched()
    assert "[name_in_use]" in refusal(cluster, "publish", "t", file(1, 10))

    def split(*arguments):
        return cluster.run("publish", "t", *arguments)

    split("--remove=day=1/2.parquet", "--remove=day=1/4.parquet", "--dry-run")
    assert names(cluster, "t") == [merged]
    split("--remove=day=1/2.parquet", "--remove=day=1/4.parquet")
    assert values(cluster, "t") == [1, 3, 5, 6] and cluster.host.chunk_bytes_fetched() == fetched
    split(file(5, 50), "--remove=day=1/5.parquet")
    file(2, 2)
    cluster.publish(
        "t", tmp_path / "(2,)/day=1/2.parquet", "--base", tmp_path / "(2,)", "--allow-duplicates"
    )
    cluster.publish("t", file(3, 3), file(4, 4))
    assert values(cluster, "t") == [1, 2, 3, 6, 50]
    cluster.run("compact", "t")
    split(*(f"--remove=day=1/{x}.parquet" for x in (1, 2, 3, 5)))
    assert cluster.host.rows("FROM t WHERE day = 1") == [[6, 1]]
    split("--remove=day=1/6.parquet")
    assert names(cluster, "t") == []


def test_removing_a_folder_follows_its_files_into_merged_ones(shared_cluster, tmp_path):
    for x, name in enumerate(("a/1", "a/2", "ab/1", "ab/2", "c/1", "c/2")):
        write(tmp_path / f"{name}.parquet", x=[x])
    shared_cluster.publish("folders", tmp_path)
    shared_cluster.run("compact", "folders", "--prefix=c/")
    shared_cluster.publish("folders", "--remove=c/")
    shared_cluster.run("compact", "folders")
    shared_cluster.publish("folders", "--remove=a/")
    assert values(shared_cluster, "folders") == [2, 3]
    assert "[no_such_file]" in refusal(shared_cluster, "publish", "folders", "--remove=c/")
