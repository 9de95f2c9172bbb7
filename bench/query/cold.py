"""A new host's first query, beside DuckDB's httpfs, which is told just which files to read.

Lacuna's link has TLS, and it hashes and syncs what it fetches. Its rivals do none of these.
"""

import contextlib
import json
import os
import shutil
import socket
import subprocess
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path

from bench import httpfs
from bench.query.rig import INTERFACES, Options, Rig, asking, disk_bytes, open_rig, parquet_source
from bench.query.tables import FIRST_REAL_FILE
from bench.query.timing import Ask, Figures, Rows, Times, listed
from bench.query.warm import large_queries
from harness.program import LACUNA, wait_until

ROUND_TRIP_MS = 20
SLICES = ("128k", "1m")

# Gets a rival ready, with nothing cached, and then cleans up.
Rival = Callable[[], contextlib.AbstractContextManager[Ask]]


@contextlib.contextmanager
def running(argv: Sequence[str | Path]) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as child:
        try:
            yield child
        finally:
            child.terminate()


@contextlib.contextmanager
def delayed(address: str) -> Iterator[str]:
    port = address.rsplit(":", 1)[1]
    with running([LACUNA.with_name("bench_delay"), port, str(ROUND_TRIP_MS)]) as relay:
        assert relay.stdout
        yield f"127.0.0.1:{int(relay.stdout.readline())}"


@contextlib.contextmanager
def nginx(rig: Rig, name: str, http: str, server: str) -> Iterator[str]:
    """With as many workers as the host has threads. Gives its address."""
    folder = rig.scratch / name
    folder.mkdir(parents=True)
    with socket.create_server(("127.0.0.1", 0)) as spare:
        port = spare.getsockname()[1]
    (folder / "nginx.conf").write_text(f"""
        daemon off; worker_processes {rig.options.threads}; pid nginx.pid; error_log stderr;
        {"user root;" if os.geteuid() == 0 else ""} events {{}}
        http {{
          access_log off; sendfile on; keepalive_requests 100000; proxy_temp_path temp; {http}
          server {{ listen 127.0.0.1:{port} reuseport; {server} }}
        }}""")
    with running(["nginx", "-e", "stderr", "-p", folder, "-c", folder / "nginx.conf"]):
        wait_until((folder / "nginx.pid").exists, "nginx to listen")
        yield f"127.0.0.1:{port}"
    shutil.rmtree(folder)


@contextlib.contextmanager
def by_httpfs(rig: Rig, address: str, sql: str, files: Sequence[Path]) -> Iterator[Ask]:
    with running(httpfs.client_argv()) as client:

        def ask(text: str) -> Rows:
            assert client.stdin and client.stdout
            print(json.dumps({"sql": text}), file=client.stdin, flush=True)
            return list(json.loads(client.stdout.readline()))

        ask(f"SET threads = {rig.options.threads}")
        urls = [f"http://{address}/{file.name}" for file in files]
        yield partial(ask, sql.format(parquet_source(urls)))


@contextlib.contextmanager
def by_slices(rig: Rig, address: str, size: str, sql: str, files: Sequence[Path]) -> Iterator[Ask]:
    http = f"""
        proxy_cache_path cache keys_zone=slices:10m use_temp_path=off;
        upstream files {{ server {address}; keepalive 64; }}"""
    server = f"""location / {{
        slice {size}; proxy_cache slices; proxy_cache_key $uri$slice_range;
        proxy_set_header Range $slice_range; proxy_cache_valid 200 206 1h;
        proxy_http_version 1.1; proxy_set_header Connection ""; proxy_pass http://files; }}"""
    with nginx(rig, "slices", http, server) as cache, by_httpfs(rig, cache, sql, files) as ask:
        yield ask


def race(
    rig: Rig, origin: str, sql: str, expected: Rows, rivals: dict[str, Rival]
) -> tuple[str, bool]:
    """Whether the slowest interface takes half the time of the fastest rival."""
    times = {name: Times() for name in (*INTERFACES, *rivals)}
    for _ in range(rig.options.rounds):
        for name in INTERFACES:
            rig.new_host(origins=[origin])
            times[name].add(asking(rig.host, sql.format("mixed"))[name], expected)
        for name, rival in rivals.items():
            with rival() as ask:
                times[name].add(ask, expected)
    ours = max(times[name].median for name in INTERFACES)
    faster = min(times[name].median for name in rivals) / ours
    return f"{listed(times)} ms: {faster:.2f} x faster", faster >= 2


def cold(options: Options) -> Figures:
    with open_rig(options, "mixed") as rig:
        files = rig.tables.mixed()[FIRST_REAL_FILE:]
        sql = large_queries(rig.random)["totals"]
        expected = rig.truth(sql, files)
        origin = rig.cluster.origin.address
        with nginx(rig, "files", "", f'root "{files[0].parent}";') as server:
            rivals: dict[str, Rival] = {
                f"nginx {size}": partial(by_slices, rig, server, size, sql, files)
                for size in SLICES
            }
            yield "Cold, loopback", *race(rig, origin, sql, expected, rivals)
            with delayed(server) as far_server, delayed(origin) as far_origin:
                rivals = {"httpfs": partial(by_httpfs, rig, far_server, sql, files)}
                yield f"Cold, {ROUND_TRIP_MS} ms", *race(rig, far_origin, sql, expected, rivals)

        status = rig.host.status()
        held = status["held_bytes"] + status["footer_bytes"]
        ratio = disk_bytes(rig.host.data) / held
        yield "Disk used", f"{ratio:.3f} x the {held / 1e6:.0f} MB held", ratio <= 1.05
