"""etcd runs and does not answer, as when its leader loses packets."""

import contextlib
import json
import shutil
import subprocess
import time

import pytest

from harness.deployment import Placement, node_of_bundle, write_bundles
from harness.network import Network
from harness.program import LACUNA, command_line, wait_until
from support.hosts import SUM, numbers, write
from torture.rig import may_isolate

NAMES = [f"{role}-{number}" for role in ("catalog", "origin") for number in range(3)] + ["host"]

pytestmark = pytest.mark.release_only


class Tier:
    """Each node is on a machine of its own. It has the table `t`."""

    def __init__(self, network, folder, running):
        self._network, self._folder = network, folder
        machines = network.machines
        places = [Placement(name, name.split("-")[0], machines[name].address) for name in NAMES]
        publisher = Placement("publisher", "publisher", machines["host"].address)
        write_bundles(folder, [*places, publisher])
        self.nodes = {}
        for place in places:
            node = node_of_bundle(
                folder / place.name, place.role, LACUNA, machines[place.name].enter
            )
            node.start(wait=False)
            running.callback(node.kill)
            self.nodes[place.name] = node
        self.host = self.nodes["host"]
        file = write(folder / "t.parquet", numbers(1))
        wait_until(lambda: self.run("publish", "t", file).returncode == 0, "the tier")
        self.host.wait_ready()
        wait_until(self.all_know_etcd, "the origins to have met every member of etcd")
        # Only members whose processes are noted in the catalog can stand in for it.
        note = ("get", "--print-value-only", "lacuna/1/state/vouched")
        wait_until(lambda: self.etcdctl(*note).count(" ") == 3, "etcd's processes to be noted")
        self.wait_for_reads()

    def wait_for_reads(self):
        for node in self.nodes.values():
            if node.role == "origin":
                read = ("tables", f"--origins={node.address}")
                wait_until(lambda read=read: self.run(*read).returncode == 0, "it to read etcd")

    def command(self, *line):
        command = command_line(*line, config=self._folder / "publisher/config.toml")
        return [*self._network.machines["host"].enter, *command]

    def run(self, *line):
        return subprocess.run(self.command(*line), capture_output=True, text=True)

    def etcdctl(self, *line):
        member = self.nodes["catalog-0"]
        files = {"cacert": "ca", "cert": "cert", "key": "key"}
        flags = [f"--{flag}={member.config.parent / name}.pem" for flag, name in files.items()]
        program = LACUNA.with_name("etcd").resolve().with_name("etcdctl")
        command = [program, f"--endpoints=https://{member.address}", *flags, *line]
        return subprocess.check_output([*self._network.machines["host"].enter, *command], text=True)

    def drop_connections(self, name):
        """So that nothing which was sent to it earlier arrives."""
        for machine in self._network.machines.values():
            address = self._network.machines[name].address
            subprocess.run([*machine.enter, "ss", "-K", "dst", address], capture_output=True)

    def status(self):
        return json.loads(self.run("cluster", "status", "--json").stdout or "{}")

    def leaders(self):
        return [each["address"] for each in self.status().get("catalog", []) if each["leads"]]

    def wait_for_leader(self):
        found = []
        wait_until(lambda: found.extend(self.leaders()) or found, "a leader")
        return found[0]

    def all_know_etcd(self, members=3):
        origins = self.status().get("origins", [])
        return [each["state"] for origin in origins for each in origin.get("catalog", [])] == [
            "ok"
        ] * (3 * members)

    @contextlib.contextmanager
    def dropping(self, *packets):
        def nft(script):
            command = [*self._network.enter_router, "nft", "-f-"]
            subprocess.run(command, input=script, text=True, check=True)

        rules = "".join(f"{which} drop\n" for which in packets)
        nft(
            f"table ip loss {{\nchain forward {{\ntype filter hook forward priority 0\n{rules}}}\n}}\n"
        )
        yield
        nft("delete table ip loss\n")


@pytest.fixture
def tier(tmp_path):
    if not may_isolate():
        pytest.skip("can't make network namespaces here")
    with Network(NAMES) as network, contextlib.ExitStack() as running:
        yield Tier(network, tmp_path, running)


def test_latest_queries_are_answered_while_the_leader_has_a_lossy_link(tier):
    for _ in range(4):
        address = tier.wait_for_leader().split(":")[0]
        with tier.dropping(*(f"ip {end}addr {address} numgen random mod 100 < 30" for end in "sd")):
            end = time.monotonic() + 9
            while time.monotonic() < end:
                assert "rows" in tier.host.query(SUM)


@contextlib.contextmanager
def stalled(tier):
    with tier.dropping("tcp dport 2380", "tcp sport 2380"):
        wait_until(lambda: not tier.leaders(), "the leader to step down")
        yield


def stop(tier, how):
    tier.nodes["origin-0"].kill()
    if how == "restarts":
        tier.nodes["origin-0"].start(wait=False)
        wait_until(
            lambda: all(each["reachable"] for each in tier.status().get("origins", [])),
            "the origin",
        )


@pytest.mark.parametrize("origin", ["stops", "restarts"])
def test_most_ledgers_and_most_members_stand_in_for_a_stalled_etcd(tier, tmp_path, origin):
    head = tier.run(
        "publish", "t", write(tmp_path / "u.parquet", numbers(1, seed=1))
    ).stdout.strip()
    with stalled(tier):
        assert tier.host.query(SUM)["versions"] == {"t": head}
        stop(tier, origin)
        tier.nodes["catalog-0"].kill()
        wait_until(lambda: tier.host.query(SUM).get("versions") == {"t": head}, "an answer")
        tier.nodes["catalog-1"].kill()
        assert tier.host.query(SUM)["reason"] == "latest_unconfirmed"


def test_all_ledgers_stand_in_beside_a_member_whose_process_is_not_yet_noted(tier, tmp_path):
    """As in the first second after its start. A full etcd takes no note, which makes that last."""
    head = tier.run(
        "publish", "t", write(tmp_path / "u.parquet", numbers(1, seed=1))
    ).stdout.strip()
    member, origins = tier.nodes["catalog-0"], [tier.nodes[f"origin-{n}"] for n in range(3)]
    member.kill()
    for origin in origins:
        origin.pause()
    member.argv.append("--quota-backend-bytes=1")
    member.start(wait=False)

    def is_full():
        with contextlib.suppress(subprocess.CalledProcessError):
            tier.etcdctl("put", "anything", "new")
        with contextlib.suppress(subprocess.CalledProcessError):
            return "NOSPACE" in tier.etcdctl("alarm", "list")

    wait_until(is_full, "the alarm")
    for origin in origins:
        origin.resume()
    tier.wait_for_reads()
    with stalled(tier):
        tier.nodes["catalog-2"].kill()
        wait_until(lambda: tier.host.query(SUM).get("versions") == {"t": head}, "an answer")
        tier.nodes["origin-0"].kill()
        assert tier.host.query(SUM)["reason"] == "latest_unconfirmed"


def test_a_change_that_only_a_lost_origin_has_shown_is_taken_from_a_stalled_etcd(tier):
    def tags(origin):
        done = tier.run("tags", f"--origins={origin.address}", "--origin-wait=0s")
        return done.stdout if done.returncode == 0 else None

    assert tier.run("tag", "eod", "t").returncode == 0
    lost, *unaware = (tier.nodes[f"origin-{number}"] for number in range(3))
    for origin in unaware:
        origin.pause()
    removal = tier.command("tag", "eod", "--remove", f"--origins={lost.address}")
    with subprocess.Popen(removal) as removing:
        wait_until(lambda: (shown := tags(lost)) is not None and "eod" not in shown, "the change")
        removing.kill()
    lost.kill()
    with tier.dropping("tcp dport 2380", "tcp sport 2380"):
        for origin in unaware:
            origin.resume()
        answers = []
        wait_until(lambda: answers.append(tags(unaware[0])) or answers[-1] is not None, "an answer")
        assert "eod" not in answers[-1]


def test_ledgers_do_not_stand_in_for_a_write_that_no_origin_made(tier):
    unaware = [tier.nodes[f"origin-{number}"] for number in (1, 2)]
    for origin in unaware:
        origin.pause()
    tier.nodes["origin-0"].kill()
    tier.etcdctl("put", "anything", "new")
    with tier.dropping("tcp dport 2380", "tcp sport 2380"):
        for origin in unaware:
            origin.resume()
        assert tier.host.query(SUM)["reason"] == "latest_unconfirmed"
    wait_until(lambda: "rows" in tier.host.query(SUM), "an answer")


def test_ledgers_do_not_stand_in_if_their_settings_lack_most_members_of_etcd(tier):
    for number in range(3):
        origin = tier.nodes[f"origin-{number}"]
        origin.kill()
        origin.configure(catalog=[tier.nodes["catalog-0"].address])
        origin.start(wait=False)
    wait_until(lambda: tier.all_know_etcd(1) and tier.run("tables").returncode == 0, "the origins")
    with stalled(tier):
        assert tier.host.query(SUM)["reason"] == "latest_unconfirmed"


def test_a_member_that_ran_on_does_not_vouch_beside_one_on_an_old_disk(tier, tmp_path):
    """The first was cut off during a commit, and the second has forgotten it. They elect a leader."""
    site = [tier.nodes["origin-0"], tier.nodes["catalog-0"]]
    witnesses = [tier.nodes[name] for name in ("origin-1", "origin-2", "catalog-2")]
    for node in site:
        node.kill()
        shutil.copytree(node.data, tmp_path / f"old-{node.name}")
        node.start(wait=False)
    address = tier.nodes["catalog-1"].address.split(":")[0]
    file = write(tmp_path / "u.parquet", numbers(1, seed=1))
    with tier.dropping(f"ip saddr {address}", f"ip daddr {address}"):
        wait_until(lambda: tier.run("publish", "t", file).returncode == 0, "a commit")
        head = json.loads(tier.run("log", "t", "--json").stdout)[0]["token"]
        for node in site + witnesses:
            node.kill()
        for node in site:
            node.destroy()
            (tmp_path / f"old-{node.name}").rename(node.data)
            node.start(wait=False)
        tier.drop_connections("catalog-1")
    tier.wait_for_leader()
    for _ in range(2):
        assert tier.host.query(SUM)["reason"] == "latest_unconfirmed"
    for node in witnesses[:2]:
        node.start(wait=False)
    wait_until(lambda: "rows" in tier.host.query(SUM), "an answer")
    assert tier.host.query(SUM)["versions"] == {"t": head}
