"""Stands in front of a host's peer port with that host's certificate, and spoils what it uploads.

It lies from SIGUSR1 until SIGUSR2. The messages are those of docs/peer-protocol.md.
Usage: python -m torture.liar BUNDLE RECORDS ADDRESS LISTEN_PORT HOST_PORT
"""

import asyncio
import contextlib
import random
import signal
import sys
from pathlib import Path

from harness.deployment import node_of_bundle
from harness.peer_protocol import Message, tls_context
from harness.program import LACUNA
from torture.records import Recorder

LIES = ("flip", "flip", "flip", "zeros", "withhold", "garbage")


class Liar:
    def __init__(self, bundle: Path, records: Path) -> None:
        self._host = node_of_bundle(bundle, "host", LACUNA, [])
        self._recorder = Recorder(records, f"liar-{bundle.name}")
        self._draw = random.Random(bundle.name)
        self._lying = False

    def _spoil(self, header: bytes, body: bytes) -> bytes:
        if not self._lying or header[0] != Message.DATA or len(body) < 64:
            return header + body
        lie = self._draw.choice(LIES)
        self._recorder.write("lie", host=self._host.name, lie=lie)
        place = self._draw.randrange(32, len(body))
        return {
            "flip": header + body[:place] + bytes([body[place] ^ 1]) + body[place + 1 :],
            "zeros": header + body[:place].ljust(len(body), b"\0"),
            "withhold": b"",
            "garbage": header + self._draw.randbytes(len(body)),
        }[lie]

    async def _pass(
        self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, up: bool
    ) -> None:
        with contextlib.closing(sink), contextlib.suppress(OSError, EOFError):
            while True:
                header = await source.readexactly(4)
                body = await source.readexactly(int.from_bytes(header[1:], "little"))
                sink.write(self._spoil(header, body) if up else header + body)
                await sink.drain()

    def _set_lying(self, lying: bool) -> None:
        self._lying = lying

    async def serve(self, address: str, listen_port: int, host_port: int) -> None:
        as_client = tls_context(self._host, server=False)

        async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.closing(writer), contextlib.suppress(OSError):
                host = await asyncio.open_connection(address, host_port, ssl=as_client)
                down, up = self._pass(reader, host[1], False), self._pass(host[0], writer, True)
                await asyncio.gather(down, up)

        for number, lying in ((signal.SIGUSR1, True), (signal.SIGUSR2, False)):
            asyncio.get_running_loop().add_signal_handler(number, self._set_lying, lying)
        as_server = tls_context(self._host, server=True)
        server = await asyncio.start_server(relay, address, listen_port, ssl=as_server)
        print("ready", flush=True)
        await server.serve_forever()


if __name__ == "__main__":
    bundle, records, address, *ports = sys.argv[1:]
    asyncio.run(Liar(Path(bundle), Path(records)).serve(address, *map(int, ports)))
