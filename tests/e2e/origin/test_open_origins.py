"""Known bugs of origins. Each test asks for what should happen."""

import contextlib
import ctypes
import json
import sqlite3
import sys

import pytest

from harness.tier import etcdctl
from support.full_disks import origin as origin
from support.tier_faults import lose, replace
from support.tiers import ask_head, wait_for_head


@pytest.mark.xfail(strict=True, reason="the only origin that knows better is down")
def test_one_of_two_listed_addresses_that_has_gone_to_another_tier_is_not_believed(
    make_tier,
):
    cluster, ticks = make_tier(4)
    ticks.append()
    gone, stays = cluster.origins[:2]
    gone.destroy()
    cluster.run("cluster", "forget", gone.address)
    gone.restart(catalog=None, origins=None)
    stays.kill()
    listed = f"--origins={gone.address},{stays.address}"
    cluster.run("publish", "ticks", ticks.new_file(), listed, check=False)
    assert "ticks" not in cluster.run("tables", f"--origins={gone.address}").stdout


def join_as_the_last_release_does(cluster, absent, table):
    """On starting, 0.2.0 stores its own longer history with the catalog's later retention."""
    key = f"lacuna/1/state/table/{table}".encode()
    catalog = json.loads(etcdctl(cluster.catalogs[0], "get", key.decode(), "--print-value-only"))
    fast_hash = ctypes.CDLL(f"{sys.prefix}/lib/libxxhash.so").XXH3_64bits_withSeed
    fast_hash.argtypes = ctypes.c_char_p, ctypes.c_size_t, ctypes.c_int64
    fast_hash.restype = ctypes.c_int64
    with contextlib.closing(sqlite3.connect(absent.data / "ledger.db")) as ledger, ledger:
        (own,) = ledger.execute("SELECT value FROM entries WHERE key = ?", [key]).fetchone()
        joined = json.loads(own) | {"retention": catalog["retention"]}
        value = json.dumps(joined, separators=(",", ":")).encode()
        checksum = fast_hash(value, len(value), fast_hash(key, len(key), 0))
        ledger.execute("REPLACE INTO entries VALUES (?, ?, ?)", [key, value, checksum])


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a table made anew")
def test_a_forgotten_origin_that_has_run_the_last_release_undoes_no_drop(make_cluster, tmp_path):
    cluster = make_cluster(origins=3)
    wait_for_head(cluster, replace(cluster, tmp_path, 1))
    lost = []
    absent, come_back = lose(cluster, tmp_path, lambda: lost.append(replace(cluster, tmp_path, 2)))
    cluster.run("drop", "t")
    join_as_the_last_release_does(cluster, absent, "t")
    come_back()
    assert ask_head(cluster, cluster.origin, "t") not in lost
