"""Near twins of queries, on a table that changes in every way, give the bits of `reuse = false`.

A program that leaves out any one part of the key does not.
"""

import random
import re
import shutil

import psycopg
import pyarrow as pa
import pytest

import lacuna
from harness.cluster import Cluster
from harness.host_client import HostConnection
from harness.postgres import postgres_for
from harness.program import LACUNA, ROOT
from support.publishing import heads
from support.reuse import FIRST_HOUR, ROW_GROUP_ROWS, hour_of_ticks, reusing_and_afresh, save
from support.tiers import SANITIZED

KEY_PARTS = re.findall(r"^  k(\w+),", (ROOT / "src/query/reuse/key.h").read_text(), re.MULTILINE)
assert len(KEY_PARTS) >= 15

# A twin differs from its query in one of these.
CHOICES = {
    "group": ["sym", "hour(ts)", "ts::DATE", "venue", "size % 3", "size % 4", "NULL"],
    "value": [
        "sum(price * size) / sum(size)",
        "sum(price + size) / sum(size)",
        "avg(price)",
        "stddev(price)",
        "arg_max(price, ts)",
        "arg_min(price, ts)",
        "last(price ORDER BY ts)",
        "first(price ORDER BY ts)",
        "sum(size) FILTER (price > 50)",
        "sum(size) FILTER (price > 51)",
        "max(seen)::VARCHAR",
    ],
    "filter": [
        "true",
        "sym = 'A'",
        "sym = 'B'",
        "size > $n",
        "price * 10 > size",
        "price * 11 > size",
        "price * $n > size",
        "sym IN ('A', 'B', 'C', 'x', 'y', 'z')",
        "sym IN ('A', 'B', 'D', 'x', 'y', 'z')",
        "size IN (FROM mine)",
    ],
    "since": ["2027-01-01 00:00", "2027-01-05 01:00", "2027-01-05 01:10", "2027-01-05 01:20"],
    "n": [10, 11],
    "mine": [(1, 2, 3), (1, 2, 4)],
    "zone": ["UTC", "America/New_York", "Asia/Kolkata"],
}
TOP_CHOICES = {
    "columns": ["ts, price, size, seen", "ts, price, size + 1, seen", "venue, sym", "price - size"],
    "key": ["price", "size", "-price", "price + size", "price - size", "price * size"],
    "order": ["DESC", "ASC", "DESC NULLS FIRST", "DESC, price", "DESC, seen", "DESC, ts DESC"],
    "limit": ["3", "1", "5", "2 OFFSET 1"],
    "filter": ["size % 2 = 0", "size % 2 = 1", "sym = 'A'", "sym = 'B'", "hour(ts) % 2 = 0"],
    "since": CHOICES["since"],
    "zone": CHOICES["zone"],
}


def text_of(query):
    rows = f"FROM ticks WHERE ({query['filter']}) AND ts >= '{query['since']}:00+00'"
    if "group" in query:
        return f"SELECT {query['group']}, {query['value']}, count(*) {rows} GROUP BY 1 ORDER BY 1"
    order = f"ORDER BY {query['key']} {query['order']} LIMIT {query['limit']}"
    return f"SELECT {query['columns']} {rows} {order}"


def ask(host, query):
    sql = text_of(query)
    result = host.sql(
        sql,
        {"n": query["n"]} if "$n" in sql else None,
        tables={"mine": pa.table({"size": query.get("mine", [0])})},
        time_zone=query["zone"],
    )
    return (result.to_arrow(), result.versions), result.stats["reuse"]


def minute_of(hour, number):
    """About a minute, and always as many rows."""
    step = 3600 * 10**6 // (2 * ROW_GROUP_ROWS)
    first = (FIRST_HOUR + hour) * 3600 * 10**6 + number * 500 * step
    return f"epoch_us(ts) BETWEEN {first} AND {first + 499 * step}"


class Table:
    """Each change keeps as much as it can of what a careless key would go by."""

    def __init__(self, cluster, folder, draw):
        self.cluster, self.folder, self.draw = cluster, folder, draw
        self.files = {}
        self.hours = 0
        for _ in range(4):
            self.append()
        self.put("bare", venue="X", rows=20_000)

    def put(self, hour, **changes):
        old = self.files.get(hour)
        new = self.files[hour] = (old or {}) | changes
        options = {key: value for key, value in new.items() if key != "venue"}
        if hour == "bare":
            rows = pa.table({"ts": hour_of_ticks(90, **options)["ts"]})
        else:
            rows = hour_of_ticks(hour, **options)
        path = save(self.folder / f"venue={new['venue']}/{hour}.parquet", rows)
        flags = [f"--remove=venue={old['venue']}/{hour}.parquet"] if old else []
        if old and old["venue"] != new["venue"]:
            flags += [f"--before=venue={old['venue']}/{hour}.parquet", "--allow-duplicates"]
        self.publish(path, f"--base={self.folder}", *flags)

    def publish(self, *arguments):
        self.cluster.publish("ticks", *arguments)

    def any_hour(self):
        return self.draw.choice([hour for hour in self.files if hour != "bare"])

    def append(self):
        self.put(self.hours, venue="X", unit="us", seed=0)
        self.hours += 1

    def correct(self):
        self.put(self.any_hour(), seed=self.draw.randrange(1, 10**6))

    def move_to_another_partition(self):
        hour = self.any_hour()
        self.put(hour, venue="Y" if self.files[hour]["venue"] == "X" else "X")

    def change_a_unit_and_no_byte(self):
        hour = self.any_hour()
        self.put(hour, unit="ms" if self.files[hour]["unit"] == "us" else "us")

    def change_only_a_count_of_rows(self):
        self.put("bare", rows=self.files["bare"]["rows"] + 1)

    def remove(self):
        hour = self.any_hour()
        name = f"venue={self.files.pop(hour)['venue']}/{hour}.parquet"
        self.publish(f"--remove={name}")

    def start_a_column_afresh(self):
        self.publish("--drop-column=seen")
        path = save(self.folder / "venue=X/new.parquet", hour_of_ticks(50, unit="us"))
        self.publish(path, f"--base={self.folder}", "--add-column=seen")

    def mark_rows(self):
        hour = 20 + self.hours
        self.put(hour, venue="X", unit="us", seed=0)
        self.unmarked = heads(self.cluster)["ticks"]
        self.publish(f"--delete-where={minute_of(hour, 0)}", "--mark")

    def mark_as_many_others(self):
        self.cluster.run("rollback", "ticks", self.unmarked)
        self.publish(f"--delete-where={minute_of(20 + self.hours, 1)}", "--mark")

    def changes(self):
        """Those that go by a file's name come first."""
        first = [
            self.append,
            self.correct,
            self.move_to_another_partition,
            self.change_a_unit_and_no_byte,
            self.change_only_a_count_of_rows,
            self.remove,
        ]
        then = [
            lambda: self.cluster.run("compact", "ticks"),
            self.start_a_column_afresh,
            lambda: self.publish("--delete-where=size = 7 AND ts < '2027-01-05 02:00:00+00'"),
        ]
        drawn = self.draw.sample(first, len(first)) + self.draw.sample(then, len(then))
        return [*drawn, self.mark_rows, self.mark_as_many_others]


class WrongReuseError(AssertionError):
    pass


def check_twins(cluster, nodes, folder, seed):
    draw = random.Random(seed)
    reusing, afresh = (lacuna.connect(node.config) for node in nodes)
    table = Table(cluster, folder, draw)
    check_dialects(nodes[0])
    seen = []

    def check(query):
        expected, none = ask(afresh, query)
        assert none == {"answer": False, "row_groups": 0, "bytes": 0}
        try:
            found, reused = ask(reusing, query)
        except lacuna.Error as error:
            raise WrongReuseError(query) from error
        if found != expected:
            raise WrongReuseError(query, found, expected)
        seen.append("answer" if reused["answer"] else "partials" if reused["row_groups"] else "")

    def drawn(**fixed):
        return {key: draw.choice(values) for key, values in CHOICES.items()} | fixed

    # Between them, these would notice each change.
    regulars = [
        drawn(group="venue", value="avg(price)", filter="true"),
        drawn(group="sym", value="max(seen)::VARCHAR", filter="true", since="2027-01-01 00:00"),
        drawn(group="hour(ts)", filter="price * $n > size"),
        drawn(filter="size IN (FROM mine)"),
    ]
    top = {key: values[0] for key, values in TOP_CHOICES.items()}
    for key, values in TOP_CHOICES.items():
        for value in values:
            check(top | {key: value})
    for order in TOP_CHOICES["order"]:
        check(top | {"key": "size", "order": order})  # whose ties the second key decides
    regulars.insert(0, top | {"limit": "40"})
    for change in [lambda: None, *table.changes()]:
        change()
        for query in regulars:
            check(query)
        for query in (draw.choice(regulars[3:]), drawn()):
            for key, values in CHOICES.items():
                check(query | {key: draw.choice([one for one in values if one != query[key]])})
            check(query)
        for _ in range(3):
            key = draw.choice(list(TOP_CHOICES))
            check(top := top | {key: draw.choice(TOP_CHOICES[key])})
    assert seen.count("answer") > 8 and seen.count("partials") > 15, seen


def check_dialects(host):
    sql = "SELECT sym FROM ticks GROUP BY 1 ORDER BY 1 DESC LIMIT 1"
    link = HostConnection(host.socket)
    for _ in range(2):
        found = link.query(sql)["rows"], link.query(sql, dialect="postgres")["rows"]
        if found != ([["a symbol with a long name"]], [[None]]):
            raise WrongReuseError(sql, found)


@pytest.mark.parametrize("seed", [1, 2])
def test_near_twins_on_a_changing_table(make_cluster, tmp_path, seed):
    cluster, *nodes = reusing_and_afresh(make_cluster)
    check_twins(cluster, nodes, tmp_path / "lake", seed)


@pytest.mark.skipif(SANITIZED, reason="it judges the test above, which any one build shows")
@pytest.mark.parametrize("part", KEY_PARTS)
def test_near_twins_notice_a_part_that_is_left_out_of_the_key(tmp_path, part):
    if not (forgetful := LACUNA.with_name("forgetful")).exists():
        pytest.skip(f"{forgetful} is absent; `make build` makes it")
    program = shutil.copy(forgetful, tmp_path / f"forgets-{KEY_PARTS.index(part)}")
    with Cluster(tmp_path / "cluster", hosts=2, threads=2, follow=False) as cluster:
        cluster.hosts[0].argv[0] = str(program)
        cluster.hosts[0].restart()
        cluster.hosts[1].restart(reuse=False)
        with pytest.raises(WrongReuseError):
            check_twins(cluster, cluster.hosts, tmp_path / "lake", seed=1)
    program.unlink()


def test_partials_through_postgresqls_protocol(make_cluster, tmp_path):
    cluster, host, _ = reusing_and_afresh(make_cluster)
    cluster.publish("ticks", save(tmp_path / "0.parquet", hour_of_ticks(0)))
    link = HostConnection(host.socket)
    with postgres_for(host) as port, psycopg.connect(port.address, autocommit=True) as db:
        vwap = "SELECT sym, sum(price * size) / sum(size), avg(size) FROM ticks GROUP BY 1"
        first = db.execute(vwap).fetchall()
        assert db.execute(vwap).fetchall() == first and len(first) == 8
    assert link.query(vwap, dialect="postgres")["stats"]["reuse"]["row_groups"] == 2
