"""Columns that are dropped, renamed, alike in name, or given by folders."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.publishing import columns, listing, names, refusal, values, write


@pytest.fixture
def table(request):
    return "columns_" + "".join(filter(str.isalnum, request.node.name.lower()))


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


def test_a_dropped_column_stays_dropped_until_it_is_added_by_name(cluster, table, tmp_path):
    def hour(x, *flags):
        file = write(tmp_path / f"{x}.parquet", x=[x], debug=[f"d{x}"])
        return cluster.run("publish", table, file, *flags).stderr

    assert hour(1, "--drop-column=debug") == hour(2, "--drop-column=DEBUG") == ""
    token = listing(cluster, "schema", table)["token"]
    assert cluster.publish(table, "--drop-column=debug") == token
    assert "--add-column debug" in hour(3)
    assert "--add-column debug" in hour(3, "--replace-all")
    assert cluster.host.rows(f"FROM {table}") == [[3]]
    assert listing(cluster, "schema", table)["dropped"] == ["debug"]
    assert "no_such_column" in refusal(cluster, "publish", table, "--add-column=debg")
    assert "two commands" in refusal(cluster, "publish", table, "--drop-column=x", "--add-column=x")

    hour(4, "--add-column=debug")
    assert hour(5) == ""
    assert cluster.host.rows(f"FROM {table}") == [[3, None], [4, "d4"], [5, "d5"]]
    cluster.run("rollback", table, token)
    hour(6)
    assert cluster.host.rows(f"FROM {table}") == [[1], [2], [6]]


def test_a_renamed_column_keeps_its_values_bounds_and_chunks(cluster, table, tmp_path):
    first = cluster.publish(table, write(tmp_path / "day=1/a.parquet", px=[1], n=[1]).parent.parent)
    assert cluster.host.rows(f"FROM {table}") == [[1, 1, 1]]
    fetched = cluster.host.chunk_bytes_fetched()
    renames = ("--rename-column=PX=price", "--rename-column=day=d")
    token = cluster.publish(table, *renames)
    assert cluster.publish(table, *renames) == token
    assert cluster.host.rows(f"SELECT price, d FROM {table} WHERE price = 1") == [[1, 1]]
    assert cluster.host.chunk_bytes_fetched() == fetched
    assert values(cluster, table, "px", at=first) == [1]

    done = cluster.run("publish", table, write(tmp_path / "day=2/b.parquet", px=[2], n=[2]))
    assert "reading the column 'px' as 'price'" in done.stderr
    cluster.publish(table, write(tmp_path / "d=3/c.parquet", price=[3], n=[3]))
    assert cluster.host.rows(f"FROM {table}") == [[x, x, x] for x in (1, 2, 3)]
    for condition in ("price = 2", "d = 2"):
        assert names(cluster, table, "--where", condition) == ["b.parquet"]
    cluster.run("export", table, tmp_path / "out")
    exported = pq.read_table(tmp_path / "out").sort_by("n").to_pydict()
    assert exported == {"price": [1, 2, 3], "n": [1, 2, 3], "d": [1, 2, 3]}

    assert "column_exists" in refusal(cluster, "publish", table, "--rename-column=n=price")
    assert "no_such_column" in refusal(cluster, "publish", table, "--rename-column=m=k")
    assert "now named 'price'" in refusal(cluster, "publish", table, "--drop-column=px")
    both = write(tmp_path / "e.parquet", px=[40], price=[4])
    assert "--add-column px" in refusal(cluster, "publish", table, both)
    cluster.publish(table, both, "--add-column=px")
    assert cluster.host.rows(f"SELECT price, px FROM {table}")[1:] == [
        [2, None],
        [3, None],
        [4, 40],
    ]


def test_swapped_names_survive_compaction(cluster, table, tmp_path):
    def publish(x, **named):
        return cluster.publish(
            table, write(tmp_path / f"day=1/{x}.parquet", **named), "--base", tmp_path
        )

    publish(1, bid=[11], ask=[1], old=[0])
    basis = publish(2, bid=[12], ask=[2], old=[0])
    cluster.publish(table, *(f"--rename-column={pair}" for pair in ("bid=t", "ask=bid", "t=ask")))
    stale = (write(tmp_path / "sorted.parquet", bid=[12], ask=[2]), "--remove=day=1/2.parquet")
    assert "renamed since" in refusal(cluster, "publish", table, *stale, "--based-on", basis)
    publish(3, bid=[3], ask=[13], old=[0])
    publish(4, bid=[4], ask=[14], old=[0])
    cluster.publish(table, "--drop-column=old", "--rename-column=day=old")
    cluster.run("compact", table)
    assert len(names(cluster, table)) == 2
    assert len(names(cluster, table, "--where", "old = 2")) == 0
    found = cluster.host.rows(f"SELECT bid, ask, old FROM {table} WHERE bid < 10 AND old = 1")
    assert found == [[x, x + 10, 1] for x in (1, 2, 3, 4)]


TWINS = {
    "'b' and 'B'": pa.table({"b": [1.0], "B": [2.0]}),
    "'x' and 'x'": pa.table([[1], [2]], names=["x", "x"]),
    "'q.a' and 'q.A'": pa.table({"z": [{"a": 0}], "q": [{"a": 1, "A": 2}]}),
    "element.p' and ": pa.table({"book": [[{"p": 1, "P": 2}]]}),
}


def test_names_that_differ_only_in_case_are_refused(cluster, table, tmp_path):
    for named, rows in TWINS.items():
        pq.write_table(rows, tmp_path / "a.parquet")
        message = refusal(cluster, "publish", table, tmp_path)
        assert named in message and "case_twins" in message
    cluster.publish(table, write(tmp_path / "a.parquet", a=[1], q=[{"A": 2, "q": 3}]))
    assert cluster.host.rows(f"SELECT a, q.a, q.q FROM {table}") == [[1, 2, 3]]


def test_a_version_that_no_query_could_bind_is_not_committed(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "a.parquet", x=[1]))
    odd = write(tmp_path / "b.parquet", x=[2], s=[{"a\0b": 1}])
    assert "no query could read a table with the column 's'" in refusal(
        cluster, "publish", table, odd
    )
    cluster.publish(table, odd, "--drop-column=s")
    assert values(cluster, table) == [1, 2]


@pytest.fixture
def folder(tmp_path):
    """folder("k=v", x) gives the arguments that publish one row from that folder."""
    return lambda name, x: (write(tmp_path / name / f"{x}.parquet", x=[x]), "--base", tmp_path)


def test_codes_keep_their_zeros(cluster, table, folder):
    first = cluster.publish(table, *folder("code=600519", 1))
    assert "now VARCHAR" in cluster.run("publish", table, *folder("code=000001", 2)).stderr
    cluster.publish(table, *folder("code=BRK.B", 3))
    assert values(cluster, table, "code") == ["000001", "600519", "BRK.B"]
    assert names(cluster, table, "--where", "code = '000001'") == ["code=000001/2.parquet"]
    assert values(cluster, table, "code", at=first) == [600519]


def test_numbers_become_text_only_when_the_user_says_so(cluster, table, folder):
    cluster.publish(table, *folder("n=9", 1), folder("n=10", 2)[0])
    for text in ("oops", "007"):
        message = refusal(cluster, "publish", table, *folder(f"n={text}", 3))
        assert "--partition-type n=VARCHAR" in message
    cluster.publish(table, *folder("n=007", 3), "--partition-type=n=BIGINT")
    cluster.publish(table, *folder("n=08", 4))
    assert values(cluster, table, "n") == [7, 8, 9, 10]
    assert "bad_partition" in refusal(cluster, "publish", table, "--partition-type=n=DATE")
    assert "no_such_column" in refusal(cluster, "publish", table, "--partition-type=m=DATE")
    cluster.publish(table, "--partition-type=n=VARCHAR")
    assert values(cluster, table, "n") == ["007", "08", "10", "9"]


def test_a_column_that_files_store_is_not_retyped(cluster, table, folder, tmp_path):
    cluster.publish(table, write(tmp_path / "own.parquet", x=[1], code=[600519]))
    assert "can't keep" in refusal(cluster, "publish", table, *folder("code=000001", 2))
    assert "stays BIGINT" in refusal(cluster, "publish", table, "--partition-type=code=VARCHAR")


WIDER = {
    "DOUBLE": (["95", "1000", "97.5", "1e-07", "-inf", "nan"], "k > 96 AND k < 98", 2),
    "DECIMAL(38,2)": (["97.25", "100.00", "-0.50"], "k < 0", 2),
    "DECIMAL(38,0)": (["7", "99999999999999999999"], "k > 8", 1),
    "TIMESTAMP": (["2027-01-05", "2027-01-05 09:30:00"], "k < '2027-01-05 01:00'", 0),
    "BIGINT": (["__HIVE_DEFAULT_PARTITION__", "9", "10"], "k > 9", 2),
}


@pytest.mark.parametrize("wide", WIDER)
def test_folders_one_at_a_time_give_what_all_at_once_do(cluster, table, folder, tmp_path, wide):
    texts, condition, found = WIDER[wide]
    for x, text in enumerate(texts):
        cluster.publish(table, *folder(f"k={text}", x))
    cluster.publish(f"{table}_all", tmp_path)
    for name in (table, f"{table}_all"):
        assert columns(cluster, name)[1] == ("k", wide)
        assert cluster.host.rows(f"SELECT x FROM {name} WHERE {condition}") == [[found]]
        assert len(names(cluster, name, "--where", condition)) == 1
    cluster.run("export", table, tmp_path / "_out")
    assert "k" in pq.read_schema(next((tmp_path / "_out").rglob("*.parquet"))).names


def test_strikes_as_pyarrow_writes_them(cluster, table, tmp_path):
    rows = pa.table({"strike": [95.0, 97.5, 100.0, 1000.0, 0.1 + 0.2], "x": range(5)})
    pq.write_to_dataset(rows, tmp_path, partition_cols=["strike"])
    cluster.publish(table, tmp_path)
    assert values(cluster, table, "strike") == sorted(rows["strike"].to_pylist())
