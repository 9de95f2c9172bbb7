"""A table that grows by the hour, for the tests of following."""

import itertools
from datetime import datetime, timedelta

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from harness.program import wait_until
from harness.tokens import number_of

START = datetime(2027, 1, 4)
ROWS = 20_000
GROUP_ROWS = 1_000
SYMBOLS = [f"S{number:03}" for number in range(200)]


def hour_rows(hour, by_symbol=False, rows=ROWS):
    random = np.random.default_rng(abs(hour))
    offsets = np.sort(random.integers(0, 3600 * 10**6, rows)).astype("timedelta64[us]")
    table = pa.table(
        {
            "ts": np.datetime64(START + timedelta(hours=hour), "us") + offsets,
            "symbol": random.choice(SYMBOLS, rows),
            **{name: random.integers(1, 1 << 30, rows) for name in "abcd"},
        }
    )
    return table.sort_by("symbol") if by_symbol else table


class Hours:
    """Publishes one hour after another, and asks about the newest."""

    def __init__(self, cluster, by_symbol=False, table="t"):
        self.cluster = cluster
        self.table = table
        self.published = []
        self._by_symbol = by_symbol
        self._names = itertools.count()

    def write(self, rows):
        path = self.cluster.directory.parent / f"{self.table}-{next(self._names)}.parquet"
        pq.write_table(rows, path, row_group_size=GROUP_ROWS, compression="none")
        return path

    def next_rows(self):
        return hour_rows(len(self.published), self._by_symbol)

    def append(self, *flags):
        rows = self.next_rows()
        self.token = self.cluster.publish(self.table, self.write(rows), *flags)
        self.published.append(rows)
        return self.token

    def sql(self, column="a", hours=1, symbol=None):
        since = START + timedelta(hours=len(self.published) - hours)
        only = f" AND symbol = '{symbol}'" if symbol else ""
        return f"SELECT sum({column}), count(*) FROM {self.table} WHERE ts >= '{since}'{only}"

    def fetched(self, host, column="a", hours=1, symbol=None):
        """Asks, checks the answer, and returns the bytes that the query waited for."""
        rows = pa.concat_tables(self.published[-hours:])
        if symbol:
            rows = rows.filter(pc.field("symbol") == symbol)
        reply = host.query(self.sql(column, hours, symbol))
        assert reply.get("rows") == [[pc.sum(rows[column]).as_py(), rows.num_rows]], reply
        assert reply["versions"] == {self.table: self.token}
        return reply["stats"]["bytes_fetched"]

    def teach(self, hosts, **query):
        for _ in range(3):
            self.append()
            for host in hosts:
                assert self.fetched(host, **query) > 0
                rest(host)

    def followed(self, host):
        """Waits until the host has done all that it will about the last version."""
        return rest(host, self.table, number_of(self.token))


def mirrored_files(host):
    return list((host.data / "mirror").glob("t.*"))


def rest(host, table=None, version=0):
    """Returns what the host says of following `table`, once it is idle at that version."""
    found = {}

    def idle():
        following = host.status()["following"]
        found.update(next((t for t in following["tables"] if t["name"] == table), {}))
        return not following["busy"] and found.get("version", 0) >= version

    wait_until(idle, f"{host.name} to finish fetching ahead")
    return found
