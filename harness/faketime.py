"""Moves a program's wall clock, and leaves its monotonic clock and its timers alone."""

from pathlib import Path

from harness.program import ROOT

_LIBRARIES = [
    *ROOT.glob("build/libtrue_timers.so"),
    *sorted(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))[:1],
]
HAS_FAKETIME = len(_LIBRARIES) == 2
# Add FAKETIME or FAKETIME_TIMESTAMP_FILE.
FAKETIME_VARIABLES = {
    "LD_PRELOAD": ":".join(map(str, _LIBRARIES)),
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    "NO_FAKE_STAT": "1",
}
