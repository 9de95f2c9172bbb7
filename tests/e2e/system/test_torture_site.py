"""A short run of the history checker in which a far site's index keeps going out of date."""

import subprocess
import sys

import pytest

from harness.program import ROOT
from support.forged_records import SEED
from torture.rig import may_isolate


@pytest.mark.release_only
def test_stale_hints_and_vanishing_waves_break_no_promise(tmp_path):
    if not may_isolate():
        pytest.skip("can't make network namespaces here")
    flags = [f"--seed={SEED}", "--seconds=12", "--hosts=3", "--far-hosts=3", "--origins=3"]
    flags += ["--think=0.3", "--publish-think=2", "--faults=stale_hints,vanishing_wave"]
    command = [sys.executable, "-m", "torture", *flags, f"--dir={tmp_path}"]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "faults of the far site" in done.stdout
