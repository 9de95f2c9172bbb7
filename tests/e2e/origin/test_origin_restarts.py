"""A publisher's command waits for origins that were down before it began."""

import hashlib
import json
import struct

import pyarrow as pa
import pytest

from harness.commits import empty_root
from harness.program import wait_until
from harness.sick_machine import SickMachine
from harness.tier import OriginConnection, metric, tls_context
from support.hosts import SUM, numbers, sum_of
from support.publishing import start, write
from support.tiers import start_all


@pytest.mark.parametrize("origins", [1, 3])
def test_a_publish_that_begins_while_every_origin_is_down_waits(make_cluster, tmp_path, origins):
    cluster, data = make_cluster(origins=origins), numbers(1)
    for origin in cluster.origins:
        origin.kill()
    with start(cluster, "publish", "t", write(tmp_path / "a.parquet", data)) as waiting:
        first_line = waiting.stderr.readline()
        assert "waiting up to 30" in first_line, first_line
        start_all(cluster.origins)
        assert waiting.communicate(timeout=120)[0].startswith("t@1-")
    assert cluster.host.rows(SUM) == sum_of(data)


def test_the_wait_ends_and_names_the_origin(make_cluster):
    cluster = make_cluster()
    cluster.origin.kill()
    done = cluster.run("compact", "t", "--origin-wait=1s", check=False)
    assert done.returncode != 0 and cluster.origin.address in done.stderr.splitlines()[-1]


def test_a_publish_waits_for_a_catalog_that_does_not_answer_at_first(make_cluster, tmp_path):
    cluster, data = make_cluster(origins=3), numbers(1)
    for member in cluster.catalogs:
        member.pause()
    with start(cluster, "publish", "t", write(tmp_path / "a.parquet", data)) as waiting:
        first_line = waiting.stderr.readline()
        for member in cluster.catalogs:
            member.resume()
        assert "waiting up to 30" in first_line and "can't vouch" in first_line
        assert waiting.communicate(timeout=120)[0].startswith("t@1-")
    assert cluster.host.rows(SUM) == sum_of(data)


@pytest.mark.release_only
def test_a_commit_finds_its_pages_on_origins_that_have_only_just_come_back(make_cluster):
    cluster = make_cluster(origins=4, hosts=0)
    committer, *holders = cluster.origins
    machine = SickMachine(committer)
    for holder in holders:
        machine.lose_route_to(holder)
    wait_until(lambda: metric(committer, "origins_down") == 3, "it to miss the others")
    root = empty_root("t", 1, None)
    packed = pa.compress(root, "zstd", asbytes=True)
    pages = b"LMI1\x01" + struct.pack("<I", len(packed)) + packed
    stage = {"Lacuna-Stage": "0" * 32}
    links = [
        OriginConnection(each, tls_context(cluster.publisher_config)) for each in cluster.origins
    ]
    for holder, link in zip(holders, links[1:], strict=True):
        wait_until(lambda at=holder: metric(at, "catalog_up"), "its catalog")
        assert link.call("POST", "/v1/tables/t/pages", pages, **stage)[0].status == 200
    wait_until(lambda: metric(committer, "catalog_up"), "its catalog")
    commit = {"token": f"t@1-{hashlib.sha256(root).hexdigest()}", "commit_id": "first"}
    machine.mend_routes()
    response, text = links[0].call("POST", "/v1/tables/t/commit", json.dumps(commit), **stage)
    assert response.status == 200, text
