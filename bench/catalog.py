"""Whether a commit, an origin's memory or etcd grow with the number of tables or of versions."""

import argparse
import json
import statistics
import tempfile
from functools import partial
from pathlib import Path

from bench.figures import print_table
from bench.tier import milliseconds, publish_ms
from harness import memory
from harness.cluster import Cluster
from harness.commits import Committer
from harness.tier import etcdctl, wait_settled

SETTINGS = {"metadata_cache": "1M"}
# etcd drops its history each hour, and a publish every 3 s makes this many versions in that time.
VERSIONS_PER_COMPACTION = 1200


def by_tables(folder: Path, counts: list[int]) -> None:
    rows = []
    with Cluster(folder / "cluster", origins=3, origin_settings=SETTINGS) as cluster:
        committer = Committer(cluster)
        for made, count in zip([0, *counts], counts, strict=False):
            for table in range(made, count):
                committer.commit(f"t{table}")
            wait_settled(cluster)
            commits = [milliseconds(partial(committer.commit, "t0")) for _ in range(50)]
            files = folder / str(count)
            files.mkdir()
            publishes = publish_ms(cluster, files, 15, first=count)
            rows.append(
                {
                    "Tables": count,
                    "Commit, ms": statistics.median(commits),
                    "Publish, ms": statistics.median(publishes),
                }
            )
    print_table(rows)


def by_versions(folder: Path, versions: int) -> None:
    rows = []
    with Cluster(folder / "cluster", origins=3, origin_settings=SETTINGS) as cluster:
        committer, etcd, revision = Committer(cluster), cluster.catalogs[0], 0
        for number in range(1, versions + 1):
            committer.commit("t")
            if number % 100 == 0:
                cluster.run("expire", "t", "--older-than=0", "--keep-last=5")
            if number % VERSIONS_PER_COMPACTION == 0:
                if revision:
                    etcdctl(etcd, "compact", str(revision))
                revision = json.loads(etcdctl(etcd, "get", "x", "-w", "json"))["header"]["revision"]
            if number % (versions // 10) == 0:
                found = etcdctl(etcd, "get", "--prefix", "lacuna/", "--keys-only")
                ledger = sum(each.stat().st_size for each in cluster.origin.data.glob("ledger.*"))
                rows.append(
                    {
                        "Versions": number,
                        "Origin's memory, MB": memory.private_bytes(cluster.origin.pid) / 1e6,
                        "Its ledger, MB": ledger / 1e6,
                        "Keys in etcd": len(found.split()),
                        "Its memory, MB": memory.private_bytes(etcd.pid) / 1e6,
                        "Its file, MB": (etcd.data / "member/snap/db").stat().st_size / 1e6,
                    }
                )
    print_table(rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tables", type=int, nargs="*", default=[20, 2000])
    parser.add_argument("--versions", type=int, default=10_000)
    options = parser.parse_args()
    if options.tables:
        with tempfile.TemporaryDirectory() as folder:
            by_tables(Path(folder), options.tables)
    if options.versions:
        with tempfile.TemporaryDirectory() as folder:
            by_versions(Path(folder), options.versions)


if __name__ == "__main__":
    main()
