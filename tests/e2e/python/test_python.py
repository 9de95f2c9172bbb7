"""The Python package, against real hosts."""

import datetime
import os
import signal
import subprocess
import sys
import threading
from decimal import Decimal

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import lacuna
from harness.program import ROOT, wait_until
from support.hosts import SUM, numbers, publish, relay_for, sum_of

DATA = numbers(4)


@pytest.fixture(scope="module")
def token(shared_cluster):
    return publish(shared_cluster, DATA)


@pytest.fixture
def host(shared_cluster, token):
    return lacuna.connect(shared_cluster.host.config)


def rows(result):
    return [list(row.values()) for row in result.to_arrow().to_pylist()]


def test_connect_finds_the_host_or_says_what_to_do(shared_cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("LACUNA_CONFIG", str(shared_cluster.host.config))
    assert "held_bytes" in lacuna.connect().status()
    with pytest.raises(lacuna.ConnectionLost, match="lacuna host"):
        lacuna.connect(socket=tmp_path / "absent")
    with pytest.raises(lacuna.ConnectionLost, match="host's config"):
        lacuna.connect(shared_cluster.publisher_config)


def test_one_result_in_every_form(host, token):
    result = host.sql("FROM t ORDER BY id")
    assert result.versions == {"t": token}
    assert result.stats["rows"] == DATA.num_rows
    assert result.to_arrow().equals(DATA)
    assert result.to_pandas().equals(DATA.to_pandas())
    assert result.to_pandas().attrs["lacuna.versions"] == {"t": token}
    assert result.to_polars().equals(pl.DataFrame(DATA))
    assert pa.Table.from_batches(result.batches()).equals(DATA)


def test_duckdb_and_polars_take_a_result_directly(host):
    t = host.sql("FROM t")  # noqa: F841 (DuckDB finds it by name)
    assert [list(duckdb.sql(SUM).fetchone())] == sum_of(DATA)
    assert pl.DataFrame(host.sql("FROM t ORDER BY id")).equals(pl.DataFrame(DATA))


def test_an_empty_result_keeps_its_schema(host):
    assert host.sql("FROM t WHERE id < 0").to_arrow().equals(DATA.slice(0, 0))


@pytest.mark.parametrize(
    "value",
    [
        None,
        True,
        -(2**63),
        2**70,
        0.1,
        "'; DROP TABLE t; --\0é",
        b"\x00\xff",
        Decimal("0.123456789012345678901234567890"),
        datetime.date(2027, 1, 5),
        datetime.datetime(2027, 1, 5, 9, 30, 0, 1, datetime.UTC),
        pd.Timestamp("2027-01-05 09:30:00.123456789"),
        pd.Timestamp("2027-01-05 09:30:00.123456789", tz="Asia/Tokyo"),
        ["a", None],
        [],
    ],
    ids=repr,
)
def test_parameters_come_back_as_they_went(host, value):
    assert rows(host.sql("SELECT ?", [value])) == [[value]]


def test_nanoseconds_survive_in_a_series_or_a_dict(host):
    nanos = 1_799_150_400_123_456_789
    series = pl.Series([nanos]).cast(pl.Datetime("ns", "UTC"))
    sql = "SELECT epoch_ns($1[1]), epoch_ns($2.t), $3 IS NULL"
    assert rows(host.sql(sql, [series, {"t": pd.Timestamp(nanos)}, pd.NaT])) == [
        [nanos, nanos, True]
    ]


def test_a_list_of_unlike_times_is_refused(host):
    noon = datetime.datetime(2027, 1, 5, 12)
    for first in (noon.date(), noon.replace(tzinfo=datetime.UTC)):
        with pytest.raises(TypeError, match="mixes"):
            host.sql("SELECT ?", [[first, noon]])


def test_intervals_reach_frames_as_durations(host):
    result = host.sql("SELECT unnest([INTERVAL '-2 days 1 microsecond', NULL]) AS gap")
    gap = datetime.timedelta(days=-2, microseconds=1)
    assert result.to_polars()["gap"].to_list() == [gap, None]
    assert result.to_pandas()["gap"].max() == gap
    assert host.sql("SELECT INTERVAL 1 MONTH AS m").to_pandas()["m"][0].months == 1


def test_lists_and_named_parameters_filter(host):
    for ids in (
        [5, 30_001],
        (5, 30_001),
        {5, 30_001},
        np.array([5, 30_001]),
        pd.Series([5, 30_001]),
    ):
        sql = "SELECT id FROM t WHERE id IN $ids AND id > $low"
        assert rows(host.sql(sql, {"ids": ids, "low": np.int64(5)})) == [[30_001]]
    with pytest.raises(lacuna.QueryError):
        host.sql("SELECT ?, ?", [1])
    with pytest.raises(TypeError, match="list or a dict"):
        host.sql("SELECT ?", "a")


@pytest.mark.parametrize("make", [dict, pa.table, pd.DataFrame, pl.DataFrame])
def test_the_users_own_table_joins(host, token, make):
    events = make({"id": [7, 20_000], "label": ["x", "y"]})
    sql = "SELECT label, a FROM events JOIN t USING (id) ORDER BY id"
    result = host.sql(sql, tables={"events": events})
    assert rows(result) == [["x", DATA["a"][7].as_py()], ["y", DATA["a"][20_000].as_py()]]
    assert result.versions == {"t": token}
    with pytest.raises(lacuna.QueryError, match="events"):
        host.sql("FROM events")


def test_a_table_too_large_for_the_host_is_refused_by_size(make_cluster):
    host = lacuna.connect(make_cluster(memory_limit="160M").host.config)
    with pytest.raises(lacuna.QueryError) as error:
        host.sql("FROM mine", tables={"mine": {"n": np.arange(5_000_000)}})
    assert error.value.reason == "too_large"
    assert rows(host.sql("SELECT 1")) == [[1]]


def test_users_tables_share_one_limit(make_cluster):
    host = lacuna.connect(make_cluster(memory_limit="160M").host.config)
    tables = {"mine": {"n": np.arange(1_500_000)}}  # 12 MB of the 20 allowed
    count = "SELECT count(*) FROM mine"
    with host.sql("FROM mine, range(1000)", tables=tables):  # Unread, so it goes on running.
        with pytest.raises(lacuna.Missing) as refusal:
            host.sql(count, tables=tables)
        assert refusal.value.reason == "host_busy"
        assert rows(host.sql("SELECT 1")) == [[1]]
    wait_until(lambda: host.status()["queries"]["running"] == 0, "the query to end")
    assert rows(host.sql(count, tables=tables)) == [[1_500_000]]


def test_a_notebook_shows_the_version_and_no_markup_from_data(host, token):
    result = host.sql("SELECT '<script>' AS \"<b>\" FROM t LIMIT 50")
    assert token in repr(result)
    html = result._repr_html_()
    assert token in html
    assert html.count("&lt;script&gt;") == 10
    assert "<b>" not in html
    assert result.to_arrow().num_rows == 50


def test_a_snapshot_keeps_its_version_and_can_be_saved(shared_cluster, host, tmp_path):
    def count(source, **options):
        return rows(source.sql("SELECT count(*) FROM study", **options))[0][0] // 10_000

    first = publish(shared_cluster, numbers(1), table="study")
    snapshot = host.snapshot("Study")
    publish(shared_cluster, numbers(1, seed=1), table="study")
    assert snapshot.versions == {"study": first}
    assert (count(snapshot), count(snapshot, at="study@2"), count(host)) == (1, 2, 2)
    snapshot.save(tmp_path / "study.json")
    assert count(host.load_snapshot(tmp_path / "study.json")) == 1
    assert {"study", "t"} <= set(host.snapshot().versions)


def test_streaming_is_once_and_a_cut_is_an_error(cluster):
    host = lacuna.connect(cluster.host.config)
    result = host.sql("FROM range(10_000_000)")
    assert sum(map(len, result.batches())) == result.stats["rows"] == 10_000_000
    with pytest.raises(lacuna.Error, match="streamed"):
        result.to_arrow()

    with host.sql("FROM range(1_000_000_000)"):
        assert host.status()["queries"]["running"] == 1
    host.sql("FROM range(1_000_000_000)")  # Dropped unread.
    wait_until(lambda: host.status()["queries"]["cancelled"] == 2, "the cancels")

    late = host.sql("SELECT if(range < 2e7, range, error('late')) FROM range(30_000_000)")
    with pytest.raises(lacuna.QueryError, match="late"):
        late.to_arrow()
    with pytest.raises(lacuna.Error):
        late.to_arrow()

    result = host.sql("FROM range(1_000_000_000)")
    cluster.host.kill()
    with pytest.raises(lacuna.ConnectionLost, match="cut short"):
        result.reader().read_all()


def test_progress_is_shown_and_an_interrupt_cancels_the_fill(cluster, capsys):
    publish(cluster, numbers(40))
    with relay_for(cluster) as relay:
        host = lacuna.connect(cluster.host.config)
        relay.hold("ranges", midway=True)
        main = threading.main_thread().ident

        def interrupt():
            relay.holding.wait(30)
            threading.Event().wait(1.5)
            signal.pthread_kill(main, signal.SIGINT)

        threading.Thread(target=interrupt).start()
        with pytest.raises(KeyboardInterrupt):
            host.sql(SUM, progress=True)
        assert "of 3.2 MB" in capsys.readouterr().err
        wait_until(lambda: host.status()["queries"]["cancelled"] == 1, "the cancel", 5)
        assert host.status()["held_chunks"] == 0


def test_a_week_pinned_in_a_notebook_survives_the_network(cluster, tmp_path):
    start = datetime.datetime(2027, 1, 1, tzinfo=datetime.UTC)
    for day in range(14):
        times = [start + datetime.timedelta(days=day, minutes=m) for m in range(1000)]
        frame = pl.DataFrame({"ts": times, "symbol": ["A", "B"] * 500, "price": [day + 0.5] * 1000})
        frame.write_parquet(tmp_path / f"lake/day{day:02}.parquet", mkdir=True)
    token = cluster.publish("trades", tmp_path / "lake")
    host = lacuna.connect(cluster.host.config)
    week = "FROM trades WHERE ts >= '2027-01-08'"
    study = f"SELECT symbol, avg(price) AS price {week} GROUP BY 1 ORDER BY 1"

    snapshot = host.snapshot("trades")
    online = snapshot.sql(study).to_pandas()
    assert online.to_dict("list") == {"symbol": ["A", "B"], "price": [10.5, 10.5]}
    snapshot.fetch(week, pin="week")
    assert snapshot.explain(week)["tables"]["trades"]["bytes_to_fetch"] == 0
    snapshot.save(tmp_path / "week.json")
    cluster.host.run("evict", "--all")
    cluster.origin.stop()
    cluster.host.restart()

    snapshot = host.load_snapshot(tmp_path / "week.json")
    assert snapshot.sql(study).to_pandas().equals(online)
    with pytest.raises(lacuna.Missing) as missing:
        snapshot.sql("SELECT avg(price) FROM trades")
    assert missing.value.reason == "origins_unreachable"
    with pytest.raises(lacuna.Stale) as stale:
        host.sql(study)
    assert stale.value.reason == "latest_unconfirmed"
    assert stale.value.last_confirmed["trades"].token == token
    assert host.sql(study, at=token).to_pandas().equals(online)
    host.unpin("week")
    assert host.status()["pins"] == []


def test_the_package_needs_only_pyarrow(shared_cluster, token):
    script = (
        "import sys; sys.modules.update(pandas=None, polars=None, numpy=None, duckdb=None)\n"
        "import lacuna; print(lacuna.connect().sql('SELECT ?', [7]).to_arrow()[0][0])"
    )
    variables = {"PYTHONPATH": str(ROOT / "python"), "LACUNA_CONFIG": shared_cluster.host.config}
    output = subprocess.check_output([sys.executable, "-c", script], env=os.environ | variables)
    assert output == b"7\n"
