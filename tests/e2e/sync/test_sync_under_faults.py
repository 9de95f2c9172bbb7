"""`sync --watch` follows an Iceberg table in S3 while it, the store and the tier die in turn."""

import contextlib
import subprocess
import threading

import pytest

from harness.minio import MINIO, Minio
from harness.program import command_line, wait_until
from support.iceberg_catalog import RestCatalog
from support.iceberg_commits import PRELUDE
from support.lakes import Lake, Spy, require, running_writer
from support.publishing import listing, values
from support.tier_faults import kill_all
from support.tiers import replace_catalog, start_all


class TurnTakingCatalog(RestCatalog):
    """Shows no snapshot while the test writes, so that a sync can see only the last of a turn."""

    turn = threading.Lock()

    def reply(self, request):
        with self.turn:
            return super().reply(request)


@pytest.mark.release_only
def test_each_version_is_one_snapshot_whatever_dies_during_its_copy(make_cluster, tmp_path):
    require(MINIO)
    cluster = make_cluster(origins=3)
    with (
        Minio(tmp_path / "minio") as store,
        contextlib.closing(Spy(store.address)) as spy,
        running_writer("iceberg", store, tmp_path, PRELUDE) as writer,
        TurnTakingCatalog(writer) as catalog,
        contextlib.ExitStack() as stack,
    ):
        lake = Lake(cluster, store, spy, "t", None)
        writer.run(f"url = '{lake.url}'; t = create(); t.append(of(0, 1))")
        lake.source = catalog.source()
        lake.sync()
        arguments = ("sync", "t", *lake.source, "--watch", "--interval=50ms")
        line = command_line(*arguments, config=cluster.publisher_config)
        watches, snapshots = [], [[0, 1]]

        def watch():
            watches.append(stack.enter_context(subprocess.Popen(line, env=lake.env)))
            stack.callback(watches[-1].kill)

        def suffer(strike, mend):
            first = 10 * len(snapshots)
            once, struck = threading.Lock(), threading.Event()

            def before(key):
                if "/data/" in key and once.acquire(blocking=False):
                    strike()
                    struck.set()

            with catalog.turn:
                writer.run(f"t.delete('x < {first - 9}')")
                writer.run(f"t.append(of({first})); t.append(of({first + 1}))")
                spy.before = before
            snapshots.append([first - 9, first, first + 1])
            wait_until(struck.is_set, "the copy to begin")
            mend()
            rows = [[x] for x in snapshots[-1]]
            sql = "FROM t ORDER BY x"
            wait_until(lambda: cluster.host.query(sql).get("rows") == rows, "the snapshot", 180)

        watch()
        suffer(watches[-1].kill, watch)
        suffer(store.kill, store.start)
        suffer(lambda: kill_all(cluster.origins), lambda: start_all(cluster.origins))
        suffer(lambda: kill_all(cluster.catalogs), lambda: replace_catalog(cluster))
        assert watches[-1].poll() is None
    tokens = [version["token"] for version in reversed(listing(cluster, "log", "t"))]
    assert [values(cluster, "t", at=token) for token in tokens] == snapshots
