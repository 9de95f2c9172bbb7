"""What marks cost a warm scan, in processor seconds over those of the same table without them."""

import argparse
import contextlib
import statistics
import tempfile
from pathlib import Path

import duckdb

from bench.ticks import generate
from harness.cluster import Cluster
from harness.host_client import HostConnection

QUERIES = {
    "sum": "SELECT sum(size)::BIGINT, max(price) FROM ticks",
    "group": "SELECT symbol, count(size), max(price) FROM ticks GROUP BY 1 ORDER BY 1 LIMIT 9",
    "filter": "SELECT count(*), max(price) FROM ticks WHERE size > 100",
}
ROW_GROUPS, ROW_GROUP_ROWS = 8, 65_536


def measure(cluster: Cluster, sql: str, truths: dict[str, list[list[object]]], rounds: int) -> str:
    """The versions take turns. Each gets the median of its ratios to the first."""
    ratios = []
    with contextlib.closing(HostConnection(cluster.host.socket)) as connection:
        for _ in range(rounds):
            costs = []
            for token, truth in truths.items():
                before = cluster.host.cpu_seconds()
                for _ in range(3):
                    assert connection.query(sql, at=[token])["rows"] == truth
                costs.append(cluster.host.cpu_seconds() - before)
            ratios.append([cost / costs[0] for cost in costs[1:]])
    return " ".join(f"{statistics.median(own):.3f}" for own in zip(*ratios, strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=48)
    parser.add_argument("--rounds", type=int, default=21)
    arguments = parser.parse_args()
    rows = arguments.files * ROW_GROUPS * ROW_GROUP_ROWS
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder) / "cluster", reuse=False, follow=False, threads=8) as cluster,
    ):
        source = Path(folder) / "ticks"
        shape = {"row_groups": ROW_GROUPS, "rows": ROW_GROUP_ROWS, "columns": 6}
        generate(source, files=arguments.files, **shape)
        stays = {cluster.publish("ticks", source): "true"}
        for marked in (60, rows // 1000, rows // 100):
            condition = f"hash(epoch_us(ts), symbol, size) % {rows} < {marked}"
            token = cluster.publish("ticks", "--delete-where", condition, "--mark")
            stays[token] = f"NOT ({condition})"
        print("60 rows, 0.1%, 1%:")
        for name, sql in QUERIES.items():
            truths = {}
            for token, condition in stays.items():
                table = f"WITH ticks AS (FROM '{source}/*.parquet' WHERE {condition})"
                truths[token] = [list(row) for row in duckdb.sql(f"{table} {sql}").fetchall()]
            print(name, measure(cluster, sql, truths, arguments.rounds))


if __name__ == "__main__":
    main()
