"""What decodes a live table's files is confined, and has no key."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import numpy as np
import pytest

from harness.program import command_line
from support.live_tables import MERGED_AT, make_live
from support.publishing import names, write

pytestmark = pytest.mark.release_only  # A sanitizer's build is not confined.
ROWS = 200_000


def descendants(pid):
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in children.read_text().split():
            yield child
            yield from descendants(child)


def caught_decoder(merger):
    """Stops it while it decodes. None if the merger ends without having had one."""
    while merger.poll() is None:
        with contextlib.suppress(OSError):
            for pid in descendants(merger.pid):
                if Path(f"/proc/{pid}/comm").read_text() == "lacuna-decoder\n":
                    os.kill(int(pid), signal.SIGSTOP)
                    return Path(f"/proc/{pid}")
    return None


def filters_of(task):
    return int((task / "status").read_text().split("Seccomp_filters:")[1].split()[0])


def test_a_decoder_is_confined_has_no_key_and_may_die(make_cluster, tmp_path):
    cluster = make_cluster(origin_settings={"merge": False})
    make_live(cluster, "t", tmp_path)
    values = np.random.default_rng(1).integers(1 << 36, size=(MERGED_AT + 1, ROWS))
    for number, x in enumerate(values):
        write(tmp_path / "lake" / f"more{number:02}.parquet", x=x)
    cluster.publish("t", tmp_path / "lake")
    before = names(cluster, "t")
    scratch = tmp_path / "scratch"
    scratch.mkdir()

    flags = ["--jobs=1", "--level=1", f"--temp-dir={scratch}"]
    line = command_line("merge", "t", *flags, config=cluster.publisher_config)
    variables = os.environ | {"AWS_SECRET_ACCESS_KEY": "of the bucket"}
    with subprocess.Popen(line, env=variables, stderr=subprocess.PIPE, text=True) as merger:
        decoder = caught_decoder(merger)
        assert decoder
        try:
            usual = filters_of(Path("/proc/self"))
            assert all(filters_of(task) > usual for task in (decoder / "task").iterdir())
            assert b"of the bucket" not in (decoder / "environ").read_bytes()
            assert b"key" not in (decoder / "cmdline").read_bytes().replace(bytes(scratch), b"")
            others = []
            for descriptor in (decoder / "fd").iterdir():
                with contextlib.suppress(FileNotFoundError):
                    if not (name := os.readlink(descriptor)).startswith(
                        (str(scratch), "/dev/", "pipe:")
                    ):
                        others.append(name)
            # Its files come over one local socket, which has no address.
            (link,) = others
            inode = link.removeprefix("socket:[").removesuffix("]")
            assert f" {inode}\n" in (decoder / "net/unix").read_text()
        finally:
            os.kill(int(decoder.name), signal.SIGKILL)
        assert "ended early" in merger.communicate()[1] and merger.returncode != 0

    cluster.run("merge", "t", *flags)
    assert len(names(cluster, "t")) < len(before) and not list(scratch.iterdir())
    assert cluster.host.rows("SELECT sum(x)::BIGINT FROM t") == [[1 + int(values.sum())]]
