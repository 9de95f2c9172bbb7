"""Sends a host with a small memory limit extreme SQL and damaged requests, from several clients.

Each must get a reply. Meanwhile a bystander's queries must all be answered, and rightly, and the
daemon and its workers must stay within the limit.
"""

import argparse
import contextlib
import http.client
import json
import random
import struct
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from harness import memory
from harness.cluster import Cluster
from harness.host_client import HostConnection
from harness.node import Node

FRAMES = "application/vnd.lacuna.frames.v1"
LIMIT_BYTES = 500 * 10**6
ROWS = 100_000
SIZES = [0, 1, -1, 255, 10**4, 10**6, 10**8, 2**31, 2**63 - 1]
NESTS = [
    ("(", "1", ")"),
    ("[", "1", "]"),
    ("{a: ", "1", "}"),
    ("abs(", "1", ")"),
    ("NOT ", "true", ""),
    ("(SELECT ", "1", ")"),
    ("CASE WHEN true THEN ", "1", " END"),
    ("", "NULL::INT", "[]"),
    ("", "1", " + 1"),
    ("", "1", " UNION ALL SELECT 1"),
]
SHAPES = [
    "SELECT {0}",
    "SELECT {0}, {1} FROM t",
    "SELECT {0} AS x, count(*) FROM t GROUP BY ALL ORDER BY ALL",
    "SELECT list({0}) FROM t, range(1000)",
    "SELECT unnest({0}) FROM t WHERE {1} IS NOT NULL",
    "SELECT max({0}) OVER (ORDER BY {1}) FROM t",
    "WITH RECURSIVE r(x) AS (SELECT {0} UNION ALL SELECT x || x FROM r) FROM r",
]
Request = tuple[bytes, dict[str, str]]


@dataclass
class Inventor:
    draw: random.Random
    functions: list[tuple[str, list[str]]]

    def value(self, kind: str, depth: int) -> str:
        pick, size = self.draw.choice, self.draw.choice(SIZES)
        if depth > 0 and self.draw.random() < 0.15:
            return self.call(depth - 1)
        if kind.endswith("]"):
            return pick([f"range({size})", f"[{self.value(kind.split('[')[0], 0)}, NULL]", "[]"])
        if kind in ("VARCHAR", "JSON", "BLOB"):
            opener, closer = pick(["[]", "()", "%_", "aa", ('{"a":', "}")])
            nest = f"repeat('{opener}', {size}) || repeat('{closer}', {size})"
            return pick([nest, nest, "'abc'", "''", "s"])
        if "INT" in kind or kind == "DOUBLE":
            return pick([str(size), str(size), "i"])
        if kind.startswith(("TIMESTAMP", "DATE")):
            return pick([f"'infinity'::{kind}", f"'2027-01-05'::{kind}"])
        return self.value(pick(["VARCHAR", "BIGINT", "BIGINT[]"]), 0) if kind == "ANY" else "NULL"

    def call(self, depth: int) -> str:
        name, kinds = self.draw.choice(self.functions)
        return f'"{name}"({", ".join(self.value(kind, depth) for kind in kinds)})'

    def sql(self) -> str:
        if self.draw.random() < 0.15:
            opener, middle, closer = self.draw.choice(NESTS)
            depth = self.draw.choice([50, 900, 5000, 100_000])
            return f"SELECT {opener * depth}{middle}{closer * depth}"
        if self.draw.random() < 0.15:  # Parsers of text recurse, too.
            name = self.draw.choice([n for n, kinds in self.functions if kinds == ["JSON"]])
            size = self.draw.choice([1000, 10**5, 10**6])
            return f"SELECT {name}((repeat('[', {size}) || repeat(']', {size}))::JSON)"
        shape = self.draw.choice(SHAPES).format(self.call(2), self.call(1))
        return shape if " t" in shape else f"SELECT * FROM ({shape}), (FROM t LIMIT 1)"

    def spoil(self, data: bytes) -> bytes:
        spoilt = bytearray(data)
        for _ in range(self.draw.choice([0, 1, 1, 4])):
            at = self.draw.randrange(len(spoilt))
            word = self.draw.choice([b"\xff\xff\xff\x7f", b"\0\0\0\0", self.draw.randbytes(1)])
            spoilt[at : at + len(word)] = word
        return bytes(spoilt)

    def table(self) -> bytes:
        rows = self.draw.choice([1, 1000, 4_000_000])
        column = self.draw.choice([pa.scalar(0), pa.scalar("abc"), pa.scalar([[1], []])])
        batch = pa.record_batch({"1": pa.repeat(column, rows)})
        sink = pa.BufferOutputStream()
        options = pa.ipc.IpcWriteOptions(compression="zstd" if rows > 1 else None)
        with pa.ipc.new_stream(sink, batch.schema, options=options) as writer:
            for _ in range(self.draw.choice([1, 1, 12])):
                writer.write_batch(batch)
        return self.spoil(sink.getvalue().to_pybytes())

    def request(self) -> Request:
        pick, kind = self.draw.choice, self.draw.random()
        body: dict[str, Any] = {"sql": self.sql(), "timeout": 1}
        body["format"] = pick(["json", "arrow", "csv", "parquet", "table"])
        if kind < 0.75:
            return json.dumps(body).encode(), {}
        if kind < 0.85:
            value: object = pick([1, "x", 0.5, [], {}, None])
            body["sql"], body[pick(["params", "params", "at"])] = "SELECT ?", "@"
            many = f"[[{','.join([json.dumps(value)] * pick([1, 10**4, 5 * 10**6]))}]]"
            return self.spoil(json.dumps(body).replace('"@"', many).encode()), {}
        as_table = kind < 0.95
        body |= {"sql": "FROM u ORDER BY 1", "tables": ["u"]} if as_table else {"sql": "SELECT ?"}
        frames = [(b"Q", json.dumps(body).encode()), (b"T" if as_table else b"A", self.table())]
        data = b"".join(name + struct.pack("<I", len(part)) + part for name, part in frames)
        return data, {"Content-Type": FRAMES}


def outcome_of(host: Node, request: Request) -> str:
    """Raises unless the reply ends properly, in an answer or in an error with a reason."""
    with contextlib.closing(HostConnection(host.socket, timeout_s=120)) as connection:
        # A request that is refused for its size may be cut off, and still has a reply.
        with contextlib.suppress(BrokenPipeError):
            connection.request("POST", "/v1/query", request[0], request[1] | {"Accept": FRAMES})
        response = connection.getresponse()
        if response.status != 200:
            return str(json.load(response)["reason"])
        while (head := response.read(5))[:1] in (b"H", b"D"):
            response.read(struct.unpack("<I", head[1:])[0])
        last = json.loads(response.read())
        return "answered" if head[:1] == b"E" else str(last["reason"])


@dataclass
class Report:
    outcomes: Counter[str] = field(default_factory=Counter)
    bystanders: int = 0
    peak_bytes: int = 0
    faults: list[str] = field(default_factory=list)


def fuzz(cluster: Cluster, scratch: Path, seconds: float, seed: int, clients: int) -> Report:
    host, report = cluster.host, Report()
    rows = pa.table({"i": range(ROWS), "s": [f"row {i}" for i in range(ROWS)]})
    pq.write_table(rows, scratch / "t.parquet", row_group_size=ROWS // 10)
    cluster.publish("t", scratch / "t.parquet")
    listed = host.rows(
        "SELECT DISTINCT function_name, parameter_types FROM duckdb_functions() "
        "WHERE function_type IN ('scalar', 'aggregate') ORDER BY ALL"
    )
    end = time.monotonic() + seconds

    def abuse(client: int) -> None:
        inventor = Inventor(random.Random(f"{seed} {client}"), [(n, k) for n, k in listed])
        while time.monotonic() < end:
            request = inventor.request()
            try:
                report.outcomes[outcome_of(host, request)] += 1
            except (OSError, ValueError, KeyError, http.client.HTTPException) as error:
                report.faults.append(f"{error!r} after {request[0][:300]!r}")

    with memory.watching(host.pid) as peak, ThreadPoolExecutor(clients) as pool:
        abusers = [pool.submit(abuse, client) for client in range(clients)]
        with contextlib.closing(HostConnection(host.socket)) as connection:
            while time.monotonic() < end:
                below = report.bystanders * 7919 % ROWS + 1
                reply = connection.query(f"SELECT sum(i) FROM t WHERE i < {below}")
                if reply.get("rows") != [[below * (below - 1) // 2]]:
                    report.faults.append(f"a bystander got {reply}")
                report.bystanders += 1
                time.sleep(0.02)
        for abuser in abusers:
            abuser.result()
    report.peak_bytes = peak.bytes
    if peak.bytes > LIMIT_BYTES:
        report.faults.append(f"the host held {peak.bytes} bytes")
    return report


def main() -> None:
    parser = argparse.ArgumentParser("torture.fuzz_host", description=__doc__)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    parser.add_argument("--clients", type=int, default=4)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="lacuna-fuzz-") as scratch:
        settings: dict[str, Any] = {"memory_limit": LIMIT_BYTES, "disk_budget": "2G", "threads": 2}
        with Cluster(Path(scratch, "cluster"), **settings) as cluster:
            report = fuzz(cluster, Path(scratch), options.seconds, options.seed, options.clients)
    print(f"seed {options.seed}: {dict(report.outcomes.most_common())}")
    print(f"{report.bystanders} bystanders' queries; a peak of {report.peak_bytes / 1e6:.0f} MB")
    sys.exit("\n".join(report.faults[:20]) or None)


if __name__ == "__main__":
    main()
