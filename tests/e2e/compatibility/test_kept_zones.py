"""Polars and pyarrow get the zones of a table's files from versions that record none."""

import polars as pl
import pyarrow.compute as pc
import pytest

import lacuna
from support.kept.faults import cluster_of, unpack
from support.kept.zones import NEW_YORK, TOKYO, WAYS, rows_of, times
from support.publishing import write


@pytest.fixture
def kept(tmp_path):
    with cluster_of(unpack("0.5.0-zones", tmp_path)) as cluster:
        yield cluster


def zone_of(host, table, **options):
    zone = host.dataset(table, **options).schema.field("ts").type.tz
    assert host.scan_polars(table, **options).collect_schema()["ts"].time_zone == zone
    return zone


def test_a_filter_takes_the_rows_that_it_takes_of_the_files(kept, tmp_path):
    host = lacuna.connect(kept.host.config)
    files = pl.scan_parquet(tmp_path / "lake/plain/*.parquet")
    for way in WAYS:
        for test in (pl.col("ts").dt.hour() == 9, pl.col("sent").dt.day() == 6):
            expected = files.filter(test).collect()["x"].to_list()
            assert host.scan_polars(way).filter(test).collect()["x"].to_list() == expected, way
        at_nine = host.dataset(way).to_table(["x"], pc.hour(pc.field("ts")) == 9)
        assert at_nine["x"].to_pylist() == [16, 19], way


def test_the_zone_is_that_of_the_first_file_with_values(kept):
    host = lacuna.connect(kept.host.config)
    assert host.dataset("late").schema.field("fills").type.value_type.tz == TOKYO
    assert kept.host.rows("SELECT count(DISTINCT ts) FROM wide") == [[3]]
    for table in ("late", "wide", "converted"):
        assert zone_of(host, table) == NEW_YORK
    assert zone_of(host, "duck") == "UTC"


def test_a_later_file_in_another_zone_does_not_change_it(kept, tmp_path):
    host = lacuna.connect(kept.host.config)
    later = rows_of(7).set_column(1, "ts", times("UTC", 7))
    kept.publish("plain", write(tmp_path / "7.parquet", later), "--append")
    assert f"in {NEW_YORK}" in kept.run("schema", "plain").stdout
    assert zone_of(host, "plain") == zone_of(host, "plain", at="plain@1") == NEW_YORK


def test_a_zone_that_may_be_lost_is_not_taken_for_utc(kept, tmp_path):
    host = lacuna.connect(kept.host.config)
    for read in (host.scan_polars, host.dataset):
        with pytest.raises(lacuna.QueryError, match=r'kept no zone.*time_zone="UTC"'):
            read("stripped")
    assert zone_of(lacuna.connect(kept.host.config, time_zone="UTC"), "stripped") == "UTC"
    kept.publish("stripped", write(tmp_path / "7.parquet", rows_of(7)), "--append")
    assert zone_of(host, "stripped") == NEW_YORK


def test_a_pin_gives_the_zone_offline_or_is_refused(kept):
    host = lacuna.connect(kept.host.config)
    snapshot = host.snapshot("plain", "wide")
    snapshot.fetch("FROM plain", pin="study")
    snapshot.fetch("SELECT ts FROM wide", pin="study")
    kept.origin.stop()
    assert zone_of(snapshot, "plain") == NEW_YORK
    with pytest.raises(lacuna.Missing, match='time_zone="UTC"'):
        snapshot.scan_polars("wide")
    chosen = lacuna.connect(kept.host.config, time_zone=NEW_YORK)
    hours = chosen.scan_polars("wide", at="study").select(pl.col("ts").dt.hour()).collect()
    assert set(hours["ts"]) == {4, 9, 19}
