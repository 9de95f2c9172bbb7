"""The full shape: 37,500 files of 16 tiny row groups and 120 columns."""

import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from bench.query.rig import INTERFACES, Options, Rig, answer, asking, open_rig
from bench.query.tables import QUERY_FILES, ROW_GROUPS, TINY_ROWS, hour, hours
from bench.query.timing import Figures, Times, checked, listed, seconds_of
from bench.ticks import same_rows
from harness.host_client import HostConnection

MEMORY_LIMIT = 512_000_000
SWEEPERS = 4
SWEEP_FILES = 500
HELD_CHUNKS = 2_000_000
FILE_CHUNKS = ROW_GROUPS * 120


def totals(first: int, files: int) -> str:
    return f"SELECT count(*), sum(price), sum(size), max(bid) FROM {{}} WHERE {hours(first, files)}"


def first_query(options: Options) -> Figures:
    with open_rig(options, "wide") as rig:
        files = rig.tables.tiny("wide", options.wide_files)
        times = {name: Times() for name in INTERFACES}
        metadata = memory = 0
        for name in INTERFACES * options.rounds:
            first = rig.random.randrange(files - QUERY_FILES)
            sql = totals(first, QUERY_FILES)
            expected = rig.truth(sql, rig.tables.tiny_files(first, QUERY_FILES))
            rig.new_host()
            times[name].add(asking(rig.host, sql.format("wide"))[name], expected)
            metadata = max(metadata, rig.host.status()["metadata_bytes_fetched"])
            memory = max(memory, rig.host.peak_memory_bytes())
        slowest = max(each.median for each in times.values())
        found = (
            f"{listed(times)} ms; {metadata / 1e6:.1f} MB metadata, {memory / 1e6:.0f} MB memory"
        )
        yield "A new host's first query", found, slowest < 1 and metadata < 10e6 and memory < 150e6


def append(options: Options) -> Figures:
    with open_rig(options, "wide") as rig:
        sizes = {"wide": options.wide_files, "tenth": options.wide_files // 10}
        counts = {table: rig.tables.tiny(table, files) for table, files in sizes.items()}
        commits = {table: Times() for table in sizes}
        learned = []
        rig.host.run("explain", totals(counts["wide"] - 1, 1).format("wide"))
        for _ in range(options.rounds * 3):
            for table in reversed(sizes):
                new = rig.tables.tiny_files(counts[table], 1)
                commits[table].seconds.append(seconds_of(partial(rig.tables.publish, table, new)))
                counts[table] += 1
            # The pages answer this count, so no footer is fetched. If one were, it would count.
            before = rig.host.status()["metadata_bytes_fetched"]
            sql = f"SELECT count(*) FROM {{}} WHERE {hours(counts['wide'] - 1, 1)}"
            checked(partial(rig.host.rows, sql.format("wide")), rig.truth(sql, new))
            learned.append(rig.host.status()["metadata_bytes_fetched"] - before)
        ratio = commits["wide"].median / commits["tenth"].median
        met = commits["wide"].median < 1 and ratio <= 2
        yield "Committing an append", f"{listed(commits)} ms: {ratio:.2f} x", met
        yield "Learning of an append", f"at most {max(learned) / 1e3:.0f} KB", max(learned) < 64e3


def pruned_queries(rig: Rig, files: int) -> Iterator[tuple[str, str, int, int]]:
    """A name, the SQL, and the first and the number of the files that decide its answer."""
    day = rig.random.randrange(1, files // 24 - 4)
    first, date = day * 24, hour(day * 24).date()
    sums = "SELECT count(*), sum(price) FROM {0}"
    top = "SELECT epoch_us(ts), seq FROM {0} ORDER BY ts DESC LIMIT 100"
    yield "top 100", top, files - 2, 2
    yield "max(ts)", "SELECT epoch_us(max(ts)) FROM {0}", files - 1, 1
    bounds = f"WITH b AS (SELECT TIMESTAMP '{date}' AS t)"
    yield "CTE", f"{bounds} {sums}, b WHERE ts >= t AND ts < t + INTERVAL 1 DAY", first, 24
    latest = "(SELECT max(ts) - INTERVAL 3 HOUR FROM {0})"
    yield "subquery", f"{sums} WHERE ts > {latest}", files - 4, 4
    days = f"(VALUES (DATE '{date}'), (DATE '{date}' + 2)) days(day)"
    yield "join to 2 days", f"{sums} JOIN {days} ON ts::DATE = day", first, 72
    local = "(ts AT TIME ZONE 'UTC') AT TIME ZONE 'America/New_York'"
    yield "AT TIME ZONE", f"{sums} WHERE ({local})::DATE = '{date}'", first, 48


def pruning(options: Options) -> Figures:
    """The host's budget is a small part of what an unpruned scan needs, so that one is refused."""
    with open_rig(options, "wide") as rig:
        files = rig.tables.tiny("wide", options.wide_files)
        for name, sql, first, count in pruned_queries(rig, files):
            sources = rig.tables.tiny_files(first, count)
            rig.new_host(disk_budget="100M")
            reply = answer(HostConnection(rig.host.socket), sql.format("wide"))
            expected = rig.truth(sql, sources)
            assert same_rows(reply["rows"], expected), f"wrong answer to {sql}"
            rows = expected[0][0] if "count(*)" in sql else len(expected)
            columns = len(expected[0])
            # One more row group may be cut by each bound.
            needed = -(-rows // TINY_ROWS) * columns
            chunks, seconds = reply["stats"]["chunks_fetched"], reply["stats"]["seconds"]
            found = f"{chunks} chunks for {needed} needed, {seconds * 1000:.0f} ms"
            yield f"Pruning: {name}", found, chunks <= needed + 2 * columns


def memory(options: Options) -> Figures:
    with open_rig(options, "wide") as rig:
        files = rig.tables.tiny("wide", options.wide_files)
        rig.new_host(memory_limit=MEMORY_LIMIT, disk_budget="2G")

        def sweep(first: int) -> None:
            numbers, rows = range(first, min(first + SWEEP_FILES, files)), ROW_GROUPS * TINY_ROWS
            total = sum(number * 10**10 * rows + sum(range(rows)) for number in numbers)
            sql = f"SELECT count(*), sum(seq) FROM wide WHERE {hours(first, SWEEP_FILES)}"
            checked(asking(rig.host, sql)["socket"], [[len(numbers) * rows, total]])

        with ThreadPoolExecutor(SWEEPERS) as pool:
            seconds = seconds_of(lambda: list(pool.map(sweep, range(0, files, SWEEP_FILES))))
        peak = rig.host.peak_memory_bytes()
        metadata = rig.host.status()["metadata_bytes_fetched"]
        found = (
            f"{peak / 1e6:.0f} MB of {MEMORY_LIMIT / 1e6:.0f}; the sweep took {seconds:.0f} s "
            f"and {metadata / files / 1e3:.0f} KB of metadata a file"
        )
        yield "Memory after touching every file", found, peak <= MEMORY_LIMIT


def upkeep(options: Options) -> Figures:
    """Restart, status and verify, with a tenth of 2 million chunks held and then with all."""
    with open_rig(options, "wide") as rig:
        files = min(rig.tables.tiny("wide", options.wide_files), -(-HELD_CHUNKS // FILE_CHUNKS))
        sql = totals(0, QUERY_FILES)
        expected = rig.truth(sql, rig.tables.tiny_files(0, QUERY_FILES))

        def restart() -> None:
            rig.host.start()
            checked(asking(rig.host, sql.format("wide"))["socket"], expected)

        for count in (files // 10, files):
            fetch = partial(rig.host.run, "fetch", f"SELECT * FROM wide WHERE {hours(0, count)}")
            times = {"fetch": Times([seconds_of(partial(fetch, timeout=3600))])}
            times |= {name: Times() for name in ("restart", "status", "picture")}
            for _ in range(options.rounds):
                rig.host.kill()
                times["restart"].seconds.append(seconds_of(restart))
                times["status"].seconds.append(seconds_of(rig.host.status))
                times["picture"].seconds.append(seconds_of(partial(rig.host.run, "status", "wide")))
            times["verify"] = Times([seconds_of(partial(verify, rig, count * FILE_CHUNKS))])
            met = times["restart"].median < 1
            yield f"{count * FILE_CHUNKS:,} chunks held", f"{listed(times)} ms", met


def verify(rig: Rig, chunks: int) -> None:
    report = json.loads(rig.host.run("verify", "--json", timeout=3600).stdout)
    assert (report["chunks_checked"], report["damaged_chunks"]) == (chunks, 0), report
