"""Each new answer, or just the new rows, from Python and from the command line."""

import itertools
import json
import uuid
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

import lacuna
from harness.program import wait_until
from support.feeding import open_writer
from support.hosts import numbers, publish, started
from support.live_tables import MERGED_AT, small_files


def add(cluster, *ids, table="t", flags=(), name=None):
    rows = pa.table({"id": list(ids), "_change": [str(each) for each in ids]})
    return publish(cluster, rows, *flags, table=table, name=name)


def ids_of(result):
    return result.to_arrow().column(0).to_pylist()


def test_each_new_answer_comes_with_its_token(cluster):
    host = lacuna.connect(cluster.host.config)
    first = add(cluster, 1, 2, name="first.parquet")
    updates = host.subscribe("SELECT sum(id) FROM t WHERE id > ?", [0])
    update = next(updates)
    assert (ids_of(update), update.token, update.correction) == ([3], first, False)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(next, updates)
        second = add(cluster, 10)
        update = waiting.result()
    assert (ids_of(update), update.versions, update.correction) == ([13], {"t": second}, False)
    add(cluster, 5, flags=["--remove=first.parquet"], name="first.parquet")
    last = add(cluster, 100)
    update = next(updates)
    assert (ids_of(update), update.token, update.correction) == ([115], last, True)
    assert list(host.subscribe("FROM t", after=last, timeout=0)) == []


def test_new_rows_come_once_through_merges_restarts_and_corrections(cluster):
    host = lacuna.connect(cluster.host.config)
    sql = "WITH some_rows AS (FROM T) SELECT * FROM some_rows WHERE id <> 4"
    first = add(cluster, 1)
    updates = host.subscribe(sql, new_rows=True)
    assert updates.token == first
    add(cluster, 2)
    add(cluster, 3, 4)
    cluster.run("compact", "t")
    add(cluster, 5)
    update = next(updates)
    assert (ids_of(update), update.correction, update.removed) == ([2, 3, 5], False, None)
    assert update.schema.names == ["id", "_change"]

    cluster.host.kill()
    add(cluster, 6, 7, name="wrong.parquet")
    with pytest.raises(lacuna.ConnectionLost):
        next(updates)
    cluster.host.start()
    assert ids_of(next(updates)) == [6, 7]
    assert ids_of(next(host.subscribe(sql, new_rows=True, after=update.token))) == [6, 7]

    add(cluster, 6, 8, flags=["--remove=wrong.parquet"], name="wrong.parquet")
    update = next(updates)
    assert (update.correction, ids_of(update.removed), ids_of(update)) == (True, [7], [8])
    cluster.run("compact", "t")
    update = next(updates)
    assert (ids_of(update), update.correction) == ([], False)


def test_a_join_has_the_new_rows_of_one_table_and_all_of_the_other(cluster, tmp_path):
    host = lacuna.connect(cluster.host.config)
    add(cluster, 1)
    add(cluster, 1, 2, table="known")
    (tmp_path / "views.sql").write_text("CREATE VIEW matched AS FROM t JOIN known USING (id);")
    host.define(tmp_path / "views.sql")
    with pytest.raises(lacuna.QueryError, match="known or t"):
        host.subscribe("FROM matched", new_rows=True)
    whole = host.sql("FROM matched")
    tokens = [add(cluster, 3, table="known"), add(cluster, 2, 3, 4)]
    update = next(host.subscribe("FROM matched", new_rows="T", after=whole))
    assert (sorted(ids_of(update)), update.token) == ([2, 3], " ".join(tokens))
    with pytest.raises(lacuna.QueryError, match="reads known"):
        host.subscribe("FROM matched", after=tokens[1])


def test_a_subscription_that_cannot_start_says_why(cluster):
    host = lacuna.connect(cluster.host.config)
    first = add(cluster, 1)
    host.sql("FROM t")
    second = add(cluster, 2)
    cluster.run("expire", "t", "--older-than=0s", "--keep-last=1")
    for new_rows in (False, True):
        with pytest.raises(lacuna.Stale) as refusal:
            host.subscribe("FROM t", new_rows=new_rows, after=first)
        assert refusal.value.reason == "version_expired"
    assert cluster.host.run("subscribe", "FROM t", "--after", first, check=False).returncode == 4
    for sql, after, reason in [
        ("SELECT nothing FROM t", None, "bad_sql"),
        ("FROM absent", None, "no_such_table"),
        ("SELECT 1", None, "bad_request"),
        ("FROM t", "t@2'", "bad_version"),
        ("FROM t", second.replace("@2", "@1"), "no_such_version"),
    ]:
        with pytest.raises(lacuna.QueryError) as error:
            host.subscribe(sql, new_rows=True, after=after)
        assert error.value.reason == reason


def test_the_command_prints_a_line_for_each_update_and_outlasts_an_outage(cluster):
    first = add(cluster, 1, name="first.parquet")
    flags = ["--new-rows", "--format=json", "--count=2", "--after", first]
    with started(cluster.host, "subscribe", "SELECT id, 'a\nb' FROM t", *flags) as command:
        second = add(cluster, 2, 3)
        update = json.loads(command.stdout.readline())
        assert (update["token"], update["correction"]) == (second, False)
        assert update["answer"]["rows"] == [[2, "a\nb"], [3, "a\nb"]]
        cluster.origin.kill()
        cluster.origin.start()
        third = add(cluster, 4, flags=["--remove=first.parquet"], name="first.parquet")
        update = json.loads(command.stdout.readline())
        assert (update["token"], update["correction"]) == (third, True)
        assert [update[part]["rows"][0][0] for part in ("removed", "answer")] == [1, 4]
        assert command.wait() == 0
    shown = cluster.host.run("subscribe", "SELECT sum(id) * 1111 FROM t", "--count=1").stdout
    assert "9999" in shown
    assert f"--after '{third}'" in shown


def test_a_live_tables_rows_come_once_and_in_order_through_its_merges(cluster):
    host = lacuna.connect(cluster.host.config)
    seen, tokens = [], []
    with open_writer(cluster, "t") as writer:
        writer.write({"id": [-1]})
        updates = host.subscribe("FROM t", new_rows=True, after=writer.flush())

        def is_merged():
            for _ in range(3):
                writer.write({"id": [next(ids)]})
                writer.flush()
            update = next(updates)
            assert not update.correction
            seen.extend(ids_of(update))
            tokens.append(update.token)
            return any("compacted" in file["name"] for file in host.files("t")["files"])

        ids = itertools.count()
        wait_until(is_merged, "a merge", 180)
        is_merged()
    assert seen == list(range(next(ids)))
    update = next(host.subscribe("FROM t", new_rows=True, after=tokens[1]))
    assert (ids_of(update), update.correction) == (seen[6:], False)


@pytest.mark.parametrize(
    ("means", "ids", "went", "came"),
    [
        ("--replace=a.parquet", [2, 2, 1], [], []),
        ("--replace=a.parquet", [4, 2, 1, 2, 3], [], [4, 3]),
        ("--replace=a.parquet", [2, 1, 1], [2], [1]),
        ("--replace=a.parquet", [2, 1], [2], []),
        ("--replace-all", [2, 3, 2, 1], [], [3]),
        ("--upsert-by=id --by-values", [1, 3], [], [3]),
    ],
)
def test_new_rows_are_a_correction_only_if_one_went(shared_cluster, means, ids, went, came):
    table = f"t{uuid.uuid4().hex}"
    add(shared_cluster, 1, 2, 2, table=table, name="a.parquet")
    updates = lacuna.connect(shared_cluster.host.config).subscribe(f"FROM {table}", new_rows=True)
    name = "a.parquet" if "replace" in means else "b.parquet"
    add(shared_cluster, *ids, table=table, flags=means.split(), name=name)
    update = next(updates)
    assert (update.correction, ids_of(update)) == (bool(went), came)
    assert ids_of(update.removed) == went if went else update.removed is None


def test_a_pivot_of_new_rows_is_told_to_list_its_values(shared_cluster):
    table = f"t{uuid.uuid4().hex}"
    add(shared_cluster, 1, table=table)
    sql = f"PIVOT (SELECT id FROM {table}) ON id"
    host = lacuna.connect(shared_cluster.host.config)
    with pytest.raises(lacuna.QueryError, match="list its values with IN") as refusal:
        host.subscribe(sql, new_rows=True)
    assert "_file" not in str(refusal.value)
    with pytest.raises(lacuna.QueryError, match="which have no _file"):
        host.subscribe(f"SELECT _FILE FROM {table}", new_rows=True)
    updates = host.subscribe(f"{sql} IN (1, 2)", new_rows=True)
    add(shared_cluster, 1, 2, 2, table=table)
    assert next(updates).to_arrow().to_pylist() == [{"1": 1, "2": 2}]


def test_telling_a_correction_keeps_to_the_fetch_limit(make_cluster):
    cluster = make_cluster(follow=False)
    publish(cluster, numbers(20))
    host = lacuna.connect(cluster.host.config)
    updates = host.subscribe("FROM t", new_rows=True, fetch_limit=1000)
    counts = host.subscribe("SELECT count(*) FROM t", after=updates.token)
    publish(cluster, numbers(20, seed=1), "--replace-all")
    with pytest.raises(lacuna.Missing) as refusal:
        next(updates)
    assert refusal.value.reason == "fetch_limit"
    assert next(counts).correction
    assert cluster.host.status()["chunk_bytes_from_origins"] == 0


@pytest.mark.release_only
def test_a_merge_and_a_compaction_are_no_correction(make_cluster, tmp_path):
    cluster = make_cluster(origin_settings={"merge": False})
    cluster.publish("t", *small_files(tmp_path, range(2)))
    cluster.run("live", "t", "--on")
    start = cluster.publish("t", *small_files(tmp_path, range(2, 10)))
    cluster.run("tag", "start", "t")
    cluster.publish("t", *small_files(tmp_path, range(10, 2 + MERGED_AT)))
    cluster.run("merge", "t")
    cluster.run("compact", "t")
    cluster.run("expire", "t", "--keep-last=1", "--older-than=0s")
    update = next(
        lacuna.connect(cluster.host.config).subscribe("FROM t", new_rows=True, after=start)
    )
    assert (update.correction, ids_of(update)) == (False, list(range(20, 2 * (2 + MERGED_AT))))


@pytest.mark.parametrize("means", ["--replace=a.parquet", "--upsert-by=id --by-values"])
def test_a_whole_answer_is_a_correction_if_rows_were_replaced_by_equal_ones(shared_cluster, means):
    table = f"t{uuid.uuid4().hex}"
    add(shared_cluster, 1, 2, table=table, name="a.parquet")
    updates = lacuna.connect(shared_cluster.host.config).subscribe(f"FROM {table} ORDER BY id")
    assert ids_of(next(updates)) == [1, 2]
    name = "a.parquet" if "replace" in means else "b.parquet"
    add(shared_cluster, 2, 1, table=table, flags=means.split(), name=name)
    update = next(updates)
    assert (update.correction, ids_of(update)) == (True, [1, 2])
