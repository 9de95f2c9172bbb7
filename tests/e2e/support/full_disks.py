"""An origin on a small disk of its own."""

import contextlib
import subprocess
from pathlib import Path

import pytest

from harness.program import wait_until
from support.tiers import start_all


def fill(origin):
    """It goes on from where it last stopped."""
    disk = Path(f"/proc/{origin.pid}/root{origin.data}")
    wait_until((disk / "ledger.db").exists, "the origin's disk")
    with contextlib.suppress(OSError), (disk / "filler").open("ab", buffering=0) as filler:
        while True:
            filler.write(bytes(1 << 20))


def give_small_disk(origin):
    """Restarts it on an empty one, and returns the path at which the test can reach that."""
    mount = ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o size=32m disk "$0" && exec "$@"']
    if subprocess.run([*mount, origin.data, "true"], capture_output=True).returncode != 0:
        pytest.skip("can't mount a small disk here")
    origin.stop()
    origin.argv = [*mount, str(origin.data), *origin.argv]
    start_all([origin])
    return Path(f"/proc/{origin.pid}/root{origin.data}")


@pytest.fixture
def origin(cluster):
    """The lone origin, on a small disk of its own."""
    give_small_disk(cluster.origin)
    return cluster.origin
