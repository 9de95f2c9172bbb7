"""deltalake or pyiceberg, each in a process and an environment of its own (`make lakes`)."""

import json
import subprocess
import textwrap
from pathlib import Path

import pyarrow as pa

from harness.minio import Minio
from harness.program import ROOT

ICEBERG_CATALOG = """
from pyiceberg.catalog.sql import SqlCatalog

catalog = SqlCatalog("c", uri="sqlite://", **{
    "py-io-impl": "pyiceberg.io.pyarrow.PyArrowFileIO",
    "s3.endpoint": os.environ["AWS_ENDPOINT_URL"],
    "s3.region": os.environ["AWS_REGION"],
    "s3.resolve-region": "false",
    "s3.access-key-id": os.environ["AWS_ACCESS_KEY_ID"],
    "s3.secret-access-key": os.environ["AWS_SECRET_ACCESS_KEY"],
})
catalog.create_namespace("n")
"""


def python_of(name: str) -> Path:
    return ROOT / f".conda-{name}/bin/python"


class LakeWriter:
    """`name` is "delta" or "iceberg". The latter starts with a `catalog` that is in memory."""

    def __init__(self, name: str, minio: Minio, scratch: Path) -> None:
        self._result = scratch / "result.arrow"
        self._process = subprocess.Popen(
            [python_of(name), "-I", ROOT / "tests/lakes/writer.py"],
            env=minio.environment(),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.run("import datetime as dt, decimal, os, pyarrow as pa, pyarrow.parquet as pq")
        if name == "iceberg":
            self.run(ICEBERG_CATALOG)

    def run(self, code: str) -> None:
        assert self._process.stdout
        print(json.dumps(textwrap.dedent(code)), file=self._process.stdin, flush=True)
        failure = json.loads(self._process.stdout.readline())
        assert failure is None, failure

    def table(self, expression: str) -> pa.Table:
        self.run(f"rows = pa.table({expression})")
        self.run(f"with pa.ipc.new_stream('{self._result}', rows.schema) as out: out.write(rows)")
        return pa.ipc.open_stream(self._result.read_bytes()).read_all()

    def close(self) -> None:
        self._process.kill()
        self._process.communicate()
