"""What many footers cost a host with 1 GB: in warm queries, in bytes, and in `status`."""

import argparse
import contextlib
import statistics
import tempfile
import time
from pathlib import Path

import duckdb

from bench.ticks import generate
from harness.cluster import Cluster
from harness.host_client import HostConnection

FILE_SPAN_S = 212


def report(cluster: Cluster, title: str, source: Path, where: str, rounds: int) -> None:
    """Each run has another constant, so that none can reuse an earlier one's result."""
    select = "SELECT count(price), sum(size)::BIGINT FROM"
    truth = duckdb.sql(f"{select} '{source}/*.parquet' WHERE {where}").fetchall()
    seconds = []
    with contextlib.closing(HostConnection(cluster.host.socket, 3600)) as connection:
        for run in range(rounds + 1):
            before = cluster.host.cpu_seconds()
            sql = f"{select} {source.name} WHERE {where} AND size > -{run + 1}"
            assert connection.query(sql)["rows"] == [list(row) for row in truth]
            seconds.append(cluster.host.cpu_seconds() - before)
    print(
        f"{title}: {statistics.median(seconds[1:]):.2f} processor s warm, {seconds[0]:.2f} at "
        f"first; the daemon has had {cluster.host.peak_memory_bytes() / 1e6:.0f} MB",
        flush=True,
    )


def one_symbol(cluster: Cluster, source: Path, counts: list[int], rounds: int) -> None:
    """Files in the layout that the manual recommends: 120 columns, in 64 row groups by symbol."""
    generate(source, f"--file-span={FILE_SPAN_S}s", files=max(counts), row_groups=1, rows=256)
    cluster.run(
        "publish", source.name, source, "--sort-by=symbol,ts", "--row-group-rows=4", timeout=3600
    )
    # One that nearly every file has in its range, and in one or two row groups.
    symbols = duckdb.sql(f"SELECT symbol FROM '{source}/*.parquet' GROUP BY 1 ORDER BY count(*), 1")
    symbol = symbols.fetchall()[-40][0]
    for files in counts:
        end = f"TIMESTAMPTZ '2026-01-05 00:00:00+00' + INTERVAL {FILE_SPAN_S * files} SECOND"
        where = f"symbol = '{symbol}' AND ts < {end}"
        report(cluster, f"One symbol in {files} files", source, where, rounds)
    status = cluster.host.status()
    fetched, stored = (
        status[key] / files / 1e3 for key in ("metadata_bytes_fetched", "footer_bytes")
    )
    print(f"Metadata for 4 of 120 columns: {fetched:.0f} KB a file fetched, {stored:.0f} stored")


def picture(cluster: Cluster, table: str, rounds: int) -> None:
    """Every chunk is held."""
    cluster.host.restart(memory_limit="8G")
    cluster.host.run("fetch", f"FROM {table}", timeout=3600)
    cluster.host.restart()
    seconds = []
    for _ in range(rounds + 1):
        began = time.perf_counter()
        assert table in cluster.host.run("status", table).stdout
        seconds.append(time.perf_counter() - began)
    print(
        f"`status` with {cluster.host.status()['held_chunks']:,} chunks: "
        f"{statistics.median(seconds[1:]):.3f} s, {seconds[0]:.3f} after a restart",
        flush=True,
    )


def nothing_pruned(cluster: Cluster, source: Path, options: argparse.Namespace) -> None:
    shape = {"row_groups": options.small_row_groups, "columns": options.small_columns, "rows": 4}
    generate(source, files=options.small_files, **shape)
    cluster.run("publish", source.name, source, timeout=3600)
    title = f"Nothing pruned in {options.small_files} files"
    report(cluster, title, source, "true", options.rounds)


def main() -> None:
    parser = argparse.ArgumentParser("bench.footers", description=__doc__)
    parser.add_argument("--files", type=int, nargs="*", default=[100, 300])
    parser.add_argument("--small-files", type=int, default=1000)
    parser.add_argument("--small-row-groups", type=int, default=16)
    parser.add_argument("--small-columns", type=int, default=120)
    parser.add_argument("--status", action="store_true", help="also time `status`, with all held")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as name,
        Cluster(Path(name) / "cluster", memory_limit="1G", threads=4) as cluster,
    ):
        if options.files:
            one_symbol(cluster, Path(name) / "sorted", options.files, options.rounds)
        if options.small_files:
            nothing_pruned(cluster, Path(name) / "small", options)
        if options.status:
            picture(cluster, "sorted", options.rounds)


if __name__ == "__main__":
    main()
