"""Replays and other commands beside the live table's writers. None may change a confirmed row."""

import random
import subprocess
import threading
import time
from collections.abc import Sequence

from harness.program import command_line
from torture.channels import LIVE, ROWS, value_of
from torture.publishers import TIMEOUT_S, Publisher
from torture.records import Recorder

CHANNEL = "replayed"
REST_MAX_S = 3
REPEATED_BATCHES_MAX = 3


class LiveCommands:
    """Its channel has the records of a writer's, and is judged by the same rules."""

    def __init__(self, machines: Sequence[Publisher], recorder: Recorder) -> None:
        self._machines, self._recorder = machines, recorder
        self._folder = recorder.path.parent.parent / "live-commands"
        self._written = self._confirmed = 0

    def run(self, stop: threading.Event) -> None:
        import pyarrow as pa  # Machines that only run nodes need not have it.
        import pyarrow.parquet as pq

        self._folder.mkdir()
        stray = pa.table({"channel": ["stray"], "n": [0], "value": [0]})
        pq.write_table(stray, self._folder / "stray.parquet")
        steps = [self._replay, self._keep_up, self._sync, self._replace_unseen]
        while not stop.wait(random.uniform(0, REST_MAX_S)):
            random.choices(steps, [3, 2, 1, 1])[0](random.choice(self._machines))

    def _replay(self, machine: Publisher) -> bool:
        """Plays the stream from before what is confirmed, up to a batch that is new."""
        import pyarrow as pa

        first = max(0, self._confirmed - ROWS * random.randint(0, REPEATED_BATCHES_MAX))
        self._written += ROWS
        rows = range(first, self._written)
        values = [value_of(CHANNEL, n) for n in rows]
        table = pa.table({"channel": [CHANNEL] * len(rows), "n": list(rows), "value": values})
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, table.schema) as stream:
            stream.write_table(table, ROWS * random.randint(1, 2))
        self._recorder.write("channel_write", channel=CHANNEL, offset=self._written)
        sent = time.time()
        tokens = self._feed(machine, first, sink.getvalue().to_pybytes())
        if tokens:
            self._confirmed = self._written
            facts = {"offset": self._written, "token": tokens[-1], "rivalled": False}
            self._recorder.write("channel_flush", channel=CHANNEL, sent=sent, **facts)
        return bool(tokens)

    @staticmethod
    def _feed(machine: Publisher, first: int, stream: bytes) -> list[str]:
        """The tokens of its commits, or none if it failed."""
        flags = [f"--channel={CHANNEL}", f"--from-offset={first}", "--jobs=1"]
        line = command_line("feed", LIVE, *flags, config=machine.bundle / "config.toml")
        pipe = subprocess.PIPE
        with subprocess.Popen(machine.prefix + line, stdin=pipe, stdout=pipe, stderr=pipe) as feed:
            machine.running.append(feed)
            try:
                output = feed.communicate(stream, TIMEOUT_S)[0]
            except subprocess.TimeoutExpired:
                feed.kill()
                return []
            finally:
                machine.running.remove(feed)
        return output.decode().split() if feed.returncode == 0 else []

    def _keep_up(self, machine: Publisher) -> bool:
        deletion = ["publish", LIVE, "--delete-where=value % 2 = 2"]
        return self._try(machine, *random.choice([["compact", LIVE], deletion]))

    def _sync(self, machine: Publisher) -> bool:
        return self._try(machine, "sync", LIVE, str(self._folder))

    def _replace_unseen(self, machine: Publisher) -> bool:
        """A list that would take out a batch which was confirmed after it was staged."""
        staged = f"{self._folder}-{self._written}.staged"
        flags = [str(self._folder), "--replace-all", f"--stage={staged}"]
        return (
            self._try(machine, "publish", LIVE, *flags)
            and self._replay(machine)
            and self._try(machine, "commit", staged)
        )

    def _try(self, machine: Publisher, *arguments: str) -> bool:
        """The readers' answers show whether it took out rows."""
        flags = machine.scratch_flags() if arguments[0] in ("publish", "sync") else []
        error = machine.command(*arguments, *flags)[1]
        self._recorder.write("live_command", arguments=arguments, error=error)
        return not error
