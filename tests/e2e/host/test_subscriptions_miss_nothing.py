"""A subscription gives each update in full, or fails so that it can be tried again."""

import json

import pyarrow as pa
import pytest

import lacuna
from harness.relay import Reply
from support.hosts import numbers, publish, relay_for, started, sum_of


def add(cluster, table, *ids):
    return publish(cluster, pa.table({"id": list(ids)}), table=table)


def ids_of(result):
    return result.to_arrow().column(0).to_pylist()


def test_new_rows_that_fail_late_do_not_move_the_token(make_cluster):
    cluster = make_cluster(threads=1)
    rows = 100_000  # Far more bytes than a host holds back before it begins to answer.
    sql = f"SELECT repeat('x', 1000) || if(id < {rows - 1}, id, error('too late')) FROM t"
    first = add(cluster, "t", -1)
    updates = lacuna.connect(cluster.host.config).subscribe(sql, new_rows=True)
    add(cluster, "t", *range(rows))
    with pytest.raises(lacuna.Error, match="too late"):
        next(updates).to_arrow()
    assert updates.token == first


@pytest.mark.parametrize("new_rows", [False, True])
def test_a_view_that_gains_a_table_fails_its_subscription(cluster, tmp_path, new_rows):
    host, views = lacuna.connect(cluster.host.config), tmp_path / "views.sql"
    first = add(cluster, "old", 1)
    add(cluster, "new", 100)
    views.write_text("CREATE VIEW v AS FROM old;")
    host.define(views)
    updates = host.subscribe("FROM v", new_rows=new_rows, after=first)
    views.write_text("CREATE VIEW v AS FROM old UNION ALL FROM new;")
    host.define(views)
    add(cluster, "old", 2)
    with pytest.raises(lacuna.Error, match="subscribe again"):
        next(updates)
    assert sorted(ids_of(next(host.subscribe("FROM v")))) == [1, 2, 100]


@pytest.mark.parametrize("edited", ["FROM b", "FROM c"])
@pytest.mark.parametrize("new_rows", [False, "a"])
def test_a_view_that_loses_a_table_fails_its_subscription(cluster, tmp_path, new_rows, edited):
    host, views = lacuna.connect(cluster.host.config), tmp_path / "views.sql"
    tokens = [add(cluster, table, 1) for table in "abc"]
    views.write_text("CREATE VIEW v AS FROM a UNION ALL FROM b;")
    host.define(views)
    updates = host.subscribe("FROM v", new_rows=new_rows, after=" ".join(tokens[:2]), timeout=0)
    views.write_text(f"CREATE VIEW v AS {edited};")
    host.define(views)
    if edited == "FROM b":  # Otherwise none of its old tables ever changes again.
        add(cluster, "a", 2)
    for _ in range(2):
        with pytest.raises(lacuna.Error, match="subscribe again"):
            next(updates, None)


def test_an_edit_of_a_view_gives_one_update(cluster, tmp_path):
    host, views = lacuna.connect(cluster.host.config), tmp_path / "views.sql"
    add(cluster, "t", 1, 2)
    views.write_text("CREATE VIEW v AS FROM w; CREATE VIEW w AS FROM t;")
    host.define(views)
    whole, new = (host.subscribe("FROM v", new_rows=flag, timeout=0) for flag in (False, True))
    assert [ids_of(update) for update in whole] == [[1, 2]]
    views.write_text("CREATE VIEW v AS FROM w; CREATE VIEW w AS FROM t WHERE id > 1;")
    host.define(views)
    assert [ids_of(update) for update in whole] == [[2]]
    assert [(ids_of(update), update.correction) for update in new] == [([], False)]


def test_sql_that_cannot_give_new_rows_is_refused_at_the_start(shared_cluster):
    host = lacuna.connect(shared_cluster.host.config)
    for table in ("fed", "listed"):
        add(shared_cluster, table, 1)
    for sql, words in [
        ("FROM rows_since('fed', 1)", "would repeat rows of fed"),
        ("FROM fed JOIN changes_since('FED', 1) c USING (id)", "would repeat rows of fed"),
        ("SELECT _file FROM fed", "have no _file"),
    ]:
        with pytest.raises(lacuna.QueryError, match=words):
            host.subscribe(sql, new_rows=True)
        next(host.subscribe(sql)).to_arrow()
    updates = host.subscribe("FROM fed JOIN rows_since('listed', 1) USING (id)", new_rows="fed")
    add(shared_cluster, "listed", 2)
    add(shared_cluster, "fed", 1, 2)
    assert ids_of(next(updates)) == [2]


def test_each_update_joins_a_table_that_was_given_as_a_stream(shared_cluster):
    add(shared_cluster, "joined", 1, 2)
    updates = lacuna.connect(shared_cluster.host.config).subscribe(
        "FROM joined JOIN mine USING (id) ORDER BY id",
        tables={"mine": pa.table({"id": [2, 3]}).to_reader()},
    )
    assert ids_of(next(updates)) == [2]
    add(shared_cluster, "joined", 3, 4)
    assert ids_of(next(updates)) == [2, 3]


def test_a_version_of_a_mistyped_table_is_never_ignored(shared_cluster):
    add(shared_cluster, "ticks", 1)
    for command in (["query"], ["query", "--at=:start"], ["subscribe", "--count=1"]):
        done = shared_cluster.host.run(*command, "FROM ticks", "--at=tick@1", check=False)
        assert done.returncode == 1 and "there is no table 'tick'" in done.stderr, command


@pytest.mark.release_only
def test_the_command_outlasts_an_outage_between_a_corrections_two_answers(make_cluster):
    cluster = make_cluster(follow=False)
    old, new, sql = numbers(1), numbers(1, start=10**6), "SELECT sum(a), count(*) FROM t"
    with relay_for(cluster) as relay:
        token = publish(cluster, old)
        assert cluster.host.rows(sql) == sum_of(old)
        publish(cluster, new, "--delete-where=id = 3", "--mark", "--append")
        relay.refuse["ranges"] = Reply(200, b"", declared_bytes=1)
        flags = "--new-rows", "--format=json", f"--after={token}", "--count=1"
        with started(cluster.host, "subscribe", sql, *flags) as command:
            assert b"still subscribed" in command.stderr.readline()
            relay.refuse.clear()
            update = json.loads(command.stdout.read())
            assert command.wait() == 0
    assert update["removed"]["rows"] == sum_of(old.slice(3, 1))
    assert update["answer"]["rows"] == sum_of(new)


@pytest.mark.parametrize("flag", ["--mark", "--no-mark"])
def test_new_rows_keep_their_order_beside_a_correction(cluster, flag):
    first = add(cluster, "t", 100, 103, 110)
    batches = [[120], [105, 101, 105], [130, 125], list(range(5000, 103, -1)) + [0], [7, 5, 6]]
    for batch in batches:
        add(cluster, "t", *batch)
    cluster.publish("t", "--delete-where", "id = 103", flag)
    updates = lacuna.connect(cluster.host.config).subscribe("FROM t", new_rows=True, after=first)
    assert ids_of(next(updates)) == [each for batch in batches for each in batch]
