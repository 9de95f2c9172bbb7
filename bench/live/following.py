"""How soon followers have a write, and what following costs a host that is asked nothing."""

import time
from collections.abc import Callable

import lacuna
from bench.figures import percentile
from bench.live.answers import DAY_SO_FAR, Answer, check, follow_day, waits_s
from bench.live.stage import SITES, Stage
from harness.cluster import Cluster
from harness.node import Node
from harness.program import wait_until
from harness.tier import catalog_leader, metric

Victims = Callable[[Cluster], list[Node]]


def leader(cluster: Cluster) -> list[Node]:
    return [catalog_leader(cluster)]


def leaders_site(cluster: Cluster) -> list[Node]:
    member = catalog_leader(cluster)
    return [member, *cluster.origins[cluster.catalogs.index(member) :: SITES]]


def time_writes(stage: Stage, victims: Victims | None = None) -> dict[str, float]:
    load, hosts = stage.load, stage.cluster.hosts
    following = [stage.processes.submit(follow_day, host.socket, load) for host in hosts]
    stage.begin()
    stage.await_share(0.4)
    for node in victims(stage.cluster) if victims else []:
        node.kill()
    writes = stage.writes()
    by_host = [each.result() for each in following]
    waits = [wait for answers in by_host for wait in waits_s(answers, writes, load.channels)]
    return {
        "p50_s": percentile(waits, 50),
        "p99_s": percentile(waits, 99),
        "max_s": max(waits),
        "cores": hosts[0].cpu_seconds() / load.seconds,
        "checked": check((each for answers in by_host for each in answers), writes, load.channels),
    }


def meter_idle_follower(stage: Stage) -> dict[str, float]:
    cluster = stage.cluster
    host = lacuna.connect(socket=cluster.host.socket)
    host.sql(DAY_SO_FAR)
    host.follow(DAY_SO_FAR)
    wait_until(lambda: not (host.status()["following"]["busy"] or host.ps()["running"]), "a round")

    def read_meters(share: float) -> tuple[float, float, float]:
        stage.await_share(share)
        requests = sum(metric(each, "requests_total", role="host") for each in cluster.origins)
        return time.monotonic(), cluster.host.cpu_seconds(), requests

    stage.begin()
    before, after = read_meters(0.2), read_meters(1)
    seconds, cpu_s, requests = (last - first for first, last in zip(before, after, strict=True))
    result = host.sql(DAY_SO_FAR)
    check([Answer.of(result)], stage.writes(), stage.load.channels)
    return {
        "cores": cpu_s / seconds,
        "requests_per_s": requests / seconds,
        "next_query_s": result.stats["seconds"],
        "share_it_fetched": result.stats["bytes_fetched"] / result.stats["bytes_needed"],
    }
