"""Ways to lose origins and the catalog."""

from harness.program import wait_until
from harness.tier import OriginConnection, etcdctl, tier_status, tls_context
from support.publishing import heads, write
from support.tiers import (
    ask_head,
    keep_disks,
    replace_catalog,
    start_all,
    wait_for_head,
)

UNAVAILABLE = "catalog_unavailable"


def kill_all(nodes):
    for node in nodes:
        node.kill()


def wait_until_awaited(cluster, absent):
    """Fails if an origin offers a head first."""
    running = [origin for origin in cluster.origins if origin.running()]
    wanted = sorted(origin.address for origin in absent)

    def all_wait():
        assert {ask_head(cluster, origin) for origin in running} == {UNAVAILABLE}
        status = tier_status(cluster)
        return all(status.get(origin.address, {}).get("awaited") == wanted for origin in running)

    wait_until(all_wait, "the tier to name the origins that it waits for")


def lose_the_catalog_and_one_witness(cluster, ticks, loss, tmp_path):
    """Of five origins, leaves only the two that are down with version 2. Returns them."""
    old, witnesses, unaware = cluster.origins[0], cluster.origins[1:3], cluster.origins[3:]
    restore_origin = keep_disks([old])
    restore_catalog = keep_disks(cluster.catalogs) if loss == "old folders" else None
    wait_for_head(cluster, ticks.head)
    etcdctl(cluster.catalogs[0], "snapshot", "save", tmp_path / "backup")
    for origin in unaware:
        origin.stop()
    ticks.append()
    ticks.assert_latest()
    kill_all(cluster.origins)
    restore_origin()
    if restore_catalog:
        restore_catalog()
        start_all(cluster.catalogs)
    else:
        replace_catalog(cluster, tmp_path / "backup" if loss == "snapshot" else None)
    start_all([old, *unaware])
    return witnesses


def go_on_without(cluster, origins):
    wait_until_awaited(cluster, origins)
    addresses = ",".join(origin.address for origin in origins)
    return cluster.run("cluster", "recover", "--without", addresses).stdout.strip()


def replace(cluster, tmp_path, value, table="t"):
    path = write(tmp_path / f"{value}.parquet", x=[value])
    return cluster.publish(table, path, "--replace-all")


def lose(cluster, tmp_path, change, head=None):
    """Makes the change, and goes on without the only origin that still has it."""
    *others, absent = cluster.origins
    head = head or heads(cluster)["t"]
    put_back = keep_disks(others)
    wait_for_head(cluster, head)
    change()
    witness = replace(cluster, tmp_path, 0, "witness")
    absent.kill()
    put_back()
    replace_catalog(cluster)
    start_all(others)
    cluster.run("cluster", "recover", "--without", absent.address)
    wait_for_head(cluster, head)

    def come_back():
        absent.start()
        wait_until(
            lambda: {ask_head(cluster, each, "witness") for each in cluster.origins} == {witness},
            "what only that origin had to return",
        )

    return absent, come_back


def etcd_link(cluster):
    return OriginConnection(cluster.catalogs[0], tls_context(cluster.origin.config))
