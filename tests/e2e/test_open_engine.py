"""Faults of the SQL engine that are still open."""

import pytest
from sql_support import ask, rows_of


@pytest.mark.xfail(strict=True, reason="list_unique takes 1 day and 24 hours for two values")
def test_equal_intervals_count_once_in_a_list(shared_cluster):
    sql = "SELECT list_unique([INTERVAL 1 DAY, INTERVAL 24 HOUR])"
    assert rows_of(ask(shared_cluster.host, sql)) == [[1]]


@pytest.mark.xfail(strict=True, reason="max of a list or struct turns a -0.0 in it into 0.0")
def test_a_nested_zero_keeps_its_sign(shared_cluster):
    sql = "SELECT signbit(max([z])[1]) FROM (VALUES (-0e0)) t(z)"
    assert rows_of(ask(shared_cluster.host, sql)) == [[True]]


@pytest.mark.xfail(strict=True, reason="a macro draws random() anew for each use of its argument")
def test_nullif_draws_once(shared_cluster):
    sql = "SELECT count(*) FROM range(999) WHERE nullif(floor(random() * 2), 0) = 0"
    assert rows_of(ask(shared_cluster.host, sql)) == [[0]]


@pytest.mark.xfail(strict=True, reason="a CASE on random() evaluates branches that no row takes")
def test_a_case_on_random_skips_its_other_branches(shared_cluster):
    sql = "SELECT CASE floor(random() * 2) WHEN 0 THEN 1 WHEN 1 THEN 1 ELSE error('never') END"
    assert rows_of(ask(shared_cluster.host, sql)) == [[1]]
