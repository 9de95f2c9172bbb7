"""Writing batches to a channel of a table, through a resident `lacuna feed`."""

import atexit
import ctypes
import json
import logging
import operator
import os
import subprocess
import threading
import time
from collections import deque
from contextlib import suppress
from datetime import timedelta
from multiprocessing.util import Finalize
from typing import IO, Any, Self

from lacuna._errors import BadBatch, BadValue, Cancelled, Error, ShutOut
from lacuna._inputs import encode_table

_BATCH_BYTES_MAX = 1 << 30
_LAST_WORDS_MAX = 20
_OFFSETS = range(-(2**63), 2**63)
_log = logging.getLogger("lacuna")


def writer(
    table: str,
    channel: str,
    config: str | os.PathLike[str] | None = None,
    *,
    keep_versions: str | timedelta | None = None,
    take_over: bool = False,
) -> "Writer":
    """Opens a channel of a table, and shuts out any other writer of it.

    `config` is a publisher's. The first batch creates the table if need be. `keep_versions`,
    such as "10m", sets how long the table keeps a version that is no longer the latest.
    A table that `lacuna sync` has filled needs `take_over`, and then refuses further syncs.
    """
    options = [f"--channel={channel}"]
    if config is not None:
        options.append(f"--config={os.path.expanduser(config)}")
    if isinstance(keep_versions, timedelta):
        keep_versions = f"{keep_versions.total_seconds():f}s"
    if keep_versions is not None:
        options.append(f"--keep-versions={keep_versions}")
    if take_over:
        options.append("--take-over")
    program = os.environ.get("LACUNA_BIN", "lacuna")
    return Writer([program, "feed", "--calls", *options, "--", table])


class Writer:
    """Commits each batch once, in order, as soon as it can. Threads may share it.

    Use it in a `with` block, or close it. One that is left open is flushed when Python exits.
    """

    def __init__(self, command: list[str]) -> None:
        try:
            # In a session of its own, Ctrl-C does not end it before it has been flushed.
            self._process = subprocess.Popen(
                command,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                start_new_session=True,
            )
        except OSError as error:
            raise Error(
                f"cannot run {command[0]}: {error.strerror}. "
                "Put the `lacuna` program on the PATH, or name it in LACUNA_BIN.",
                "no_program",
            ) from None
        self._owner = os.getpid()
        self._lock = threading.RLock()
        self._ended: Error | None = None
        self._offset: int | None = None
        self._index_columns: set[str] = set()
        self._last_words: deque[str] = deque(maxlen=_LAST_WORDS_MAX)
        self._listener = threading.Thread(
            target=self._listen, args=[self._process.stderr], daemon=True
        )
        self._listener.start()
        # A worker of multiprocessing ends without `atexit`.
        self._at_workers_end = Finalize(None, self.close, exitpriority=0)
        self._call()
        atexit.register(self._close_at_exit)

    @property
    def offset(self) -> int | None:
        """The last offset that is committed, or None if the channel has never had one."""
        return self._offset

    def write(self, batch: Any, offset: int | None = None) -> None:
        """Takes an Arrow, pandas or Polars table, or a dict of columns. It goes in whole or not at
        all, together with `offset`, which must be higher than the channel's last.

        It waits while 64 MiB are not yet committed, and for the commit of a batch whose columns
        are new to this writer. After a `BadBatch`, the channel does not pass that batch's offset
        until one is written with it again: the mended batch, or `{}` to leave its rows out.
        """
        try:
            offset = None if offset is None else _as_offset(offset)
            rows = encode_table("batch", batch, self._index_columns)
            if rows.size > _BATCH_BYTES_MAX:
                raise BadValue("a batch has at most 1 GiB; write it in parts")
        except BadValue as error:
            meant = None
            with suppress(TypeError, ValueError, OverflowError):  # It may be no number at all.
                meant = None if offset is None else int(offset)
            if meant is None or meant in _OFFSETS:
                self._call({"refused": True, "offset": meant})
            raise BadBatch(
                f"cannot write the batch: {error.__cause__ or error}", "bad_batch", offset
            ) from None
        self._call({"write": rows.size, "offset": offset}, rows)

    def flush(self, timeout: float | timedelta | None = None) -> str | None:
        """Waits until all that was written is committed, and returns the token of a version that
        has it. That is None only while there is no table.

        After `timeout` seconds it raises `Cancelled`, and the writer goes on trying.
        """
        seconds = timeout.total_seconds() if isinstance(timeout, timedelta) else timeout
        wait_s = 1e9 if seconds is None else max(0, min(seconds, 1e9))
        end = time.monotonic() + wait_s
        reply: dict[str, Any] = {"flushed": False}
        if self._lock.acquire(timeout=wait_s):
            try:
                reply = self._call({"flush": int((end - time.monotonic()) * 1000)})
            finally:
                self._lock.release()
        if not reply["flushed"]:
            raise Cancelled(f"some batches are not committed after {seconds} s", "timed_out")
        token: str | None = reply["token"]
        return token

    def close(self) -> None:
        """Flushes, and ends the writer."""
        bad: BadBatch | None = None
        while self._ended is None and self._owner == os.getpid():
            try:
                self.flush()
                self.abort()
            except BadBatch as error:
                error.__context__, bad = bad, error
        if bad:
            raise bad

    def abort(self) -> None:
        """Ends the writer at once. The next to open the channel learns what was committed."""
        if self._owner == os.getpid():
            self._process.kill()
            with self._lock:
                self._end(Error("the writer is closed", "writer_closed"))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _close_at_exit(self) -> None:
        try:
            self.close()
        except Error:
            # Python only prints this. So C sets the status, once Python has cleaned up.
            libc = ctypes.CDLL(None)
            libc["__cxa_atexit"](libc["_exit"], ctypes.c_void_p(1), None)
            raise

    def _listen(self, errors: IO[bytes]) -> None:
        for line in errors:
            self._last_words.append(line.decode(errors="replace").strip().removeprefix("lacuna: "))
            if not self._last_words[-1].startswith("error: "):
                _log.warning("%s", self._last_words[-1])

    def _call(self, call: dict[str, Any] | None = None, rows: Any = b"") -> dict[str, Any]:
        if self._owner != os.getpid():
            raise Error("a writer serves only the process that opened it", "writer_closed")
        with self._lock:
            if self._ended:
                raise type(self._ended)(self._ended.message, self._ended.reason)
            try:
                line = self._exchange(call, rows)
            except BaseException:
                self._end(Error("the writer was interrupted; open it again", "writer_closed"))
                raise
            if not line.endswith(b"\n"):
                raise self._end(self._cause_of_death())
            reply: dict[str, Any] = json.loads(line)
            self._offset = reply.get("offset")
            if error := reply.get("error"):
                raise self._end((ShutOut if error["reason"] == "shut_out" else Error)(**error))
        if bad := reply.get("bad_batch"):
            raise BadBatch(**bad)
        return reply

    def _exchange(self, call: dict[str, Any] | None, rows: Any) -> bytes:
        assert self._process.stdin and self._process.stdout
        if call:
            with suppress(BrokenPipeError):
                self._process.stdin.writelines([json.dumps(call).encode() + b"\n", rows])
                self._process.stdin.flush()
        return bytes(self._process.stdout.readline())

    def _cause_of_death(self) -> Error:
        status = self._process.wait()
        self._listener.join()
        words = "\n".join(self._last_words)
        return Error(f"`lacuna feed` ended with status {status}. {words}".strip(), "writer_died")

    def _end(self, cause: Error) -> Error:
        if self._ended is None:
            self._ended = cause
            atexit.unregister(self._close_at_exit)
            self._at_workers_end.cancel()
            self._process.kill()
            self._listener.join()
            with suppress(BrokenPipeError), self._process:
                pass
        return cause


def _as_offset(offset: Any) -> int:
    with suppress(TypeError):
        if (number := operator.index(offset)) in _OFFSETS:
            return number
    raise BadValue(f"an offset is a 64-bit integer, not {offset!r}")
