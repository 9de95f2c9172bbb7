"""A running `lacuna append`."""

import subprocess
import tempfile
from pathlib import Path

from harness.cluster import Cluster
from harness.program import Argument, command_line


class Appender:
    """Use it in a `with` block. Not thread-safe."""

    def __init__(self, cluster: Cluster, table: str, *flags: Argument) -> None:
        self._errors = tempfile.TemporaryFile("a+")  # noqa: SIM115
        self.process = subprocess.Popen(
            command_line("append", table, *flags, config=cluster.publisher_config),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self._errors,
            text=True,
        )

    def append(self, path: Path) -> str:
        """Returns the token. If the command ends, it raises with all that the command has said."""
        assert self.process.stdin and self.process.stdout
        print(path, file=self.process.stdin, flush=True)
        if token := self.process.stdout.readline().strip():
            return str(token)
        self._errors.seek(0)
        raise RuntimeError(self._errors.read())

    def __enter__(self) -> "Appender":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.communicate()
        self._errors.close()
