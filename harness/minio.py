"""A real S3 server, on loopback or on a machine of harness.network."""

import os
import secrets
import socket
import subprocess
import urllib.request
from pathlib import Path

from pyarrow import fs

from harness.network import Machine
from harness.program import ROOT, wait_until

MINIO = ROOT / ".conda-minio/bin/minio"
BUCKET = "lake"
REGION = "us-east-1"
PART_BYTES = 16 << 20

# Before any client exists, or it would ask the machine's metadata service for a region.
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


class Minio:
    """Use it in a `with` block. It has one bucket, named BUCKET."""

    def __init__(self, directory: Path, machine: Machine | None = None) -> None:
        self.directory = directory
        self._enter = machine.enter if machine else []
        self.key, self.secret = secrets.token_hex(8), secrets.token_hex(16)
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.address = f"{machine.address if machine else '127.0.0.1'}:{probe.getsockname()[1]}"
        directory.mkdir(parents=True, exist_ok=True)
        self.start()
        self.files = fs.S3FileSystem(
            access_key=self.key,
            secret_key=self.secret,
            region=REGION,
            endpoint_override=f"http://{self.address}",
            allow_bucket_creation=True,
            allow_delayed_open=True,  # A small object then takes one request.
            background_writes=False,  # It would send all the parts of a large object at once.
        )
        self.files.create_dir(BUCKET)

    def start(self) -> None:
        settings = {
            "HOME": str(self.directory),
            "MINIO_ROOT_USER": self.key,
            "MINIO_ROOT_PASSWORD": self.secret,
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_CI_CD": "on",  # It would reserve gigabytes of buffers.
        }
        line = [*self._enter, str(MINIO), "server", "--quiet", "--address", self.address, "data"]
        with (self.directory / "log").open("a") as log:
            self.process = subprocess.Popen(
                line, env=settings, cwd=self.directory, stdout=log, stderr=log
            )
        wait_until(self._is_ready, "MinIO")

    def _is_ready(self) -> bool:
        assert self.process.poll() is None, (self.directory / "log").read_text()
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            direct.open(f"http://{self.address}/minio/health/cluster", timeout=5).close()
        except OSError:
            return False
        return True

    def environment(self, address: str = "") -> dict[str, str]:
        """For a client that should know of no other server and no other credentials."""
        return {
            name: value for name, value in os.environ.items() if not name.startswith("AWS_")
        } | {
            "AWS_ENDPOINT_URL": f"http://{address or self.address}",
            "AWS_ACCESS_KEY_ID": self.key,
            "AWS_SECRET_ACCESS_KEY": self.secret,
            "AWS_REGION": REGION,
            "AWS_ALLOW_HTTP": "true",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
            "NO_PROXY": "*",
            "no_proxy": "*",
        }

    def put(self, url: str, data: bytes) -> None:
        with self.files.open_output_stream(url.removeprefix("s3://"), compression=None) as stream:
            for start in range(0, len(data), PART_BYTES):
                stream.write(data[start : start + PART_BYTES])

    def delete(self, url: str) -> None:
        self.files.delete_file(url.removeprefix("s3://"))

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def __enter__(self) -> "Minio":
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()
