"""Times a cold scan of five times the disk budget, in turn with a host whose budget is ample."""

import argparse
import secrets
import statistics
import tempfile
import time
from pathlib import Path

from bench.figures import print_table
from bench.ticks import Question, generate, numeric_columns, same_rows
from harness.cluster import Cluster


def main() -> None:
    parser = argparse.ArgumentParser("bench.large_scan", description=__doc__)
    parser.add_argument("--rows", type=int, default=65_536, help="in a row group")
    parser.add_argument("--files", type=int, default=24)
    parser.add_argument("--columns", type=int, default=8, help="that the scan reads")
    parser.add_argument("--runs", type=int, default=5)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="lacuna-bench-") as scratch:
        seed = secrets.randbelow(10**9)
        folder = Path(scratch, "in")
        files = generate(folder, files=options.files, row_groups=12, rows=options.rows, seed=seed)
        sizes = numeric_columns(files[0])
        question = Question(tuple(files), tuple(list(sizes)[: options.columns]))
        with Cluster(Path(scratch, "cluster"), hosts=2, peers=False) as cluster:
            cluster.publish("ticks", *files)
            hosts = dict(zip(("ample", "a fifth"), cluster.hosts, strict=True))
            hosts["a fifth"].restart(disk_budget=question.needed_bytes // 5)
            runs: dict[str, list[dict[str, float]]] = {name: [] for name in hosts}
            for _ in range(options.runs):
                for name, host in hosts.items():
                    host.run("evict", "--all")
                    start = time.perf_counter()
                    reply = host.query(question.sql())
                    seconds = time.perf_counter() - start
                    assert same_rows(reply["rows"], question.expected)
                    stats = reply["stats"]
                    runs[name].append({"s": seconds, "fills": len(stats["fills"]), **stats["time"]})
    print(f"{question.needed_bytes / 1e6:.0f} MB")
    print_table(
        [
            {"budget": name, "worst s": max(run["s"] for run in each)}
            | {key: statistics.median(run[key] for run in each) for key in each[0]}
            for name, each in runs.items()
        ]
    )


if __name__ == "__main__":
    main()
