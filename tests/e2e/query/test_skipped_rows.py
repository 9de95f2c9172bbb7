"""Rows that a filter makes a scan skip leave no trace in those that it reads."""

import datetime as dt

import pyarrow as pa
import pytest

from support.sql import QueryFailed, ask, publish_rows

ROWS = 10_000


def missing_at_first(value):
    return [None if n < 2000 else value(n) for n in range(ROWS)]


TRADES = pa.table(
    {
        "id": range(ROWS),
        "quote": missing_at_first(lambda n: {"bid": n, "ask": n + 1}),
        "deep": [{"quote": quote} for quote in missing_at_first(lambda n: {"text": str(n)})],
        "book": missing_at_first(lambda n: {"bids": [n], "size": n}),
        "nothing": pa.nulls(ROWS),
        "half": [{"id": n, "nothing": None} for n in range(ROWS)],
    }
)


@pytest.mark.parametrize("dictionary", [True, False])
@pytest.mark.parametrize("column", TRADES.column_names[1:])
def test_a_filter_leaves_the_values_of_other_columns(shared_cluster, tmp_path, column, dictionary):
    name = f"{column}_{dictionary}".lower()
    rows = TRADES.select(["id", column])
    publish_rows(shared_cluster, tmp_path, name, rows, use_dictionary=dictionary)
    for first in (2500, 5000):
        found = ask(shared_cluster.host, f"FROM {name} WHERE id >= {first}")
        assert found.to_pylist() == rows[first:].to_pylist()


@pytest.fixture(scope="module")
def events(shared_cluster, tmp_path_factory):
    """Every fourth row has values on which functions fail."""
    good, bad = dt.datetime(2026, 1, 1), dt.datetime(9999, 12, 31)
    four = {
        "kind": ["json", "text", "json", "json"],
        "payload": ['{"qty": 1}', "N/A", '{"qty": 2}', '{"qty": 3}'],
        "ends": [good, bad, good, good],
        "seconds": [1.0, float("nan"), 2.0, 3.0],
        "point": [[1.0, 0.0], [None, 1.0], None, [0.0, 1.0]],
    }
    four["head"] = [f'{{"a": "{kind}"}}' for kind in four["kind"]]
    rows = pa.table({name: values * 1500 for name, values in four.items()})
    publish_rows(shared_cluster, tmp_path_factory.mktemp("events"), "events", rows)
    return shared_cluster.host


GUARDED = {
    "SELECT sum(try(payload->>'qty')::INT) FROM events": 9000,
    "SELECT sum(try(json_array_length(payload) + 1)) FROM events": 4500,
    "SELECT count(try(epoch_ns(ends))) FROM events": 4500,
    "SELECT sum((payload->>'qty')::INT) FROM events WHERE json_valid(payload)": 9000,
    "SELECT sum(if(json_valid(payload), (payload->>'qty')::INT, 0)) FROM events": 9000,
    "SELECT count(*) FROM events WHERE kind = 'json' AND (payload->>'qty') = '1'": 1500,
    "SELECT count(*) FROM events WHERE json_valid(payload) AND (payload->>'qty') = '1'": 1500,
    "SELECT count(*) FROM events WHERE kind = 'json' AND (payload->'qty') = '1'": 1500,
    "SELECT sum((payload->>'qty')::INT) FILTER (kind = 'json') FROM events": 9000,
    "SELECT sum(seconds::INT) FILTER (isfinite(seconds)) OVER () FROM events LIMIT 1": 9000,
    "SELECT len(list(kind ORDER BY seconds::INT) FILTER (isfinite(seconds)) OVER ()) FROM events LIMIT 1": 4500,
    "SELECT len(list(array_value(seconds)) FILTER (kind = 'json')) FROM events": 4500,
    "SELECT count(*) FROM events WHERE (payload->>'qty') = '1' AND kind = 'json'": 1500,
    "SELECT count(*) FROM events WHERE epoch_ns(ends) > 0 AND (head->>'a') = 'json'": 4500,
    "SELECT count(*) FROM events WHERE (head->>'a') = 'json' AND epoch_ns(ends) > 0": 4500,
    "SELECT count(*) FROM (SELECT seconds::INT AS n FROM events WHERE (head->>'a') = 'json') WHERE n > 1": 3000,
    "SELECT count(to_timestamp(seconds)) FROM events WHERE isfinite(seconds)": 4500,
    "SELECT count(*) FROM events WHERE isfinite(seconds) AND to_timestamp(seconds) < now()": 4500,
    "SELECT sum(list_dot_product(point, [2, 3])) FROM events WHERE kind = 'json'": 7500,
}


@pytest.mark.parametrize("sql", GUARDED)
def test_a_function_fails_on_no_row_that_it_is_kept_from(events, sql):
    assert ask(events, sql)[0].to_pylist() == [GUARDED[sql]]


@pytest.mark.parametrize("call", ["payload->>'qty'", "point <-> [1, 2]"])
def test_a_function_still_fails_on_a_row_that_it_is_given(events, call):
    with pytest.raises(QueryFailed, match=r"Malformed JSON|can not contain NULL"):
        ask(events, f"SELECT count({call}) FROM events")


STRUCTS = "(SELECT {'a': i, 'b': i} AS x FROM range(3000) t(i) WHERE i % 9 > 0)"


@pytest.mark.parametrize(
    "rows",
    [
        f"SELECT x, x > ANY (SELECT {{'a': i, 'b': i}} FROM range(3) t(i)) AS m FROM {STRUCTS}",
        f"SELECT x, m FROM {STRUCTS}, unnest([x.b + x.a]) u(m)",
    ],
    ids=["any", "lateral"],
)
def test_a_struct_keeps_its_fields_when_it_is_read_a_row_at_a_time(shared_cluster, rows):
    assert shared_cluster.host.rows(f"SELECT sum(x.a), count(m) FROM ({rows})") == [[3998001, 2666]]


def test_an_outer_asof_join_gives_null_lists_after_rows_without_a_match(shared_cluster):
    left = "(SELECT range % 3 AS k, 0 AS ts, [range] AS tags, {'a': range} AS s FROM range(99))"
    right = "(SELECT range % 3 AS k, 1 + range AS ts FROM range(99))"
    join = f"{left} a ASOF RIGHT JOIN {right} q ON a.k = q.k AND a.ts > q.ts"
    found = ask(shared_cluster.host, f"SELECT tags, s FROM {join}")
    assert found.to_pylist() == [{"tags": None, "s": None}] * 99


def test_a_deletion_with_try_takes_only_the_rows_that_fail(shared_cluster, tmp_path):
    payloads = ["N/A" if n == 7 else f'{{"qty": {n % 50}}}' for n in range(2000)]
    publish_rows(shared_cluster, tmp_path, "fills", pa.table({"payload": payloads}))
    shared_cluster.publish("fills", "--delete-where", "try(payload->>'qty') IS NULL")
    assert shared_cluster.host.rows("SELECT count(*) FROM fills") == [[1999]]


def test_a_filter_fails_on_a_row_that_the_others_keep(events):
    with pytest.raises(QueryFailed, match="Malformed JSON"):
        ask(events, "FROM events WHERE (payload->>'qty') = '1' AND kind = 'text'")
