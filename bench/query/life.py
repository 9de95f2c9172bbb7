"""What a host fetches again after each kind of compaction, and over a simulated week."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import pyarrow.parquet as pq

from bench.query.plot import plot_week
from bench.query.rig import Options, Rig, asking, open_rig
from bench.query.tables import QUERY_FILES, REAL_COLUMNS, REAL_ROWS, SIGNALS, hours
from bench.query.timing import Figures, checked
from bench.ticks import generate

DAYS = 7
HISTORY_HOURS = 72
QUERIES_AN_HOUR = 6
WEEK_ROWS = 8192
# Each query of the week reads the time and two of these, the first ones most often.
INTERESTS = ("price", "size", *SIGNALS, "bid", "ask")


@dataclass(frozen=True)
class Cost:
    seconds: float
    chunk_bytes: int
    metadata_bytes: int

    def __str__(self) -> str:
        fetched = f"{self.chunk_bytes / 1e6:.1f} MB of chunks, {self.metadata_bytes / 1e6:.2f} MB"
        return f"{fetched} of footers and pages, {self.seconds * 1000:.0f} ms"


def cost(rig: Rig, table: str, sql: str, files: list[Path]) -> Cost:
    expected = rig.truth(sql, files)
    before = rig.host.status()
    seconds = checked(asking(rig.host, sql.format(table))["socket"], expected)
    after = rig.host.status()
    keys = ("chunk_bytes_from_origins", "metadata_bytes_fetched")
    return Cost(seconds, *(after[key] - before[key] for key in keys))


def merge(rig: Rig, table: str, first: int, files: list[Path]) -> None:
    rig.cluster.run("compact", table, "--where", hours(first, len(files)))


def re_sort(rig: Rig, table: str, first: int, files: list[Path]) -> None:
    """As an outside tool would: each file's rows by symbol, in row groups of the same size."""
    folder = rig.scratch / "sorted"
    folder.mkdir()

    def rewrite(file: Path) -> None:
        source = pq.ParquetFile(file)
        with pq.ParquetWriter(folder / file.name, source.schema_arrow, compression="zstd") as out:
            rows = source.metadata.row_group(0).num_rows
            out.write_table(source.read().sort_by("symbol"), row_group_size=rows)

    with ThreadPoolExecutor(min(rig.options.jobs, 8)) as pool:
        list(pool.map(rewrite, files))
    names = rig.cluster.run("files", table, "--names", "--where", hours(first, len(files))).stdout
    rig.cluster.publish(table, folder, *(f"--remove={name}" for name in names.splitlines()))
    shutil.rmtree(folder)


KINDS = {"lacuna compact": merge, "a re-sort": re_sort}


def compaction(options: Options) -> Figures:
    with open_rig(options, "life", keep=False) as rig:
        large = f"--large-columns={','.join(REAL_COLUMNS)}"
        files = rig.tables.write(rig.scratch / "in", 0, QUERY_FILES, large, rows=REAL_ROWS)
        a, b, c = rig.random.sample(SIGNALS, 3)
        sql = f"SELECT sum(epoch_us(ts) % 1000), sum({a}), sum({b}), sum({c}) FROM {{}}"
        for number, (kind, rewrite) in enumerate(KINDS.items()):
            table = f"t{number}"
            rig.tables.publish(table, files)
            rig.new_host(follow=False)
            ask = partial(cost, rig, table, sql, files)
            first, warm = ask(), ask()
            if number == 0:
                yield "Before a compaction", f"{first}; warm, {warm.seconds * 1000:.0f} ms", None
            rewrite(rig, table, 0, files)
            after = ask()
            met = after.chunk_bytes == 0 if rewrite is merge else None
            yield f"After {kind}", str(after), met


def live_a_week(rig: Rig, table: str, kind: str, files: list[Path]) -> list[float]:
    """The mean bytes fetched by a query in each hour. The same seed asks the same queries."""
    rig.random.seed(rig.options.seed)
    rig.cluster.publish(table, *files[:HISTORY_HOURS])
    means = []
    for now in range(HISTORY_HOURS + 1, len(files) + 1):
        rig.cluster.publish(table, files[now - 1])
        if now % 24 == 0:
            KINDS[kind](rig, table, now - 24, files[now - 24 : now])
        fetched = 0
        for _ in range(QUERIES_AN_HOUR):
            a, b = rig.random.choices(INTERESTS, [1 / (n + 1) for n in range(len(INTERESTS))], k=2)
            first = max(0, now - rig.random.choice((3, 24, 72)))
            sql = f"SELECT sum(epoch_us(ts) % 1000), sum({a}), max({b}) FROM {{}} "
            paid = cost(rig, table, f"{sql} WHERE {hours(first, now - first)}", files[first:now])
            fetched += paid.chunk_bytes + paid.metadata_bytes
        means.append(fetched / QUERIES_AN_HOUR)
    return means


def week(options: Options) -> Figures:
    """A host joins when the table has three days of history, and stays a week."""
    with open_rig(options, "life", keep=False) as rig:
        shape = {
            "files": HISTORY_HOURS + DAYS * 24,
            "row_groups": 2,
            "rows": WEEK_ROWS,
            "columns": 24,
        }
        files = generate(rig.scratch / "in", seed=options.seed, threads=options.jobs, **shape)
        fetched = {}
        for number, kind in enumerate(KINDS):
            rig.new_host(follow=False)
            fetched[kind] = live_a_week(rig, f"t{number}", kind, files)
            days = [sum(fetched[kind][day * 24 :][:24]) / 24e3 for day in range(DAYS)]
            found = ", ".join(f"{each:.0f}" for each in days)
            yield f"KB a query, day by day, with {kind}", found, None
        if options.plot:
            plot_week(fetched, options.plot)
