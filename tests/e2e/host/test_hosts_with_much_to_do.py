"""Many tables, versions or files change nothing but the time that a host takes."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import memory
from harness.program import wait_until
from harness.proxy import Proxy
from support.hosts import SUM, numbers, publish
from support.publishing import write
from support.workers import call

pytestmark = pytest.mark.release_only


def test_a_followed_table_is_heard_of_beside_260_that_were_read(cluster, tmp_path):
    host, small = cluster.host, write(tmp_path / "small.parquet", v=[1, 2], w=[3, 4])
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda n: cluster.publish(f"ref_{n}", small), range(260)))
    for n in range(260):
        for column in "vw":
            assert "rows" in call(host, "query", {"sql": f"SELECT {column} FROM ref_{n}"})
    publish(cluster, numbers(1))
    host.rows(SUM)
    host.run("follow", SUM)
    before = host.chunk_bytes_fetched()
    publish(cluster, numbers(1, seed=1), "--no-spread")
    wait_until(lambda: host.chunk_bytes_fetched() > before, "the host to fetch it")
    before = host.chunk_bytes_fetched()
    publish(cluster, numbers(1, seed=2), "--no-spread")
    wait_until(lambda: host.chunk_bytes_fetched() > before, "the host to fetch the next")
    assert not any("problem" in each for each in call(host, "tables", {})["tables"])


def test_a_far_host_answers_from_forty_versions(cluster, tmp_path):
    numbers = range(1, 41)
    for number in numbers:
        cluster.publish("t", write(tmp_path / f"{number}.parquet", v=[number]))
    with contextlib.closing(Proxy(cluster.origin.address, 0.05)) as proxy:
        cluster.origin.restart(advertise=proxy.address)
        cluster.host.restart(origins=[proxy.address])
        counts = (f"SELECT count(*) FROM t AT (VERSION => {number})" for number in numbers)
        assert cluster.host.rows(" UNION ALL ".join(counts)) == [[number] for number in numbers]


def test_listings_of_many_files_keep_to_the_memory_limit(make_cluster, tmp_path):
    limit = 400_000_000
    cluster = make_cluster(memory_limit=limit)
    for n in range(10_000):
        write(tmp_path / f"lake/{n}.parquet", v=[n])
    cluster.publish("t", tmp_path / "lake", "--jobs=4")
    with memory.watching(cluster.host.pid) as peak, ThreadPoolExecutor(60) as pool:
        reasons = set(
            pool.map(lambda _: call(cluster.host, "files", {"table": "t"}).get("reason"), range(60))
        )
    assert None in reasons and reasons <= {None, "host_busy"}
    assert peak.bytes <= 1.1 * limit
