"""Counts the processor time of windows, bars and window joins over very many keys.

Several --programs are run alternately. Every answer is checked against plain DuckDB.
"""

import argparse
import contextlib
import tempfile
import time
from pathlib import Path

import duckdb

from harness.cluster import Cluster
from harness.program import LACUNA

LAG = "SELECT size - lag(size) OVER (PARTITION BY key ORDER BY ts) AS step FROM t"
QUERIES = {
    "summed union": f"SELECT sum(step) FROM ({LAG} UNION ALL SELECT 1)",
    "streamed union": f"SELECT 1 UNION ALL FROM ({LAG}) WHERE step > 997",
    "bars": "SELECT sum(most - least) FROM (SELECT key, time_bucket(INTERVAL 1 HOUR, ts),"
    " max(size) AS most, min(size) AS least FROM t GROUP BY ALL)",
    "window join": "SELECT sum(b.size) FROM t a JOIN t b"
    " ON a.key = b.key AND b.ts BETWEEN a.ts - INTERVAL 10 MINUTE AND a.ts",
}


def main() -> None:
    parser = argparse.ArgumentParser("bench.many_keys", description=__doc__)
    parser.add_argument("--programs", type=Path, nargs="+", default=[LACUNA])
    parser.add_argument("--queries", nargs="+", choices=QUERIES, default=list(QUERIES))
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--keys", type=int, default=1_000_000)
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        plain = duckdb.connect(config={"threads": 4})
        plain.execute(
            "CREATE TABLE t AS SELECT make_timestamp(i * 1000) AS ts, (hash(i, $1) % $2)::BIGINT AS"
            " key, (hash(-i, $1) % 1000)::INT AS size FROM range($3) rows(i)",
            [time.time_ns(), options.keys, options.rows],
        )
        plain.table("t").write_parquet(f"{folder}/t.parquet")
        hosts = []
        for i, program in enumerate(options.programs):
            cluster = Cluster(folder / str(i), program=program, reuse=False, threads=8)
            stack.enter_context(cluster).publish("t", folder / "t.parquet")
            cluster.host.run("fetch", "FROM t")
            hosts.append(cluster.host)
        for name in options.queries:
            expected = sorted(row[0] for row in plain.sql(QUERIES[name]).fetchall())
            figures: list[list[str]] = [[] for _ in hosts]
            for _ in range(options.runs):
                for host, own in zip(hosts, figures, strict=True):
                    before, began = host.cpu_seconds(), time.perf_counter()
                    rows = host.rows(QUERIES[name])
                    took = time.perf_counter() - began
                    own.append(f"{host.cpu_seconds() - before:.2f} ({took:.2f})")
                    assert sorted(int(row[0]) for row in rows) == expected
            print(f"{name}, processor s (by the clock):", "; ".join(map(" ".join, figures)))


if __name__ == "__main__":
    main()
