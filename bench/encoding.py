"""What re-encoding saves and costs: bytes by kind of column, the publisher's time, warm queries.

Each figure is that of the default over that of --keep-encoding.
"""

import argparse
import resource
import secrets
import statistics
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

import duckdb

from bench.figures import print_table
from bench.tape import KINDS, VWAP_COLUMNS, WRITERS, trades
from bench.ticks import footer, generate, keep_encoding, same_rows
from harness.cluster import Cluster
from harness.host_client import HostConnection

# {n} differs each time, so that every run scans.
QUERIES = {
    "vwap": "SELECT symbol, sum(price * (size + {n})) / sum(size) FROM {table} "
    "WHERE epoch_us(ts) % 10 > 0 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
    "lookup": "SELECT epoch_us(ts), symbol, price + {n} FROM {table} WHERE seq = {seq}",
    "times": "SELECT max(epoch_us(exchange_ts) + {n}) FROM {table}",
    "coarse times": "SELECT max(epoch_us(report_ts) + {n}) FROM {table}",
    "sequences": "SELECT max(seq + {n}) FROM {table}",
    "prices": "SELECT max(price + {n}) FROM {table}",
    "sizes": "SELECT max(size + {n}) FROM {table}",
}
GENERATED_QUERIES = {
    "times": "SELECT max(epoch_us(ts) + {n}) FROM {table}",
    "prices": "SELECT max(signal_16 + {n}) FROM {table}",
}


def bytes_of(files: Iterable[Path], columns: Iterable[str]) -> int:
    return sum(
        footer(file)
        .row_group(group)
        .column(footer(file).schema.names.index(name))
        .total_compressed_size
        for name in columns
        for file in files
        for group in range(footer(file).num_row_groups)
    )


def publish(cluster: Cluster, *arguments: str | Path) -> float:
    """Returns the command's processor seconds."""
    before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    # With so few bytes, the first memory of more threads would cost more than the work.
    cluster.run("publish", *arguments, "--jobs=4")
    return float(sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before)


def warm_shares(
    cluster: Cluster, name: str, files: list[Path], queries: dict[str, str], repeats: int
) -> dict[str, float]:
    """The median over pairs of queries, which take turns to go first."""
    connection = HostConnection(cluster.host.socket)
    source = f"read_parquet({[str(file) for file in files]})"
    (seq,) = (
        duckdb.sql(f"SELECT quantile_disc(seq, 0.37) FROM {source}").fetchall()[0]
        if "lookup" in queries
        else (0,)
    )
    shares = {}
    for label, sql in queries.items():
        expected = duckdb.sql(sql.format(table=source, n=0, seq=seq)).fetchall()
        tables = [name, f"{name}_kept"]
        ratios = []
        for n in range(repeats + 1):
            waits_s, answers = {}, []
            for table in tables if n % 2 else reversed(tables):
                start = time.perf_counter()
                answers.append(connection.query(sql.format(table=table, n=n, seq=seq))["rows"])
                waits_s[table] = time.perf_counter() - start
            assert same_rows(answers[0], answers[1]) and (n > 0 or same_rows(answers[0], expected))
            ratios.append(waits_s[tables[0]] / waits_s[tables[1]])
        shares[label] = statistics.median(ratios[1:])
    return shares


def measure(
    cluster: Cluster, name: str, files: list[Path], repeats: int
) -> tuple[dict[str, object], ...]:
    folder = files[0].parent
    size = sum(file.stat().st_size for file in files)
    kept_s = publish(cluster, f"{name}_kept", folder, *keep_encoding())
    default_s = publish(cluster, name, folder)
    cluster.run("export", name, folder.with_suffix(".out"))
    stored = sorted(folder.with_suffix(".out").rglob("*.parquet"))
    kinds: dict[str, Iterable[str]] = {**KINDS, "VWAP's": VWAP_COLUMNS}
    if name not in WRITERS:
        columns = footer(files[0]).schema
        kinds = {
            "times": ["ts"],
            "prices": [c.name for c in columns if c.physical_type == "DOUBLE"],
        }
    sizes = {
        "writer": name,
        "MB": size / 1e6,
        "all": sum(file.stat().st_size for file in stored) / size,
        **{kind: bytes_of(stored, names) / bytes_of(files, names) for kind, names in kinds.items()},
        "CPU s a GB": default_s * 1e9 / size,
        "if kept": kept_s * 1e9 / size,
    }
    queries = QUERIES if name in WRITERS else GENERATED_QUERIES
    return sizes, {"writer": name, **warm_shares(cluster, name, files, queries, repeats)}


def write_files(folder: Path, name: str, options: argparse.Namespace) -> list[Path]:
    if name not in WRITERS:
        groups = max(1, options.rows // 500_000)
        return generate(
            folder, files=options.files, row_groups=groups, rows=32_768, seed=options.seed
        )
    folder.mkdir()
    files = [folder / f"{part:02}.parquet" for part in range(options.files)]
    for part, file in enumerate(files):
        WRITERS[name](trades(options.rows, options.seed, part), file)
    return files


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--writers", nargs="+", default=[*WRITERS, "generate"])
    parser.add_argument("--files", type=int, default=4)
    parser.add_argument("--rows", type=int, default=1 << 20, help="in each file")
    parser.add_argument("--repeats", type=int, default=20, help="of each query")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**9))
    parser.add_argument("--brief", action="store_true", help="print one line for each writer")
    options = parser.parse_args()
    results = []
    with (
        tempfile.TemporaryDirectory(prefix="lacuna-encoding-") as scratch,
        Cluster(Path(scratch, "cluster"), threads=1, follow=False, reuse=False) as cluster,
    ):
        for name in options.writers:
            files = write_files(Path(scratch, name), name, options)
            results.append(measure(cluster, name, files, options.repeats))
    if not options.brief:
        for table in zip(*results, strict=True):
            print_table(table)
        return
    for sizes, waits in results:
        slowest = max(share for share in waits.values() if isinstance(share, float))
        figures = (f"{key} {value:.2f}" for key, value in sizes.items() if isinstance(value, float))
        print(f"{sizes['writer']}: {', '.join(figures)}, slowest warm query {slowest:.2f}")


if __name__ == "__main__":
    main()
