"""Runs the examples of the pages about querying."""

import os
import re
import shutil
import subprocess
import sys

import pytest

from harness.program import LACUNA, ROOT, run


@pytest.fixture(scope="module")
def variables(shared_cluster, tmp_path_factory):
    source = tmp_path_factory.mktemp("generated") / "ticks"
    run("generate", source, "--files=3", "--row-groups=2", "--rows=2000", "--columns=20")
    shared_cluster.publish("ticks", source)
    return os.environ | {
        "PATH": f"{LACUNA.parent}:{os.environ['PATH']}",
        "PYTHONPATH": str(ROOT / "python"),
        "LACUNA_CONFIG": str(shared_cluster.host.config),
        # Relative, since curl can't open a socket with a long path.
        "SOCKET": shared_cluster.host.socket.name,
    }


def run_examples(page, language, variables, folder):
    text = (ROOT / "docs" / page).read_text()
    script = "".join(re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL))
    program = [sys.executable] if language == "python" else ["bash", "-eo", "pipefail"]
    return subprocess.check_output([*program, "-c", script], env=variables, cwd=folder, text=True)


def test_python(variables, tmp_path):
    assert "'name': 'monday'" in run_examples("python.md", "python", variables, tmp_path)


@pytest.mark.skipif(not shutil.which("curl"), reason="curl is not installed")
def test_host_api(variables, shared_cluster):
    folder = shared_cluster.host.socket.parent
    assert "[12000]" in run_examples("host-api.md", "sh", variables, folder)


def test_every_refusal_of_the_host_is_documented():
    page = (ROOT / "docs/refusals.md").read_text()
    sources = [
        path.read_text()
        for folder in ("host", "query", "fill")
        for path in (ROOT / "src" / folder).rglob("*.cc")
        if "_test" not in path.name
    ]
    pattern = r'(?:Code::k(?:Missing|Stale),|OffTheFloor\()\s*"(\w+)"'
    reasons = set(re.findall(pattern, "".join(sources)))
    assert "latest_unconfirmed" in reasons
    assert {reason for reason in reasons if f"`{reason}`" not in page} == set()


def test_every_documented_reason_exists():
    page = (ROOT / "docs/refusals.md").read_text()
    cells = re.findall(r"^\| ((?:`\w+`(?:, )?)+) \|", page, re.MULTILINE)
    reasons = set(re.findall(r"\w+", " ".join(cells)))
    paths = [path for path in (ROOT / "src").rglob("*.*") if "_test" not in path.name]
    sources = "".join(path.read_text() for path in paths)
    assert "latest_unconfirmed" in reasons
    assert {reason for reason in reasons if f'"{reason}"' not in sources} == set()
