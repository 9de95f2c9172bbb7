"""`_file` is the name that each row's file was published under."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.program import wait_until
from support.publishing import names, write

SYMBOLS = ["AAA", "BBB", "CCC", "DDD"]
ALL = {10 * n + i: f"{symbol}/day.parquet" for n, symbol in enumerate(SYMBOLS) for i in range(4)}


def fill(cluster, table, folder, symbols=SYMBOLS):
    """Every file has the same `lot`, and a footer that hosts fetch by column."""
    for symbol in symbols:
        xs = [x for x, name in ALL.items() if name.startswith(symbol)]
        rows = pa.table({"x": xs, "lot": [1, 2, 3, 4]} | {f"c{i}": xs for i in range(60)})
        (folder / symbol).mkdir()
        pq.write_table(rows, folder / symbol / "day.parquet", row_group_size=2)
    return cluster.publish(table, folder)


def check(host, table, expected):
    assert dict(host.rows(f"SELECT x, _file FROM {table}")) == expected
    for name in set(ALL.values()):
        xs = sorted(x for x, own in expected.items() if own == name)
        where = f"FROM {table} WHERE _file = '{name}'"
        assert host.rows(f"SELECT x {where} ORDER BY x") == [[x] for x in xs]
        assert host.rows(f"SELECT count(*) {where}") == [[len(xs)]]
    sums = dict.fromkeys(expected.values(), 0)
    for x, name in expected.items():
        sums[name] += x % 10 + 1
    assert dict(host.rows(f"SELECT _file, sum(lot)::INT FROM {table} GROUP BY ALL")) == sums
    last = host.rows(f"SELECT _file FROM {table} ORDER BY _file DESC LIMIT 1")
    assert last == [[max(expected.values())]]
    joined = f"SELECT count(*) FROM {table} JOIN (VALUES ('CCC/day.parquet')) v(n) ON _file = n"
    assert host.rows(joined) == [[list(expected.values()).count("CCC/day.parquet")]]


@pytest.mark.parametrize("flags", [(), ("--sort-by=lot",)], ids=["merged", "sorted"])
def test_it_lasts_through_compactions_and_corrections(shared_cluster, tmp_path, flags):
    cluster, table = shared_cluster, f"named{len(flags)}"
    fill(cluster, table, tmp_path, SYMBOLS[:2])
    check(cluster.host, table, {x: name for x, name in ALL.items() if x < 20})
    cluster.run("compact", table)
    fill(cluster, table, tmp_path, SYMBOLS[2:])
    check(cluster.host, table, ALL)
    cluster.run("compact", table, *flags)
    assert len(names(cluster, table)) == 1
    check(cluster.host, table, ALL)
    since = cluster.host.rows(f"SELECT DISTINCT _file FROM rows_since('{table}', 2) ORDER BY 1")
    assert since == [["CCC/day.parquet"], ["DDD/day.parquet"]]
    cluster.publish(table, "--delete-where=x IN (0, 1, 22)")
    left = {x: name for x, name in ALL.items() if x not in (0, 1, 22)}
    check(cluster.host, table, left)
    cluster.publish(table, "--remove=BBB/day.parquet")
    check(cluster.host, table, {x: name for x, name in left.items() if x // 10 != 1})
    assert dict(cluster.host.rows(f"SELECT x, _file FROM {table} AT (VERSION => 4)")) == ALL


@pytest.mark.parametrize("flags", [(), ("--sort-by=x",)], ids=["merged", "sorted"])
def test_it_lasts_when_a_correction_cuts_a_merged_file(shared_cluster, tmp_path, flags):
    cluster, table = shared_cluster, f"cut{len(flags)}"
    fill(cluster, table, tmp_path)
    cluster.run("compact", table, *flags)
    correction = write(tmp_path / "BBB/day.parquet", x=[10], lot=[1])
    replace = ["--base", tmp_path, "--replace=BBB/day.parquet"]
    cluster.publish(table, correction, *replace, "--allow-column-changes")
    left = {x: name for x, name in ALL.items() if x not in (11, 12, 13)}
    check(cluster.host, table, left)
    cluster.run("compact", table)
    check(cluster.host, table, left)


def test_a_natural_join_does_not_join_on_it(shared_cluster, tmp_path):
    shared_cluster.publish("plain", write(tmp_path / "a.parquet", x=[1, 2]))
    for left in (
        "(VALUES (1, 'b'), (2, 'c')) v(x, _file)",
        "(SELECT x, _file || 'x' AS _file FROM plain)",
    ):
        assert shared_cluster.host.rows(f"SELECT count(*) FROM {left} NATURAL JOIN plain") == [[2]]


def test_it_is_not_among_the_columns_and_yields_to_a_real_one(shared_cluster, tmp_path):
    host = shared_cluster.host
    shared_cluster.publish("hidden", write(tmp_path / "a.parquet", x=[1]))
    for sql in ("FROM hidden", "SELECT COLUMNS('.*') FROM hidden WHERE _file > ''"):
        assert host.arrow(sql).column_names == ["x"]
    assert host.rows("SELECT hidden FROM hidden") == [[{"x": 1}]]
    assert [row[0] for row in host.rows("DESCRIBE hidden")] == ["x"]
    twice = "WITH c AS NOT MATERIALIZED (SELECT _file FROM hidden) FROM c UNION ALL FROM c"
    assert host.rows(twice) == [["a.parquet"]] * 2
    shared_cluster.publish("own", write(tmp_path / "b.parquet", _file=["mine"]))
    assert host.rows("SELECT _file FROM own") == [["mine"]]


@pytest.mark.parametrize("flags", [(), ("--sort-by=lot",)], ids=["merged", "sorted"])
def test_an_answer_is_not_reused_for_equal_rows_of_another_name(shared_cluster, tmp_path, flags):
    table = f"twins{len(flags)}"
    for day in ("mon", "tue"):
        files = [write(tmp_path / f"{day}-{i}.parquet", lot=range(i, 100_000)) for i in range(2)]
        shared_cluster.publish(table, *files, "--replace-all")
        for _ in range(2):
            sums = shared_cluster.host.rows(f"SELECT _file, count(lot + 1) FROM {table} GROUP BY 1")
            assert dict(sums) == {f"{day}-0.parquet": 100_000, f"{day}-1.parquet": 99_999}
            shared_cluster.run("compact", table, *flags)


def test_a_filter_fetches_only_its_file_and_a_pin_answers_offline(cluster, tmp_path):
    fill(cluster, "t", tmp_path)
    fill_sql = "SELECT x FROM t WHERE _file = 'BBB/day.parquet'"
    for _ in range(2):
        assert cluster.host.rows(fill_sql) == [[10], [11], [12], [13]]
        assert cluster.host.status()["held_chunks"] == 2
        cluster.run("compact", "t")
        cluster.host.run("evict", "t")
    cluster.run("compact", "t", "--sort-by=lot")
    cluster.host.run("fetch", "SELECT x, _file FROM t", "--pin=kept")
    cluster.host.run("evict", "t")
    cluster.origin.stop()
    cluster.host.restart()
    done = cluster.host.run(
        "query", "SELECT x, _file FROM t WHERE x > 0", "--at=kept", "--format=json"
    )
    assert dict(json.loads(done.stdout)["rows"]) == {x: name for x, name in ALL.items() if x > 0}


def test_a_pin_that_reads_it_is_refilled_after_the_database_is_lost(make_cluster, tmp_path):
    cluster = make_cluster(reuse=False, follow=False)
    host, sql = cluster.host, "SELECT x, _file FROM t"
    fill(cluster, "t", tmp_path)
    cluster.run("compact", "t")
    host.run("fetch", sql, "--pin=kept")
    host.stop()
    for path in host.data.glob("presence.db*"):
        path.unlink()
    host.start()
    wait_until(lambda: not host.status()["pins"][0]["incomplete"], "the refill")
    cluster.origin.stop()
    assert dict(host.rows(sql, at="kept")) == ALL


def test_it_never_takes_the_place_of_another_name(shared_cluster, tmp_path):
    shared_cluster.publish("owner", write(tmp_path / "a.parquet", k=[1], _file=["mine"]))
    shared_cluster.publish("bare", write(tmp_path / "b.parquet", k=[1]))
    host = shared_cluster.host
    for sql in (
        "SELECT 'mine' AS _file FROM bare WHERE _file = 'mine'",
        "SELECT 'mine' AS _file, lower(_file) FROM bare",
        "SELECT 'mine' AS _file FROM bare GROUP BY _file",
    ):
        assert "another alias" in host.run("query", sql, check=False).stderr
        assert host.rows(sql.replace("_file", "name"))[0][-1] == "mine"
    outer = "SELECT (SELECT {} FROM bare) FROM owner"
    assert "its table's name" in host.run("query", outer.format("_file"), check=False).stderr
    assert host.rows(outer.format("owner._file")) == [["mine"]]
    assert host.rows(outer.format("bare._file")) == [["b.parquet"]]
    assert host.rows("SELECT _file FROM bare JOIN owner USING (k)") == [["mine"]]
    assert host.rows("SELECT upper(_file) AS _file FROM bare GROUP BY _file") == [["B.PARQUET"]]
