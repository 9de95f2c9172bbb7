"""Runs bench/fleet's steps, with an address of this machine's loopback for each machine."""

import os
import random
import subprocess
import sys

from harness.program import ROOT

# What the driver uses of DuckDB's command-line program.
DUCKDB = f"""#!{sys.executable}
import duckdb, json, sys
print(json.dumps(duckdb.execute(sys.argv[3]).fetch_arrow_table().to_pylist()))
"""


def start(module, *arguments, **options):
    command = [sys.executable, "-m", module, *map(str, arguments)]
    return subprocess.Popen(command, cwd=ROOT, **options)


class Machines:
    def __init__(self, folder, count):
        self.folder = folder
        (folder / "duckdb").write_text(DUCKDB)
        (folder / "duckdb").chmod(0o755)
        self.environment = os.environ | {"PATH": f"{folder}:{os.environ['PATH']}"}
        network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        self.addresses = [f"{network}.{n}" for n in range(1, count + 1)]

    def prepare(self, *roles):
        assert start("bench.fleet", f"--plan={self.folder / 'plan'}", "prepare", *roles).wait() == 0

    def step(self, module, addresses, *arguments):
        steps = []
        for address in addresses:
            places = [f"--{name}={self.folder / name / address}" for name in ("data", "out")]
            own = [f"--plan={self.folder / 'plan'}", f"--machine={address}", *places]
            steps.append(start(module, *own, *arguments, env=self.environment))
        assert [each.wait() for each in steps] == [0] * len(steps)
