"""Times warm queries through the Python client, beside other engines on the same local files.

The rivals are the newest DuckDB, with its metadata cache on, and on ticks Polars. Each uses
the fastest of its ways to do a job, which for Polars are with either of its engines.
All have the same number of threads and give Arrow, and the host reuses nothing. They take turns,
answers are checked, and a query's figure is the host's median over that of its best rival.
"""

import argparse
import itertools
import math
import os
import random
import re
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import duckdb
import pyarrow as pa

from bench.query.rig import connect_python, parquet_source
from bench.query.timing import Times
from bench.suites import answers, desk, lookups, market, public
from bench.suites.desk_ticks import write_desk
from bench.suites.rivals import Rival, open_rival
from harness.cluster import Cluster
from harness.node import Node

import lacuna  # isort: skip (bench.query.rig has put it on the path)

BOTH = ("duckdb", "polars")
DESK = {name: job.sql for name, job in desk.JOBS.items()}
QUERY_SECONDS_MAX = 30


@dataclass(frozen=True)
class Suite:
    data: str
    write: Callable[[Path, float], None]
    queries: Callable[[Path], dict[str, str]]
    mean_ratio_max: float = 0.9
    query_ratio_max: float = 1.3
    rivals: tuple[str, ...] = ("duckdb",)


SUITES = {
    "tpch": Suite("tpch", partial(public.write_tpc, "tpch"), public.tpc_queries),
    "tpcds": Suite("tpcds", partial(public.write_tpc, "tpcds"), public.tpc_queries),
    "clickbench": Suite("hits", public.write_hits, public.clickbench_queries),
    "ticks": Suite("market", market.write_market, lambda _: market.TICKS, 0.45, 1.0, BOTH),
    "desk": Suite("desk", partial(write_desk, by_symbol=True), lambda _: DESK, 0.5, 1.0, BOTH),
    "desk-by-time": Suite(
        "desk-by-time", partial(write_desk, by_symbol=False), lambda _: DESK, 0.5, 1.0, BOTH
    ),
    "results": Suite("market", market.write_market, lambda _: market.RESULTS, 1.2, 1.2, BOTH),
    "lookups": Suite("market", market.write_market, lambda _: {}, rivals=()),
    "shapes": Suite("market", market.write_market, lambda _: market.SHAPES),
}


def tables_of(suite: Suite, folder: Path, scale: float) -> Path:
    data = folder / f"{suite.data}-{scale:g}"
    if not data.exists():
        partly = Path(tempfile.mkdtemp(dir=folder))
        suite.write(partly, scale)
        partly.rename(data)
    return data


@dataclass
class Contest:
    """A host that has a suite's tables, and a DuckDB in this process on the same files."""

    host: Node
    oracle: duckdb.DuckDBPyConnection
    scratch: Path

    def time(self, name: str, text: str, rivals: list[Rival], rounds: int) -> list[Times]:
        """The host's times, and then each rival's. A first round warms them, and is not timed."""
        batch = [text.format(i=i) for i in range(market.LOOP)] if "{i}" in text else [text]
        expected = [self.oracle.execute(sql).fetch_arrow_table() for sql in batch[:-1]]
        able = []
        for rival in rivals:
            if math.isinf(rival.seconds(name, batch, self.scratch / "answer")):
                continue
            able.append(rival)
            theirs = pa.ipc.open_file(self.scratch / "answer").read_all()
            if rival is able[0]:
                expected.append(theirs)
            answers.check(batch[-1], theirs, expected[-1], self.oracle)
        client = connect_python(self.host)

        def ours() -> float:
            start = time.perf_counter()
            tables = [
                client.sql(sql, progress=False, timeout=QUERY_SECONDS_MAX).to_arrow()
                for sql in batch
            ]
            seconds = time.perf_counter() - start
            for sql, got, right in zip(batch, tables, expected, strict=True):
                answers.check(sql, got, right, self.oracle)
            return seconds

        ours()
        sides: list[Callable[[], float]] = [
            ours,
            *(
                partial(rival.seconds, name, batch) if rival in able else lambda: math.inf
                for rival in rivals
            ),
        ]
        times = [Times() for _ in sides]
        for _ in range(rounds):
            for side in random.sample(range(len(sides)), len(sides)):
                times[side].seconds.append(sides[side]())
        return times


@contextmanager
def open_contest(data: Path, threads: int) -> Iterator[Contest]:
    oracle = duckdb.connect(config={"threads": threads})
    oracle.execute("SET TimeZone = 'UTC'; SET enable_progress_bar = false")
    with (
        tempfile.TemporaryDirectory(dir=data.parent) as scratch,
        Cluster(Path(scratch), threads=threads, reuse=False) as cluster,
    ):
        for table in (path for path in data.iterdir() if path.is_dir()):
            cluster.publish(table.name, table)
            files = parquet_source(sorted(table.iterdir()))
            oracle.execute(f'CREATE VIEW "{table.name}" AS FROM {files}')
        yield Contest(cluster.host, oracle, Path(scratch))


def run_suite(name: str, contest: Contest, data: Path, options: argparse.Namespace) -> str:
    """Prints a line for each query, and returns the summary."""
    if name == "lookups":
        return lookups.run(contest.host, contest.oracle, options.threads)
    suite, ratios, failed = SUITES[name], {}, []
    show = (lambda *_: None) if options.brief else partial(print, flush=True)
    with ExitStack() as stack:
        rivals = [
            stack.enter_context(open_rival(e, options.threads, data, name)) for e in suite.rivals
        ]
        names = [rival.name for rival in rivals]
        show(f"\n| {name}, ms | Lacuna | {' | '.join(names)} | Ratio |")
        show("|---" * (len(names) + 3) + "|")
        for query, text in suite.queries(data).items():
            if not re.search(options.only, query):
                continue
            try:
                times = contest.time(query, text, rivals, options.rounds)
            except (lacuna.Error, AssertionError) as error:
                if not options.keep_going:
                    raise
                failed.append(query)
                show(f"| {query} | FAILED: {str(error).splitlines()[0][:70]} |")
                continue
            ratios[query] = times[0].median / min(theirs.median for theirs in times[1:])
            show(f"| {query} | {' | '.join(map(str, times))} | {ratios[query]:.2f} |")
    failures = f"; {len(failed)} FAILED and left out" if failed else ""
    if not ratios:
        return f"{name}: nothing was timed{failures}"
    mean, worst = statistics.geometric_mean(ratios.values()), max(ratios, key=ratios.__getitem__)
    slow = sum(ratio > suite.query_ratio_max for ratio in ratios.values())
    return (
        f"{name} over {' or '.join(names)}: mean {mean:.2f} (target {suite.mean_ratio_max}),"
        f" worst {ratios[worst]:.2f} ({worst}), {slow} over {suite.query_ratio_max}{failures}"
    )


def main() -> None:
    parser = argparse.ArgumentParser("bench.suites", description=__doc__)
    parser.add_argument("suites", nargs="*", choices=list(SUITES), help="default: all")
    parser.add_argument("--folder", type=Path, help="keep the tables here, and use them again")
    parser.add_argument("--scale", type=float, default=1, help="1 is TPC's, and 10 million hits")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--only", default="", metavar="REGEX", help="of the queries' names")
    parser.add_argument("--brief", action="store_true", help="only a line for each suite")
    parser.add_argument("--keep-going", action="store_true", help="past errors and wrong answers")
    options = parser.parse_args()
    names = options.suites or list(SUITES)
    if "clickbench" in names and not public.CLICKBENCH.exists():
        print(
            f"Skipping clickbench, whose queries.sql and create.sql are not in {public.CLICKBENCH}"
        )
        names.remove("clickbench")
    summaries = [f"{options.threads} threads, load {os.getloadavg()[0]:.0f}"]
    with tempfile.TemporaryDirectory(prefix="lacuna-bench-") as temporary:
        folder = (options.folder or Path(temporary)).resolve()
        folder.mkdir(parents=True, exist_ok=True)
        tables = {name: tables_of(SUITES[name], folder, options.scale) for name in names}
        for data, sharing in itertools.groupby(names, tables.__getitem__):
            with open_contest(data, options.threads) as contest:
                summaries += [run_suite(name, contest, data, options) for name in sharing]
    print(*summaries, sep="\n")


if __name__ == "__main__":
    main()
