"""An integer that meets a FLOAT keeps its digits, or fails."""

import pytest

from support.sql import QueryFailed, ask, rows_of

BARS = "WITH bars AS (SELECT 0.1::FLOAT AS close, {} + range AS volume FROM range(1)) "


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT max(value) FROM (UNPIVOT bars ON close, volume)",
        "SELECT max(close) FROM (SELECT close FROM bars UNION ALL SELECT volume FROM bars)",
        "SELECT max(x) FROM (SELECT volume x FROM bars UNION ALL BY NAME SELECT close x FROM bars)",
        "SELECT coalesce(volume, close) FROM bars",
        "SELECT if(close < 0, close, volume) FROM bars",
        "SELECT greatest(close, volume) FROM bars",
        "SELECT [close, volume][2] FROM bars",
        "SELECT max(x) FROM bars, (VALUES (close), (volume)) v(x)",
    ],
)
def test_it_is_passed_on_whole_or_fails(shared_cluster, sql):
    assert rows_of(ask(shared_cluster.host, BARS.format(2**24 + 2) + sql)) == [[2**24 + 2]]
    with pytest.raises(QueryFailed, match="16777217 would be rounded"):
        ask(shared_cluster.host, BARS.format(2**24 + 1) + sql)


@pytest.mark.parametrize("volume", ["volume", "16777217"])
def test_it_is_compared_whole(shared_cluster, volume):
    tests = f"f = {volume}, f < {volume}, f IN (0.1, {volume}), close IN (0.1, {volume})"
    joined = f"(SELECT count(*) FROM near JOIN bars ON f = {volume})"
    sql = f", near AS (SELECT 16777216::FLOAT AS f) SELECT {tests}, {joined} FROM bars, near"
    got = rows_of(ask(shared_cluster.host, BARS.format(2**24 + 1) + sql))
    assert got == [[False, True, False, True, 0]]


def test_a_constant_may_stand_for_a_float(shared_cluster):
    sql = "SELECT least(close, 2147483647) = close, coalesce(NULL::FLOAT, 999999999) FROM bars"
    assert rows_of(ask(shared_cluster.host, BARS.format(1) + sql)) == [[True, 1e9]]


def test_a_written_cast_and_arithmetic_still_round(shared_cluster):
    sql = "SELECT volume::FLOAT, coalesce(volume::FLOAT, close), close + volume FROM bars"
    assert rows_of(ask(shared_cluster.host, BARS.format(2**24 + 1) + sql)) == [[2**24] * 3]
