"""Holds one thread of a child process while its others run, as a busy machine may."""

import contextlib
import ctypes
import os
import struct
from collections.abc import Callable, Iterator
from pathlib import Path

_DETACH, _SYSCALL, _SEIZE, _INTERRUPT, _GET_SYSCALL_INFO = 17, 24, 0x4206, 0x4207, 0x420E
_MARK_SYSCALL_STOPS = 1
_AT_ENTRY, _AT_EXIT = 1, 2
_ANY_THREAD = 0x40000000
_libc = ctypes.CDLL(None, use_errno=True)


def _ptrace(request: int, thread: int, address: int = 0, data: int = 0) -> None:
    if _libc.ptrace(*map(ctypes.c_long, (request, thread, address, data))) < 0:
        raise OSError(ctypes.get_errno(), "ptrace")


def _is_socket(pid: int, descriptor: int) -> bool:
    with contextlib.suppress(OSError):
        return str(Path(f"/proc/{pid}/fd/{descriptor}").readlink()).startswith("socket:")
    return False


def threads_waiting_on_sockets(pid: int) -> list[int]:
    found = []
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            call = (task / "syscall").read_text().split()
            if len(call) > 3 and _is_socket(pid, int(call[1], 16)):
                found.append(int(task.name))
    return found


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
                on_socket = _is_socket(pid, first_argument)
            elif place == _AT_EXIT and on_socket and result >= size:
                return

    _ptrace(_SEIZE, thread, 0, _MARK_SYSCALL_STOPS)
    _ptrace(_INTERRUPT, thread)
    os.waitpid(thread, _ANY_THREAD)
    try:
        yield run_until_moved
    finally:
        _ptrace(_DETACH, thread)
