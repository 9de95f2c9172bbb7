"""Holds one thread of a child process while its others run, as a busy machine may."""

import contextlib
import ctypes
import os
import struct
from collections.abc import Callable, Iterator
from pathlib import Path

from harness.program import wait_until

_DETACH, _SYSCALL, _SEIZE, _INTERRUPT, _GET_SYSCALL_INFO = 17, 24, 0x4206, 0x4207, 0x420E
_MARK_SYSCALL_STOPS = 1
_AT_ENTRY, _AT_EXIT = 1, 2
_ANY_THREAD = 0x40000000
_libc = ctypes.CDLL(None, use_errno=True)


def _ptrace(request: int, thread: int, address: int = 0, data: int = 0) -> None:
    if _libc.ptrace(*map(ctypes.c_long, (request, thread, address, data))) < 0:
        raise OSError(ctypes.get_errno(), "ptrace")


def _target(pid: int, descriptor: int) -> str:
    with contextlib.suppress(OSError):
        return str(Path(f"/proc/{pid}/fd/{descriptor}").readlink())
    return ""


def _threads_waiting_on_pairs(pid: int) -> list[int]:
    # A socket of a pair is listed without a path, and one that was accepted has its listener's.
    listed = map(str.split, Path(f"/proc/{pid}/net/unix").read_text().splitlines())
    pairs = {f"socket:[{fields[-1]}]" for fields in listed if len(fields) == 7}
    found = []
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            call = (task / "syscall").read_text().split()
            if len(call) > 3 and _target(pid, int(call[1], 16)) in pairs:
                found.append(int(task.name))
    return found


def thread_waiting_on_pair(pid: int) -> int:
    """The one thread that waits on a socket pair, such as a daemon has with each worker."""
    found: list[int] = []

    def look() -> bool:
        found[:] = _threads_waiting_on_pairs(pid)
        return len(found) == 1

    wait_until(look, "one thread to wait on a socket pair")
    return found[0]


@contextlib.contextmanager
def traced(pid: int, thread: int) -> Iterator[Callable[[int], None]]:
    """Holds the thread until the block ends. The function that it gives lets the thread run until
    one call has moved at least so many bytes through a socket."""

    def run_until_moved(size: int) -> None:
        info, on_socket = ctypes.create_string_buffer(88), False
        while True:
            _ptrace(_SYSCALL, thread)
            os.waitpid(thread, _ANY_THREAD)
            _ptrace(_GET_SYSCALL_INFO, thread, len(info), ctypes.addressof(info))
            place, result, first_argument = struct.unpack_from("B23xqQ", info.raw)
            if place == _AT_ENTRY:
                on_socket = _target(pid, first_argument).startswith("socket:")
            elif place == _AT_EXIT and on_socket and result >= size:
                return

    _ptrace(_SEIZE, thread, 0, _MARK_SYSCALL_STOPS)
    _ptrace(_INTERRUPT, thread)
    os.waitpid(thread, _ANY_THREAD)
    try:
        yield run_until_moved
    finally:
        _ptrace(_DETACH, thread)
