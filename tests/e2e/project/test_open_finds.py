"""The open bugs that an independent tester's script in ../shared/finds shows.

A script exits with 1 while its bug is there, with 0 once it is right, and with 2 if its set-up fails.
"""

import os
import subprocess
import sys

import pytest

from harness.program import ROOT

FINDS = ROOT.parent / "shared/finds"
OPEN = [
    "leads/publish_slow_sync_adds_withdrawn_file",
    "publish/replace_of_left_out_name_doubles",
    "publish/s3_key_escape_changes_folder_value",
    "publish/compaction_of_marked_file_drops_metadata",
    "week/resort_keeps_live_day_in_pieces",
]


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see the README's known issues")
@pytest.mark.parametrize("name", OPEN)
def test_the_bug_is_gone(name):
    script = FINDS / f"{name}.py"
    if not script.exists():
        pytest.skip("../shared/finds lacks it")
    settings = os.environ | {"PYTHONDONTWRITEBYTECODE": "1", "PYTHONPATH": ".:python"}
    for _ in range(3):  # Some are races.
        done = subprocess.run(
            [sys.executable, script], cwd=ROOT, env=settings, capture_output=True, text=True
        )
        assert done.returncode != 1, done.stdout + done.stderr
    done.check_returncode()
