"""Gives a local cluster's origins sites or racks."""

import json

from harness.cluster import Cluster
from harness.node import Node
from harness.program import wait_until
from harness.tier import wait_settled


def give_labels(cluster: Cluster, key: str, domains: int) -> list[list[Node]]:
    """Restarts the origins one by one, origin i in domain i % `domains`, and returns each domain's.

    `key` is "site" or "rack". It waits until the copies have moved.
    """
    names = [f"{key}-{index % domains}" for index in range(len(cluster.origins))]
    for origin, name in zip(cluster.origins, names, strict=True):
        origin.restart(**{key: name})

    def are_recorded() -> bool:
        status = json.loads(cluster.run("cluster", "status", "--json").stdout)
        return all(origin.get("labels", {}).get(key) for origin in status["origins"])

    wait_until(are_recorded, "the tier to record the labels")
    wait_settled(cluster)
    return [cluster.origins[index::domains] for index in range(domains)]
