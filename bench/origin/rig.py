"""A lone origin on one core, nginx over the same stored files, and the program that loads them."""

import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.node import Node
from harness.program import LACUNA, run

TABLE = "ticks"
HOSTS = 200

NGINX_TUNINGS = {
    "nginx, default buffers": "",
    "nginx, 64 KiB buffers": "ssl_buffer_size 64k; output_buffers 1 64k; open_file_cache max=100;",
}


def confine_to_one_core(node: Node) -> None:
    core = {max(os.sched_getaffinity(0))}
    for thread in Path(f"/proc/{node.pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), core)


class Rig:
    def __init__(self, cluster: Cluster, scratch: Path, seconds: float) -> None:
        self.origin = cluster.origin
        self.seconds = seconds
        self._scratch = scratch
        confine_to_one_core(self.origin)
        machines = scratch / "machines.txt"
        hosts = [f"load-{index}" for index in range(HOSTS)]
        machines.write_text("\n".join([f"load-origin origin {self.origin.address}", *hosts]))
        authority = cluster.directory / "authority"
        run("cluster", "plan", machines, "--out", scratch / "fleet", "--authority", authority)
        self._bundles = [scratch / "fleet" / name for name in hosts]
        # The only large files in the origin's folder are the sealed ones, named by their ids.
        self._files = {
            found[0]: path
            for path in self.origin.data.rglob("*")
            if (found := re.search("[0-9a-f]{64}", path.name)) and path.stat().st_size > 10**7
        }

    @contextlib.contextmanager
    def nginx(self, tuning: str) -> Iterator[Node]:
        """With the origin's certificate, and so the same mutual TLS 1.3 and AES-128-GCM."""
        program = shutil.which("nginx")
        if program is None:
            raise SystemExit("nginx is not on PATH: install Debian's or conda-forge's")
        with socket.create_server(("127.0.0.1", 0)) as probe:
            address = f"127.0.0.1:{probe.getsockname()[1]}"
        bundle, config = self.origin.config.parent, self._scratch / "nginx.conf"
        # Run as root, some builds look for a group "nobody", which Debian lacks.
        user = "user root;" if os.geteuid() == 0 else ""
        temporaries = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        config.write_text(f"""
            {user} daemon off; master_process off; pid nginx.pid; error_log stderr;
            events {{ worker_connections 8192; }}
            http {{
              access_log off; keepalive_requests 10000000; {tuning}
              {"".join(f"{kind}_temp_path nginx-temp;" for kind in temporaries)}
              server {{
                listen {address} ssl; root "{self.origin.data}";
                ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
                ssl_certificate "{bundle}/cert.pem"; ssl_certificate_key "{bundle}/key.pem";
                ssl_client_certificate "{bundle}/ca.pem"; ssl_verify_client on;
              }}
            }}""")
        argv = [program, "-e", "stderr", "-p", str(self._scratch), "-c", str(config)]
        node = Node("nginx", "nginx", argv, config, bundle, self._scratch / "nginx.log", address)
        node.start()
        try:
            confine_to_one_core(node)
            yield node
        finally:
            node.kill()

    def load(self, server: Node, **options: float) -> dict[str, Any]:
        """Runs bench/native/origin_load.cc, whose flags the keywords are, and adds `cpu_s`."""
        targets = self._scratch / "targets.txt"
        with targets.open("w") as lines:
            for file_id, path in self._files.items():
                stored = f"/{path.relative_to(self.origin.data)}"
                url = f"/v1/tables/{TABLE}/files/{file_id}" if server is self.origin else stored
                print(url, file_id, path.stat().st_size, file=lines)
        settings = {"address": server.address, "targets": targets, "table": TABLE}
        settings |= {"seconds": self.seconds, **options}
        flags = [f"--{key.replace('_', '-')}={value}" for key, value in settings.items()]
        before = server.cpu_seconds()
        output = subprocess.check_output(
            [LACUNA.with_name("bench_origin_load"), *flags, *self._bundles]
        )
        return {**json.loads(output), "cpu_s": server.cpu_seconds() - before}
