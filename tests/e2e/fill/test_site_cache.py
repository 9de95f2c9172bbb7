"""The hosts of one site act as one cache, even beside an idle origin."""

import contextlib
import json
import shutil

import pytest

from harness.deployment import node_of_bundle
from harness.program import LACUNA, run, wait_until
from support.hosts import numbers, sum_of, write
from support.manual import recipe, run_script

DATA = numbers(8)


def publish(cluster, folder):
    half = len(DATA) // 2
    files = write(folder / "0.parquet", DATA[:half]), write(folder / "1.parquet", DATA[half:])
    return cluster.publish("ticks", *files, "--keep-encoding")


@pytest.fixture
def site(make_cluster, tmp_path):
    cluster = make_cluster(hosts=3, site="office", reuse=False, follow=False)
    publish(cluster, tmp_path)
    return cluster


def from_origins(host):
    """Asks the query, and returns the bytes of chunks that it took from the origin."""
    before = host.status()["chunk_bytes_from_origins"]
    assert host.rows("SELECT sum(a), count(*) FROM ticks") == sum_of(DATA)
    return host.status()["chunk_bytes_from_origins"] - before


def wait_until_served_by_site(host):
    """It tries again, since a host that gets no processor for a moment is rightly passed over."""

    def is_served():
        host.run("evict", "--all")
        return from_origins(host) == 0

    wait_until(is_served, "a fill with nothing from the origin")


def test_a_small_fill_finds_chunks_after_restarts_and_a_compaction(site):
    holder, taker, _ = site.hosts
    assert from_origins(holder) > 0
    site.run("compact", "ticks")
    for node in (site.origin, *site.hosts):
        node.restart()
    wait_until_served_by_site(taker)


def test_a_host_of_another_site_is_not_asked(site):
    holder, stranger, _ = site.hosts
    stranger.restart(site="elsewhere")
    assert from_origins(holder) > 0
    assert from_origins(stranger) > 0


@pytest.mark.parametrize("fault", ["evict", "kill", "pause"])
def test_the_site_goes_on_when_its_keeper_and_only_holder_fails(site, fault):
    first, second, third = site.hosts
    for node in (second, third):
        node.stop()
    first.stop()
    site.origin.restart()
    first.start()
    needed = from_origins(first)
    for node in (second, third):
        node.start()
    first.run("evict", "--all") if fault == "evict" else getattr(first, fault)()
    assert from_origins(second) >= needed
    wait_until_served_by_site(third)


def test_a_keeper_without_a_grant_serves_the_index_and_gets_no_rows(site, tmp_path):
    outsider, holder, taker = site.hosts
    flags = [f"--authority={site.directory / 'authority'}", f"--out={tmp_path / 'outsider'}"]
    run("cert", "issue", "outsider", "--role=host", "--read=other", *flags)
    for host in site.hosts:
        host.stop()
    site.origin.restart()
    outsider.configure(**{key: str(tmp_path / f"outsider/{key}.pem") for key in ("cert", "key")})
    for host in site.hosts:
        host.start()
    token = holder.query("SELECT sum(a) FROM ticks")["versions"]["ticks"]
    wait_until_served_by_site(taker)
    asked = outsider.run("query", "SELECT sum(a) FROM ticks", f"--at={token}", check=False)
    assert asked.returncode != 0
    assert outsider.status()["chunk_bytes_from_peers"] == 0


def test_the_manuals_workers_share_a_certificate_and_their_data(cluster, tmp_path):
    publish(cluster, tmp_path)
    (tmp_path / "fleet").symlink_to(cluster.directory)
    script = recipe("docs/herd.md", "Batch workers")
    run_script(script.replace("10.0.0.1:7700", cluster.origin.address), tmp_path)

    def listed():
        hosts = json.loads(cluster.run("cluster", "hosts", "--json").stdout)["hosts"]
        return sorted(host["name"][:7] for host in hosts if host["name"].startswith("worker"))

    with contextlib.ExitStack() as running:
        images = [shutil.copytree(tmp_path / "worker", tmp_path / name) for name in "ab"]
        workers = [node_of_bundle(image, "host", LACUNA, []) for image in images]
        for worker in workers:
            running.callback(worker.kill)
            worker.start()
        assert from_origins(workers[0]) > 0
        wait_until_served_by_site(workers[1])
        assert workers[1].status()["chunk_bytes_from_peers"] > 0
        wait_until(lambda: listed() == ["worker/"] * 2, "both workers to be listed")
