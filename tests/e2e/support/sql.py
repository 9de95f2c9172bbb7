"""Asks a host for Arrow, and puts answers in a form in which they can be compared."""

import json
import math

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from harness.host_client import HostConnection


class QueryFailed(Exception):
    pass


def ask(host, sql, **options):
    connection = HostConnection(host.socket)
    try:
        request = {"sql": sql, "format": "arrow", **options}
        connection.request("POST", "/v1/query", json.dumps(request).encode())
        response = connection.getresponse()
        if response.status != 200:
            raise QueryFailed(f"{sql}: {response.read().decode()}")
        return pa.ipc.open_stream(response.read()).read_all()
    finally:
        connection.close()


def plain_duckdb(time_zone="UTC"):
    """With no optimizer it skips no row, so it shares no pruning mistake with a host."""
    connection = duckdb.connect(config={"threads": 1})
    connection.execute(f"SET TimeZone = '{time_zone}'; PRAGMA disable_optimizer")
    # A difference of nanoseconds is the time that has passed. DuckDB's counts days on the calendar.
    connection.execute(
        "CREATE MACRO subtract(a, b) AS CASE WHEN contains(typeof(a) || typeof(b), 'ZONE')"
        " THEN timezone('UTC', a::TIMESTAMPTZ) - timezone('UTC', b::TIMESTAMPTZ)"
        " ELSE a::TIMESTAMP - b::TIMESTAMP END"
    )
    # For bars of up to two hours, in whole quarters: it looks back for the last one's start.
    connection.execute(
        "CREATE MACRO bar_by_clock(width, instant, place) AS list_max([m FOR m IN"
        " [time_bucket(INTERVAL 15 MINUTE, instant) - to_minutes(15 * i) FOR i IN range(13)]"
        " IF time_bucket(width, timezone(place, m)) = timezone(place, m)"
        " OR time_bucket(width, timezone(place, m)) > timezone(place, m - INTERVAL 15 MINUTE)])"
    )
    # It also counts a day too few from one that starts at 01:00. Dates have no such fault.
    connection.execute(
        "CREATE MACRO date_diff(part, a, b) AS CASE WHEN part IN ('day', 'month')"
        " THEN system.main.date_diff(part, a::DATE, b::DATE)"
        " ELSE system.main.date_diff(part, a, b) END"
    )
    return connection


def _comparable(value):
    if isinstance(value, float):
        return "NaN" if math.isnan(value) else value + 0.0
    if isinstance(value, list | tuple):
        return [_comparable(item) for item in value]
    if isinstance(value, dict):
        return {key: _comparable(item) for key, item in value.items()}
    return value


def _without_times(kind):
    """Python's datetime has neither nanoseconds nor the range, so times become integers."""
    if pa.types.is_timestamp(kind) or pa.types.is_duration(kind):
        return pa.int64()
    if pa.types.is_struct(kind):
        return pa.struct([field.with_type(_without_times(field.type)) for field in kind])
    if pa.types.is_list(kind):
        return pa.list_(_without_times(kind.value_type))
    return kind


def rows_of(table):
    columns = [column.cast(_without_times(column.type)).to_pylist() for column in table.columns]
    return [_comparable(row) for row in zip(*columns, strict=True)]


def publish_rows(cluster, folder, name, table, *flags, **options):
    """Publishes `table` as one more file of the table `name`."""
    path = folder / f"{name}-{len(list(folder.glob(f'{name}-*')))}.parquet"
    pq.write_table(table, path, **options)
    return cluster.publish(name, path, *flags)
