"""Runs the examples in the Markdown pages."""

import os
import re
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from harness.program import LACUNA, ROOT, wait_until


def examples(page, language):
    """The blocks in that language, as one text. `page` is relative to the checkout."""
    blocks = re.findall(rf"^```{language}\n(.*?)^```", (ROOT / page).read_text(), re.S | re.M)
    assert blocks
    return "".join(blocks)


def recipe(page, heading):
    """The first shell block under that heading."""
    section = (ROOT / page).read_text().split(f"# {heading}\n")[1]
    return re.search(r"^```sh\n(.*?)^```", section, re.S | re.M)[1]


def run_script(script, folder, **variables):
    """Returns what it printed. Whatever it leaves running is killed."""
    path = os.pathsep.join([str(LACUNA.parent), str(Path(sys.executable).parent), os.defpath])
    with tempfile.TemporaryFile("w+") as output:
        shell = subprocess.Popen(
            ["bash", "-exo", "pipefail", "-c", script],
            cwd=folder,
            env=os.environ | {"PATH": path} | variables,
            stdout=output,
            start_new_session=True,
        )
        try:
            # Until the shell is reaped, no other process can get the id of its group.
            has_ended = os.WEXITED | os.WNOHANG | os.WNOWAIT
            wait_until(lambda: os.waitid(os.P_PID, shell.pid, has_ended), "the script", 300)
        finally:
            os.killpg(shell.pid, signal.SIGKILL)
            shell.wait()
        assert shell.returncode == 0
        output.seek(0)
        return output.read()
