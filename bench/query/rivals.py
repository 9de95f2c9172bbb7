"""Other ways to query remote Parquet, each started with nothing cached and told its files."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any

from bench import httpfs
from bench.query.rig import Rig, parquet_source
from bench.query.timing import Ask, Rows
from harness.program import ROOT, wait_until

CACHES = ROOT / ".conda-caches"

# Gets a rival ready, and then cleans up.
Rival = Callable[[], contextlib.AbstractContextManager[Ask]]


@dataclass(frozen=True)
class Job:
    rig: Rig
    server: str  # of the files, over plain HTTP
    sql: str  # {} stands for the table
    names: Sequence[str]

    def urls(self) -> list[str]:
        return [f"http://{self.server}/{name}" for name in self.names]


@contextlib.contextmanager
def running(argv: Sequence[str | Path], **options: Any) -> Iterator[subprocess.Popen[str]]:
    pipe = subprocess.PIPE
    with subprocess.Popen(argv, stdin=pipe, stdout=pipe, text=True, **options) as child:
        try:
            yield child
        finally:
            child.terminate()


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


def caches_program(name: str) -> Path:
    return httpfs.environment(CACHES, Path(__file__).with_name("caches-environment.yml")) / name


@contextlib.contextmanager
def by_client(rig: Rig, argv: Sequence[str | Path], sql: str) -> Iterator[Ask]:
    with running(argv) as client:

        def ask(text: str) -> Rows:
            assert client.stdin and client.stdout
            print(json.dumps({"sql": text}), file=client.stdin, flush=True)
            return list(json.loads(client.stdout.readline()))

        ask(f"SET threads = {rig.options.threads}")
        yield partial(ask, sql)


def by_httpfs(job: Job) -> contextlib.AbstractContextManager[Ask]:
    return by_client(job.rig, httpfs.client_argv(), job.sql.format(parquet_source(job.urls())))


@contextlib.contextmanager
def by_slices(job: Job, block_bytes: int) -> Iterator[Ask]:
    http = f"""
        proxy_cache_path cache keys_zone=slices:10m use_temp_path=off;
        upstream files {{ server {job.server}; keepalive 64; }}"""
    server = f"""location / {{
        slice {block_bytes}; proxy_cache slices; proxy_cache_key $uri$slice_range;
        proxy_set_header Range $slice_range; proxy_cache_valid 200 206 1h;
        proxy_http_version 1.1; proxy_set_header Connection ""; proxy_pass http://files; }}"""
    with (
        nginx(job.rig, "slices", http, server) as cache,
        by_httpfs(replace(job, server=cache)) as ask,
    ):
        yield ask


@contextlib.contextmanager
def by_rclone(job: Job, block_bytes: int) -> Iterator[Ask]:
    with tempfile.TemporaryDirectory(dir=job.rig.scratch) as folder:
        mount = Path(folder, "mount")
        mount.mkdir()
        flags = f"""--config= --read-only --vfs-cache-mode=full --buffer-size=0 --log-level=ERROR
            --vfs-read-chunk-size={block_bytes}B --vfs-read-chunk-size-limit={block_bytes}B
            --http-url=http://{job.server}""".split()
        argv = [caches_program("bin/rclone"), "mount", ":http:", mount, f"--cache-dir={folder}"]
        # rclone looks for fusermount3 there.
        path = f"{caches_program('sbin')}:{os.environ['PATH']}"
        with running([*map(str, argv), *flags], env=os.environ | {"PATH": path}):
            files = [mount / name for name in job.names]
            wait_until(files[0].exists, "rclone to mount; it needs /dev/fuse")
            sql = job.sql.format(parquet_source(files))
            with by_client(job.rig, httpfs.client_argv(), sql) as ask:
                yield ask


@contextlib.contextmanager
def by_fsspec(job: Job, block_bytes: int) -> Iterator[Ask]:
    with tempfile.TemporaryDirectory(dir=job.rig.scratch) as folder:
        client = [caches_program("bin/python"), Path(__file__).with_name("fsspec_client.py")]
        settings = [folder, str(block_bytes), str(job.rig.options.threads)]
        with by_client(job.rig, [*client, *settings, *job.urls()], job.sql.format("files")) as ask:
            yield ask
