"""Process descriptors, which conda-forge's Python is built without."""

import ctypes
import os

# The same on every architecture.
_PIDFD_SEND_SIGNAL = 424
_PIDFD_OPEN = 434

_libc = ctypes.CDLL(None, use_errno=True)


def _call(*arguments: int) -> int:
    result = int(_libc.syscall(*map(ctypes.c_long, arguments)))
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def open_process(pid: int) -> int:
    return _call(_PIDFD_OPEN, pid, 0)


def send_signal(descriptor: int, number: int) -> None:
    _call(_PIDFD_SEND_SIGNAL, descriptor, number, 0, 0)
