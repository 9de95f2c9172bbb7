"""A gate before each origin of a tier, which sees a file pass along the chain and can upset it."""

import contextlib
import dataclasses
import itertools
import socket
import threading
import time
from pathlib import Path

from support.tiers import start_all

# Only a file makes a connection carry this much.
BEGUN_BYTES = 100_000
MIDWAY_BYTES = 6_000_000
CRAWL_BYTES_PER_S = 100_000


class Gate:
    """Takes over the origin's address. TLS passes through it.

    `on_midway(gate, client)` runs once for each transfer, which waits for it. `client` is the socket
    of the node that fetches the file from this origin, or None if the file is sent to it. It may
    return "crawl" or "flip", to slow the rest or to change one bit of it.
    """

    def __init__(self, origin):
        self.origin = origin
        self.on_midway = lambda gate, client: None
        self.inward_bytes = 0
        self._counting = threading.Lock()
        self.takes_uploads = threading.Event()  # While it is clear, new ones wait at their start.
        self.takes_uploads.set()
        name, port = origin.address.rsplit(":", 1)
        # Another address of loopback, so that no port has to be found.
        self._target = ("127.0.0.2", int(port))
        origin.kill()
        origin.configure(listen=f"127.0.0.2:{port}", advertise=origin.address)
        self.address = origin.address
        origin.listening = dataclasses.replace(origin, address=f"127.0.0.2:{port}").listening
        self._listener = socket.create_server((name, int(port)), backlog=128)
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                client = self._listener.accept()[0]
                threading.Thread(target=self._serve, args=(client,), daemon=True).start()

    def _serve(self, client):
        with contextlib.suppress(OSError), client, socket.create_connection(self._target) as server:
            replies = threading.Thread(target=self._pump, args=(server, client, False), daemon=True)
            replies.start()
            self._pump(client, server, True)
            replies.join()

    def _pump(self, source, sink, inward):
        passed, fate = 0, None
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := bytearray(source.recv(16384 if fate == "crawl" else 1 << 18)):
                if inward and passed < BEGUN_BYTES <= passed + len(data):
                    self.takes_uploads.wait()
                if passed < MIDWAY_BYTES <= passed + len(data):
                    fate = self.on_midway(self, None if inward else sink)
                    data[-1] ^= fate == "flip"
                if fate == "crawl":
                    time.sleep(len(data) / CRAWL_BYTES_PER_S)
                passed += len(data)
                with self._counting:
                    self.inward_bytes += len(data) * inward
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_WR)

    def is_at_the_end_of(self, connection):
        """Whether this origin made a connection that some gate has accepted."""
        ports = [f":{end[1]:04X}" for end in (connection.getpeername(), connection.getsockname())]
        rows = map(str.split, Path("/proc/self/net/tcp").read_text().splitlines())
        sockets = {f"socket:[{row[9]}]" for row in rows if [row[1][-5:], row[2][-5:]] == ports}
        for descriptor in Path(f"/proc/{self.origin.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if str(descriptor.readlink()) in sockets:
                    return True
        return False

    def arriving(self):
        """The file that is on its way to this origin's disk, once it has some bytes."""
        for path in (self.origin.data / "uploads").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if path.stat().st_size > 1_000_000:
                    return path
        return None


@contextlib.contextmanager
def gated(origins):
    with contextlib.ExitStack() as stack:
        gates = [stack.enter_context(contextlib.closing(Gate(origin))) for origin in origins]
        start_all(origins)
        yield gates


def at_link(gates, link, action):
    """Runs `action(gate)` midway through the transfer on this link: 0 is the publisher's.

    A transfer gets there only after the one that feeds it, so the order tells the links apart. On a
    busy machine, the trial of a stand-in may count as a link.
    """
    transfers = itertools.count()
    for gate in gates:
        gate.on_midway = lambda gate, client: action(gate) if next(transfers) == link else None


def crawl_into(gates, slow):
    """Slows the second half of every transfer to that gate's origin, whatever its source."""

    def fate(gate, client):
        is_hit = slow.is_at_the_end_of(client) if client else gate is slow
        return "crawl" if is_hit else None

    for gate in gates:
        gate.on_midway = fate
