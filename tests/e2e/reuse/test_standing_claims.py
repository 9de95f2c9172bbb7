"""A repeated query lists only what is new, and leaves all its chunks held as any other does."""

import contextlib
import json
import random

import numpy as np
import pyarrow as pa
import pytest

from harness.host_client import HostConnection
from support.following import Hours, rest
from support.reuse import reusing_and_afresh, save

FILE_ROWS = 60
TOTALS = "SELECT sym, sum(size), stddev(price) FROM t GROUP BY 1 ORDER BY 1"


def rows_of_file(number, seed=0, rows=FILE_ROWS):
    draw = np.random.default_rng([number, seed])
    ids = number * rows + np.arange(rows)
    return pa.table(
        {
            "id": ids,
            "ts": pa.array(ids * 60 * 10**6, pa.timestamp("us", "UTC")),
            "sym": pa.array(["A", "B", "C", None]).take(draw.integers(4, size=rows)),
            "price": draw.random(rows) * 100,
            "size": draw.integers(1, 1000, size=rows, dtype=np.int32),
            "part": ids // 1200,
            "lot": draw.integers(1, 1000, size=rows, dtype=np.int32),
        }
    )


def append(cluster, folder, numbers, table="t", rows=FILE_ROWS):
    place = folder / f"{table}-{numbers[0]}"
    for number in numbers:
        save(place / f"{number:05}.parquet", rows_of_file(number, rows=rows), rows // 3)
    return cluster.publish(table, place, "--append")


def query(host, sql, **options):
    with contextlib.closing(HostConnection(host.socket)) as link:
        return link.query(sql, **options)


def chunks_listed(answer):
    return sum(fill["chunks_needed"] for fill in answer["stats"]["fills"])


def test_a_query_after_an_append_lists_only_the_last_files(make_cluster, tmp_path):
    cluster, host, afresh = reusing_and_afresh(make_cluster)
    append(cluster, tmp_path, range(400))
    assert chunks_listed(host.query(TOTALS)) == 400 * 9
    for number in range(400, 420):
        append(cluster, tmp_path, [number])
        answer, expected = host.query(TOTALS), afresh.query(TOTALS)
        assert answer["rows"] == expected["rows"]
        assert chunks_listed(answer) <= 12 * 9
        for count in ("chunks_needed", "bytes_needed"):
            assert answer["stats"][count] == expected["stats"][count]
    known = host.query(TOTALS)["stats"]
    assert known["reuse"]["answer"] and known["reuse"]["row_groups"] == 420 * 3
    assert known["chunks_needed"] == 420 * 9


@pytest.mark.parametrize(("join", "key"), [("", "sym"), ("", "lot"), ("LEFT", "sym")])
def test_so_does_one_that_joins_a_small_table(cluster, tmp_path, join, key):
    append(cluster, tmp_path, range(200))
    weights = {"sym": list("ABC")} if key == "sym" else {"lot": np.arange(0, 1000, 2, np.int32)}
    rows = pa.table(weights | {"w": np.arange(len(weights[key]))})
    cluster.publish("weights", save(tmp_path / "weights.parquet", rows))
    sql = f"SELECT sum(size * w) FROM t {join} JOIN weights USING ({key})"
    assert chunks_listed(cluster.host.query(sql)) > 200 * 6
    append(cluster, tmp_path, [200])
    answer = cluster.host.query(sql)
    assert chunks_listed(answer) <= 12 * 6
    assert answer["rows"] == cluster.host.rows(f"{sql} HAVING median(w) >= 0")


def test_pages_that_a_joins_keys_have_pruned_are_opened_for_other_keys(cluster, tmp_path):
    append(cluster, tmp_path, range(200))
    parts = "SELECT part, count(*) n, sum(size) FROM t GROUP BY 1"
    sql = f"SELECT part, n * w FROM ({parts}) JOIN weights USING (part) ORDER BY 1"
    for number, keys in enumerate(([1, 3, 8], [1, 5, 8], [1, 5, 8], [1, 3, 5, 8])):
        rows = pa.table({"part": keys, "w": [number] * len(keys)})
        cluster.publish("weights", save(tmp_path / f"w{number}.parquet", rows), "--replace-all")
        answer = cluster.host.query(sql)
        assert answer["rows"] == [[key, 1200 * number] for key in keys]
        assert (chunks_listed(answer) < 10) == (number == 2), answer["stats"]


def test_a_moving_bound_lists_only_the_files_near_it(cluster, tmp_path):
    append(cluster, tmp_path, range(400))
    sql = "SELECT count(*), sum(size) FROM t WHERE id >= {}"
    cluster.host.query(sql.format(100))
    for bound in (130, 400, 1500):
        answer = cluster.host.query(sql.format(bound))
        assert answer["rows"][0][0] == 400 * FILE_ROWS - bound
        assert chunks_listed(answer) <= 30 * 6


@pytest.mark.parametrize("text", [TOTALS, f"{TOTALS} -- for its partials"])
@pytest.mark.parametrize("loss", ["some", "all", "damage"])
def test_what_is_lost_is_fetched_again(make_cluster, tmp_path, loss, text):
    cluster = make_cluster(follow=False)
    host = cluster.host
    append(cluster, tmp_path, range(100))
    host.query(TOTALS)
    version = append(cluster, tmp_path, [100])
    expected = host.rows(TOTALS)
    held = host.status()["held_chunks"]
    if loss == "damage":
        max((host.data / "mirror").iterdir()).unlink()
        host.run("verify", check=False)
    else:
        keep = host.status()["disk_bytes"] * 9 // 10
        host.run("evict", "t", *[f"--keep={keep}"] * (loss == "some"))
    assert host.status()["held_chunks"] < held
    assert host.query(text, "--fetch-limit=0")["reason"] == "fetch_limit"
    assert host.rows(text) == expected
    assert host.status()["held_chunks"] == held
    cluster.origin.stop()
    host.restart()
    assert host.rows(TOTALS.replace("stddev", "median"), at=version)


def test_a_pin_has_the_chunks_that_a_query_passes_over(cluster, tmp_path):
    append(cluster, tmp_path, range(100))
    needed = cluster.host.query(TOTALS)["stats"]["bytes_needed"]
    cluster.host.run("fetch", TOTALS, "--pin=kept")
    assert cluster.host.status()["pins"][0]["bytes"] == needed


def test_chunks_that_are_passed_over_count_as_used(make_cluster, tmp_path):
    """The chunks of `t` are listed once and first, so by that alone they would be the coldest."""
    cluster = make_cluster(follow=False)
    host = cluster.host
    for table in ("t", "other"):
        append(cluster, tmp_path, range(100), table, rows=3000)
    host.query(TOTALS)
    for _ in range(2):
        host.query(f"{TOTALS.replace('FROM t', 'FROM other')} LIMIT 5 + 0 * second(now())")
    for number in range(100, 105):
        append(cluster, tmp_path, [number], rows=3000)
        assert chunks_listed(host.query(TOTALS)) < 100
    for _ in range(2):
        host.query(TOTALS)
    held = host.status()["held_chunks"]
    host.run("evict", "--all", f"--keep={host.status()['disk_bytes'] * 3 // 4}")
    assert host.status()["held_chunks"] < held
    assert host.query(TOTALS)["stats"]["bytes_fetched"] == 0


def test_a_query_that_outgrows_the_budget_is_still_answered(make_cluster, tmp_path):
    """Its own fill then evicts what it has passed over, until it has to run as a series."""
    cluster, host, afresh = reusing_and_afresh(make_cluster)
    host.restart(disk_budget="16M")
    append(cluster, tmp_path, range(30), rows=15_000)
    listed = []
    for first in range(30, 130, 5):
        append(cluster, tmp_path, range(first, first + 5), rows=15_000)
        answer, expected = host.query(TOTALS), afresh.query(TOTALS)
        assert answer["rows"] == expected["rows"]
        listed.append(chunks_listed(answer))
        if expected["stats"]["bytes_needed"] < 12_000_000:
            assert host.query(f"{TOTALS} -- again", "--fetch-limit=0")["rows"] == answer["rows"]
    assert min(listed) < 100 and expected["stats"]["bytes_needed"] > 16_000_000


def test_too_many_groups_in_the_new_rows_leave_the_whole_scan_to_the_engine(cluster, tmp_path):
    append(cluster, tmp_path, range(100))
    sql = "SELECT count(*), sum(n)::BIGINT FROM (SELECT id, count(*) n FROM t GROUP BY 1)"
    assert cluster.host.rows(sql) == [[6000, 6000]]
    append(cluster, tmp_path, [100], rows=90_000)
    for text in (sql, f"{sql} -- again"):
        assert cluster.host.rows(text) == [[96_000, 96_000]]


@pytest.mark.parametrize("stated", [False, True])
def test_a_host_goes_on_following_a_query_that_passes_over_its_history(cluster, stated):
    hours = Hours(cluster)
    for _ in range(6):
        hours.append()
    sql = "SELECT sum(a), count(*) FROM t"
    if stated:
        cluster.host.run("follow", sql)
    cluster.host.query(sql)
    for turn in range(12):
        hours.append()
        follows = stated or turn >= 4
        hours.followed(cluster.host) if follows else rest(cluster.host)
        answer = cluster.host.query(sql)
        assert answer["rows"][0][0] == sum(rows["a"].to_numpy().sum() for rows in hours.published)
        assert chunks_listed(answer) <= 60
        assert not follows or answer["stats"]["bytes_fetched"] == 0


def test_a_fetch_lists_only_what_is_new(cluster, tmp_path):
    append(cluster, tmp_path, range(100))

    def fetch():
        return json.loads(cluster.host.run("fetch", "SELECT id, sym FROM t", "--json").stdout)

    assert chunks_listed(fetch()) == 100 * 6
    append(cluster, tmp_path, [100])
    assert chunks_listed(fetch()) == 6
    assert cluster.host.status()["held_chunks"] == 101 * 6


class History:
    """Changes a table of a few hundred small files in every way that can change a page's rows."""

    def __init__(self, cluster, folder, draw):
        self.cluster, self.folder, self.draw = cluster, folder, draw
        self.files = 0
        self.names = {"size": "size", "lot": "lot"}  # What new files call these two.
        self.types = {}
        self.versions = []
        self.append(280, "--by-values")
        self.weigh()

    def publish(self, *arguments):
        self.versions.append(self.cluster.publish("t", *arguments))

    def write(self, name, rows):
        for column, kind in self.types.items():
            rows = rows.set_column(rows.column_names.index(column), column, rows[column].cast(kind))
        rows = rows.rename_columns([self.names.get(one, one) for one in rows.column_names])
        folder = self.folder / str(len(self.versions))
        save(folder / f"venue={self.draw.choice('XXXY')}/{name}.parquet", rows, 20)
        return folder

    def append(self, count=None, *flags):
        for _ in range(count or self.draw.choice([1, 1, 3, 20])):
            folder = self.write(f"{self.files:05}", rows_of_file(self.files))
            self.files += 1
        self.publish(folder, "--append", *flags)

    def weigh(self):
        keys = {"sym": self.draw.sample("ABCD", 2), "k": self.draw.sample(range(14), 2)}
        rows = pa.table(keys | {"w": self.draw.sample(range(9), 2)})
        path = save(
            self.folder / f"weights-{len(self.versions)}-{self.draw.random()}.parquet", rows
        )
        self.cluster.publish("weights", path, "--replace-all")

    def any_id(self):
        return self.draw.randrange(self.files * FILE_ROWS)

    def mark(self):
        first = self.any_id()
        last = first + self.draw.choice([0, 5, 150])
        self.publish(f"--delete-where=id BETWEEN {first} AND {last}", "--mark")

    def mark_another_row_of_the_last_file(self):
        last = self.files * FILE_ROWS - 1
        self.publish(f"--delete-where=id = {last - self.draw.randrange(30)}", "--mark")

    def erase(self):
        self.publish(f"--delete-where=id = {self.any_id()}", "--no-mark")

    def correct(self):
        number, seed = self.draw.randrange(self.files), self.draw.randrange(1, 10**6)
        rows = rows_of_file(number, seed).slice(self.draw.randrange(50), 4)
        self.publish(self.write(f"fix-{seed}", rows), "--upsert-by=id", "--mark")

    def swap_two_names(self):
        for old, new in (("size", "spare"), ("lot", "size"), ("spare", "lot")):
            self.publish(f"--rename-column={old}={new}")
        self.names = {"size": self.names["lot"], "lot": self.names["size"]}

    def start_a_column_afresh(self):
        self.publish("--drop-column=lot")
        self.append(1, "--add-column=lot")

    def widen(self):
        self.types = {"size": pa.int64(), "lot": pa.int64()}
        self.append(1)

    def compact(self):
        flag = f"--max-row-groups={self.draw.choice([6, 12])}"
        self.versions.append(self.cluster.run("compact", "t", flag).stdout.strip())

    def changes(self):
        often = [self.append] * 5 + [
            self.mark,
            self.mark_another_row_of_the_last_file,
            self.correct,
        ]
        once = [
            self.erase,
            self.swap_two_names,
            self.start_a_column_afresh,
            self.widen,
            self.compact,
            self.weigh,
            self.weigh,
        ]
        return self.draw.sample(often * 2 + once, 2 * len(often) + len(once))


QUERIES = [
    "SELECT sym, sum(size), stddev(price), first(lot), count(lot) FROM t {where} GROUP BY 1",
    "SELECT sym, sum(lot), corr(price, size), count(*) FROM t {where} GROUP BY 1",
    "SELECT venue, hour(ts) // 6, var_pop(price), max(size) FROM t {where} GROUP BY ALL",
    "SELECT count(*) FROM t {where}",
    "SELECT _file LIKE '%1.parquet', sum(size) FROM t {where} GROUP BY 1",
    "SELECT id, size FROM t {where} ORDER BY price * size LIMIT 7",
    "SELECT * FROM (SELECT avg(size) FROM t {where}), (SELECT stddev(lot) FROM t WHERE id % 2 = 0)",
    "SELECT w, stddev(price) FROM (FROM t {where}) JOIN weights USING (sym) GROUP BY 1 ORDER BY 1",
    "SELECT w, stddev(price), count(*) FROM (FROM t {where}) LEFT JOIN weights USING (sym) GROUP BY 1",
    "SELECT w, median(price) FROM (FROM t {where}) LEFT JOIN weights USING (sym) GROUP BY 1 ORDER BY 1",
    "SELECT sum(size * w) FROM (FROM t {where}) JOIN weights ON k = part",
    "SELECT sum(n * w) FROM (SELECT part k, count(*) n FROM t {where} GROUP BY 1) JOIN weights USING (k)",
]
FILTERS = [
    "",
    "WHERE id >= {id}",
    "WHERE id < {id} AND sym = 'A'",
    "WHERE hour(ts) < 9",
    "WHERE venue = 'Y' OR size > 990",
    "WHERE size IN (1, 2, 3, 5, 8, 13, 21) AND id + 1 > {id}",
]


@pytest.mark.parametrize("seed", range(3))
def test_answers_equal_unreused_ones_through_a_random_history(make_cluster, tmp_path, seed):
    cluster, host, afresh = reusing_and_afresh(make_cluster)
    draw = random.Random(seed)
    history = History(cluster, tmp_path, draw)
    regulars = [(sql, draw.choice(FILTERS)) for sql in QUERIES] + [
        (QUERIES[0], one) for one in FILTERS
    ]
    abridged = 0
    for change in history.changes():
        change()
        if draw.random() < 0.15:
            host.run("evict", "--all", f"--keep={host.status()['disk_bytes'] * 9 // 10}")
        for sql, where in regulars:
            text = sql.format(where=where.format(id=draw.randrange(3000, 4000)))
            options = {"time_zone": draw.choice(["UTC", "UTC", "Asia/Kolkata"])}
            answer = query(host, text, **options)
            assert answer.get("rows", 1) == query(afresh, text, **options).get("rows"), (
                change,
                text,
                answer,
            )
            abridged += chunks_listed(answer) < answer["stats"]["chunks_needed"] // 4
    assert abridged > 50
