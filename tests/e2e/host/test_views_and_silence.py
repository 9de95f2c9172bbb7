"""A view does not answer for a table, whatever the origins do."""

import threading

import pytest

from support.publishing import write
from support.workers import call

SQL = "SELECT price FROM adjusted"


@pytest.fixture
def host(cluster, tmp_path):
    cluster.publish("ticks", write(tmp_path / "ticks.parquet", price=[100]))
    view = "CREATE VIEW adjusted AS SELECT price // 10 AS price FROM ticks;"
    call(cluster.host, "define", {"name": "mine", "sql": view})
    assert cluster.host.rows(SQL) == [[10]]
    cluster.publish("adjusted", write(tmp_path / "adjusted.parquet", price=[999]))
    return cluster.host


def test_a_table_that_was_read_by_its_number_is_known_after_a_restart(cluster, host):
    assert host.rows(SQL, at="adjusted@1") == [[999]]
    cluster.origin.stop()
    host.restart()
    assert "refused" in host.query(SQL, at="ticks@1")
    assert "adjusted" in host.run("tables").stdout


def test_a_slow_origin_is_waited_for(cluster, host):
    cluster.run("tag", "eod", "ticks", "adjusted")
    cluster.origin.pause()
    resume = threading.Timer(1.5, cluster.origin.resume)
    resume.start()
    reply = host.query(SQL, at="eod")
    resume.join()
    assert "refused" in reply or reply["rows"] == [[999]]
    assert host.rows(SQL, at="eod") == [[999]]


def test_a_new_macro_of_the_team_takes_the_place_of_a_series_function(cluster, tmp_path):
    (team := tmp_path / "team").mkdir()
    cluster.host.restart(definitions=team)
    cluster.publish("t", write(tmp_path / "t.parquet", ts=[1, 2, 3], price=[10.0, 20.0, 30.0]))
    sql = "SELECT ema(price, 0.5) OVER (ORDER BY ts) FROM t ORDER BY ts DESC LIMIT 1"
    assert cluster.host.rows(sql) == [[22.5]]
    (team / "ema.sql").write_text("CREATE MACRO ema(x, alpha) AS avg(x);")
    assert cluster.host.rows(sql) == [[20.0]]
