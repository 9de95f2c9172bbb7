"""Process descriptors, which conda-forge's Python is built without."""

import ctypes
import fcntl
import os
import struct

# The same on every architecture.
_PIDFD_SEND_SIGNAL = 424
_PIDFD_OPEN = 434
_PIDFD_GET_INFO = 0xC040FF0B
_PIDFD_INFO_EXIT = 8
_PIDFD_INFO = struct.Struct("Q52xi")  # Which fields are wanted or given, and the wait status.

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


def exit_code(descriptor: int) -> int | None:
    """As Popen.returncode, but for any process. None until its parent has reaped it.

    Raises OSError before Linux 6.15, which does not keep the code.
    """
    request = _PIDFD_INFO.pack(_PIDFD_INFO_EXIT, 0)
    given, status = _PIDFD_INFO.unpack(fcntl.ioctl(descriptor, _PIDFD_GET_INFO, request))
    return os.waitstatus_to_exitcode(status) if given & _PIDFD_INFO_EXIT else None
