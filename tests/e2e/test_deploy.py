"""The systemd units and alert rules in deploy/."""

import contextlib
import os
import re
import shlex
import shutil
import subprocess

import pytest
from publishing import write

from harness.deployment import Placement, node_of_bundle, write_bundles
from harness.program import LACUNA, ROOT, run, wait_until
from harness.tier import metrics_page

ALERTS = ROOT / "deploy/alerts.yml"


def needs(program):
    return pytest.mark.skipif(not shutil.which(program), reason=f"{program} is not installed")


@pytest.fixture
def units(tmp_path):
    """By role, with this build for /usr/local and tmp_path/fleet for /var/lib/lacuna."""
    paths = {}
    for unit in ROOT.glob("deploy/*.service"):
        text = re.sub("/usr/local/(bin|lib/lacuna)", str(LACUNA.parent), unit.read_text())
        path = paths[re.match(r"lacuna-(\w+)", unit.name)[1]] = tmp_path / unit.name
        path.write_text(text.replace("/var/lib/lacuna", str(tmp_path / "fleet")))
    assert paths.keys() == {"catalog", "origin", "host"}
    return paths


@needs("systemd-analyze")
def test_systemd_accepts_the_units(units):
    verify = ["systemd-analyze", "verify", "--recursive-errors=no", *units.values()]
    done = subprocess.run(verify, capture_output=True, text=True)
    assert done.returncode == 0 and "lacuna" not in done.stderr, done.stderr


def test_the_units_run_the_bundles_of_a_plan_and_stop_cleanly(units, tmp_path):
    fleet = tmp_path / "fleet"
    # An address of its own lets each test process use the usual ports.
    address = "127.{}.{}.{}".format(*(os.getpid() + 2**23).to_bytes(3))
    write_bundles(fleet, [Placement(role, role, address) for role in [*units, "publisher"]])
    nodes = {role: node_of_bundle(fleet / role, role, LACUNA, []) for role in units}
    publisher = fleet / "publisher/config.toml"
    with contextlib.ExitStack() as stack:
        for role in ("host", "origin", "catalog"):
            keys = dict(re.findall(r"^(\w+)=(.*)", units[role].read_text(), re.M))
            nodes[role].argv = shlex.split(keys["ExecStart"].replace("$$", "$"))
            stack.callback(nodes[role].kill)
            nodes[role].start(cwd=keys.get("WorkingDirectory", "/"))
        wait_until(lambda: run("tables", config=publisher, check=False).returncode == 0, "the tier")
        rows = write(tmp_path / "a.parquet", x=[1])
        run("publish", "t", rows, "--state-dir", tmp_path, config=publisher)
        (tmp_path / "etc").symlink_to(fleet / "host")
        answer = run("query", "FROM t", "--format=csv", config=tmp_path / "etc/config.toml")
        assert answer.stdout.split() == ["x", "1"]
        for role in ("host", "origin"):
            nodes[role].stop()
            assert nodes[role].child.returncode == 0


@needs("promtool")
def test_prometheus_accepts_the_rules():
    subprocess.run(["promtool", "check", "rules", ALERTS], check=True)


def test_the_rules_and_the_manual_name_real_metrics(cluster, tmp_path):
    cluster.publish("t", write(tmp_path / "a.parquet", x=[1]))
    # A metric with labels appears with its first sample.
    assert "refused" in cluster.host.query("FROM t", "--fetch-limit=0")
    pages = metrics_page(cluster.host) + metrics_page(cluster.origin)
    text = ALERTS.read_text() + (ROOT / "docs/cluster.md").read_text()
    used = set(re.findall(r"\blacuna_\w+", text))
    assert len(used) > 10 and used <= set(re.findall(r"^# TYPE (\w+)", pages, re.M))
