"""The operator's pages, followed as written with the installed archive."""

import contextlib
import datetime
import json
import os
import re
import shutil
import subprocess
import sys
import time

import pytest

from harness.deployment import node_of_bundle
from harness.minio import BUCKET
from harness.program import ROOT, run, wait_until
from support.manual import recipe, run_script
from support.operating import start_unit
from support.publishing import write

pytest_plugins = ["support.lakes"]
pytestmark = pytest.mark.release_only

# The manual's machines, on loopback addresses that no other test process has.
NETWORK = f"127.{1 + os.getpid() // 256 % 126}.{os.getpid() % 256}"


class Site:
    """The operator's own machine is `folder`, and each node has a folder below it."""

    def __init__(self, folder):
        self.folder, self.prefix, self.nodes = folder, folder / "local", {}
        package = [sys.executable, "-m", "scripts.package", "--dist", folder]
        subprocess.run(package, cwd=ROOT, check=True)
        self.prefix.mkdir()
        self.shell(re.search(r"# (tar .*)", (ROOT / "docs/operator-guide.md").read_text())[1])
        self.program = self.prefix / "bin/lacuna"

    def localized(self, text):
        text = re.sub(r"\* origin metrics_listen=.*", "", text)  # They share one machine here.
        text = text.replace("10.0.0.", f"{NETWORK}.").replace("10.1.0.", f"{NETWORK}.1")
        return text.replace("/usr/local", str(self.prefix))

    def shell(self, script, **variables):
        variables |= {"PATH": f"{self.prefix}/bin:{os.defpath}", "XDG_STATE_HOME": str(self.folder)}
        if (config := self.folder / "fleet/loader/config.toml").exists():
            variables["LACUNA_CONFIG"] = str(config)
        return run_script(self.localized(script), self.folder, **variables)

    def copy_bundle(self, name, role):
        bundle = self.folder / "machines" / name / role
        return shutil.copytree(self.folder / "fleet" / name, bundle, dirs_exist_ok=True)

    def start(self, name):
        role = {"origin": "origin", "etcd": "catalog", "desk": "host"}[name.split("-")[0]]
        bundle = self.copy_bundle(name, role)
        (unit,) = self.prefix.glob(f"share/lacuna/deploy/lacuna-{role}*.service")
        text = self.localized(unit.read_text()).replace("/var/lib/lacuna", str(bundle.parent))
        self.nodes[name] = node_of_bundle(bundle, role, self.program, [])
        start_unit(self.nodes[name], text)

    def ask(self, *command):
        config = self.folder / "fleet/loader/config.toml"
        done = run(*command, "--json", config=config, program=self.program, check=False)
        return json.loads(done.stdout or "{}")

    def wait_until_ok(self, members=3):
        def is_ok():
            status = self.ask("cluster", "status")
            origins = status.get("origins", [])
            sound = [
                o["surveyed"] and not o["problem"] and not o["missing_copies"] for o in origins
            ]
            states = [member["state"] for member in status.get("catalog", [])]
            return sound == [True] * 3 and states.count("ok") == members

        wait_until(is_ok, "every origin to be ok")

    def publish(self, year):
        write(self.folder / f"{year}.parquet", ts=[datetime.datetime(year, 6, 1)])
        self.shell(f"lacuna publish ticks {year}.parquet")

    def years(self, desk="desk-2"):
        command = ["query", "SELECT year(ts) FROM ticks ORDER BY 1", "--format=json"]
        done = self.nodes[desk].run(*command, program=self.program, check=False)
        reply = json.loads(done.stdout)
        return reply.get("reason") or [year for (year,) in reply["rows"]]

    def close(self):
        for node in self.nodes.values():
            node.kill()


@pytest.fixture
def site(tmp_path):
    """The guide's cluster, with a row of 2025."""
    with contextlib.closing(Site(tmp_path)) as site:
        site.shell(recipe("docs/operator-guide.md", "Plan the cluster"))
        for kind, count in (("etcd", 3), ("origin", 3), ("desk", 2)):
            for number in range(1, count + 1):
                site.start(f"{kind}-{number}")
        site.wait_until_ok()
        site.publish(2025)
        assert site.years() == [2025]
        yield site


def test_the_planned_cluster_shows_its_hosts_and_publishes(site):
    def has_waits():
        return re.search(r"^ticks@1 .* london +1 ", site.shell("lacuna cluster publishes"), re.M)

    wait_until(has_waits, "the host's summary")
    assert re.search(
        r"^desk-2 +(ok|slow) +london .* ticks@1", site.shell("lacuna cluster hosts"), re.M
    )


def test_replacing_a_dead_machine(site):
    time.sleep(5)  # etcd changes its members only once they have been connected for so long.
    # The hardest case: the steps begin while etcd elects another leader.
    etcdctl = (
        "/usr/local/lib/lacuna/etcdctl --endpoints=https://10.0.0.{1,2,3}:2379 "
        "--cacert=ca.pem --cert=cert.pem --key=key.pem"
    )
    third = f"$({etcdctl} member list | grep ', etcd-3,' | cut -d, -f1)"
    site.shell(f"cd fleet/origin-1; {etcdctl} move-leader {third}")
    for name in ("origin-3", "etcd-3"):
        site.nodes.pop(name).destroy()
    assert site.years() == [2025]
    machines, neighbour = site.folder / "machines.txt", f"# desk-3 host {NETWORK}.30\n"
    machines.write_text(machines.read_text() + neighbour)
    site.shell(recipe("docs/origins.md", "Replace a dead machine"))
    assert machines.read_text().endswith(neighbour)
    site.start("etcd-4")
    site.start("origin-4")
    page = (ROOT / "docs/origins.md").read_text()
    site.shell(re.search(r"If the address is new, run `(.*?)`", page)[1])
    for number in (1, 2):
        member = site.nodes[name := f"etcd-{number}"]
        site.copy_bundle(name, "catalog")
        wait_until(lambda node=member: not node.running(), "its unit to notice the revocations")
        member.kill()
        site.start(name)  # As systemd does.
        site.nodes[f"origin-{number}"].stop()
        site.start(f"origin-{number}")
        site.wait_until_ok()
    site.shell(re.search(r"Take the flag out again with `(.*?)`", page)[1])
    site.copy_bundle("etcd-4", "catalog")
    assert "3 of 3 etcd members up" in site.shell("lacuna cluster status")
    site.publish(2026)

    # The new machine now counts, for both the catalog and the copies.
    for name in ("origin-1", "etcd-1"):
        site.nodes[name].kill()
    wait_until(lambda: site.years("desk-1") == [2025, 2026], "an answer")
    assert len(list(site.nodes["origin-4"].data.glob("blobs/ticks/*.file"))) == 2
    site.start("etcd-1")
    site.start("origin-1")
    site.wait_until_ok()
    lose_the_catalog(site)  # The replacement must leave the bundles fit for that.


def test_losing_the_catalog(site):
    site.publish(2026)
    lose_the_catalog(site)


def lose_the_catalog(site):
    members = [name for name in site.nodes if name.startswith("etcd")]
    for name in members:
        site.nodes[name].destroy()
    for name in members:
        site.start(name)
    site.wait_until_ok()
    wait_until(lambda: site.years() == [2025, 2026], "an answer")


def test_keeping_only_recent_rows(site):
    site.publish(2026)
    script = recipe("docs/origins.md", "Retention and disk")
    site.shell(script)
    assert site.years() == [2026]
    blobs = site.nodes["origin-3"].data / "blobs/ticks"
    assert len(list(blobs.glob("*.file"))) == 2
    site.shell(script.replace("30d", "0s --keep-last 1"))  # As if a month had passed.
    wait_until(lambda: len(list(blobs.glob("*.file"))) == 1, "the space to be freed")


def test_restoring_from_a_bucket(site, minio):
    script = recipe("docs/backup.md", "Backup and restore")
    backup, restore = script.replace("/mnt/backup", f"s3://{BUCKET}/nightly").splitlines()
    site.shell(backup, **minio.environment())
    site.publish(2027)
    assert site.years("desk-1") == site.years("desk-2") == [2025, 2027]
    tier = sorted(name for name in site.nodes if not name.startswith("desk"))
    for name in tier:
        site.nodes[name].destroy()
    site.shell("lacuna cluster plan machines.txt --out fleet")
    for name in tier:
        site.start(name)
    site.wait_until_ok()
    site.shell(restore, **minio.environment())
    assert site.years("desk-1") == site.years("desk-2") == "head_behind"
    site.shell("lacuna cluster accept-history")
    assert site.years("desk-1") == site.years("desk-2") == [2025]
