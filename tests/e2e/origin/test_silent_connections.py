"""A connection between two origins may be lost in silence while their pings go on."""

import contextlib
import socket
import threading
import time

from harness.program import wait_until
from harness.tier import wait_settled
from support.chain_gates import Gate
from support.hosts import numbers, write
from support.publishing import start
from support.tiers import start_all


class Firewall:
    def __init__(self):
        self.unanswered = {}  # When each client's socket sent a request that has no reply yet.
        self.forgotten = None  # Nothing more reaches this one.
        self.passes_files = threading.Event()

    def idle(self):
        """The oldest first."""
        since = dict(self.unanswered)
        return sorted((one for one in since if since[one] < time.monotonic() - 1), key=since.get)


class FirewallGate(Gate):
    def __init__(self, origin, firewall):
        self.firewall = firewall
        super().__init__(origin)

    def _pump(self, source, sink, inward):
        firewall = self.firewall
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                if inward:
                    firewall.unanswered[source] = time.monotonic()
                else:
                    firewall.unanswered.pop(sink, None)
                    if len(data) > 16_000:
                        firewall.passes_files.wait()
                if sink is not firewall.forgotten:
                    sink.sendall(data)
            if sink is not firewall.forgotten:
                sink.shutdown(socket.SHUT_RDWR)
        firewall.unanswered.pop(source, None)


def test_a_commit_outlasts_one_lost_connection(make_cluster, tmp_path):
    cluster = make_cluster(origins=5)
    cluster.host.stop()
    firewall = Firewall()
    firewall.passes_files.set()
    with contextlib.ExitStack() as stack:
        gates = [FirewallGate(origin, firewall) for origin in cluster.origins]
        for gate in gates[1:]:
            stack.callback(gate.close)
        start_all(cluster.origins)
        wait_settled(cluster)
        files = [write(tmp_path / f"{n}.parquet", numbers(1, seed=n)) for n in range(20)]
        cluster.run("publish", "t", *files, "--stage", tmp_path / "list")
        cluster.origins[0].kill()
        gates[0].close()

        # The copies take a moment, as those of large files do.
        firewall.passes_files.clear()
        firewall.unanswered.clear()
        commit = stack.enter_context(start(cluster, "commit", tmp_path / "list"))
        stack.callback(commit.kill)
        wait_until(lambda: len(firewall.idle()) > 1, "the commit, and an origin's call for copies")
        firewall.forgotten = firewall.idle()[-1]
        firewall.passes_files.set()
        assert commit.wait(120) == 0


class StallingGate(Gate):
    """The first file that any origin sends through it stops on the way. All else passes."""

    def __init__(self, origin, stalls):
        self.stalls = stalls
        super().__init__(origin)

    def _pump(self, source, sink, inward):
        passed, silent = 0, False
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                passed += len(data)
                if not inward and not silent and passed > 100_000:
                    silent = self.stalls.acquire(blocking=False)
                if not silent:
                    sink.sendall(data)
            if not silent:
                sink.shutdown(socket.SHUT_RDWR)


def test_a_publish_outlasts_one_silent_connection(make_cluster, tmp_path):
    cluster = make_cluster(origins=5)
    stalls = threading.Semaphore(0)
    with contextlib.ExitStack() as stack:
        for origin in cluster.origins:
            stack.enter_context(contextlib.closing(StallingGate(origin, stalls)))
        start_all(cluster.origins)
        wait_settled(cluster)
        stalls.release()
        file = write(tmp_path / "a.parquet", numbers(1))  # 240 KB
        cluster.run("publish", "t", file, "--keep-encoding", timeout=29)
