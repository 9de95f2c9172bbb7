"""A query whose output nobody reads."""

import fcntl
import termios

# Its rows have line ends and quotes inside their fields.
ENDLESS = """SELECT range, 'a' || chr(10) || '"' || hash(range) FROM range(100_000_000)"""


def waits_to_write(process, output):
    written = int.from_bytes(fcntl.ioctl(output, termios.FIONREAD, bytes(4)), "little")
    stalled = written > 50_000 and written == getattr(process, "written", 0)
    process.written = written
    return stalled
