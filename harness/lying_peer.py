"""Makes a host lie to the peers that dial it, with no switch in the product for that.

A relay with the host's certificate takes its advertised address, and spoils the pieces that pass.
"""

import asyncio
import contextlib
import socket
import threading

from harness.node import Node
from harness.peer_protocol import Message, encode, peer_address, take, tls_context


class LyingPeer:
    """Restarts the host behind the relay. `lying` may be changed at any time."""

    def __init__(self, host: Node, lying: bool = True) -> None:
        self.lying = lying
        self.lies = 0
        self._target = peer_address(host)
        self._client_tls = tls_context(host, server=False)
        self._server_tls = tls_context(host, server=True)
        self._listener = socket.create_server((self._target[0], 0))
        self._closed = threading.Event()
        self._thread = threading.Thread(target=asyncio.run, args=[self._serve()], daemon=True)
        self._thread.start()
        host.restart(peer_advertise=f"{self._target[0]}:{self._listener.getsockname()[1]}")

    def close(self) -> None:
        self._closed.set()
        self._thread.join()

    async def _serve(self) -> None:
        server = await asyncio.start_server(self._relay, sock=self._listener, ssl=self._server_tls)
        while not self._closed.is_set():
            await asyncio.sleep(0.05)
        server.close()

    async def _relay(self, requests: asyncio.StreamReader, caller: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(caller):
            replies, host = await asyncio.open_connection(*self._target, ssl=self._client_tls)
            await asyncio.gather(
                self._pass(requests, host, False), self._pass(replies, caller, True)
            )

    async def _pass(
        self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, from_host: bool
    ) -> None:
        buffer = bytearray()
        with contextlib.suppress(OSError), contextlib.closing(sink):
            while data := await source.read(1 << 16):
                buffer += data
                while message := take(buffer):
                    kind, body = message
                    if from_host and self.lying and kind == Message.DATA:
                        body = body[:-1] + bytes([body[-1] ^ 0x55])
                        self.lies += 1
                    sink.write(encode(kind, body))
                await sink.drain()
