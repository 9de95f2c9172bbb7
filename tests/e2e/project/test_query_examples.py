"""Runs the examples of the pages about querying."""

import os
import re
import shutil
import subprocess
import sys

import pytest

from harness.program import LACUNA, ROOT, run


@pytest.fixture(scope="module")
def installed(tmp_path_factory):
    """A folder that has the Python package as its wheel installs it."""
    folder = tmp_path_factory.mktemp("package")
    source = shutil.copytree(
        ROOT / "python",
        folder / "source",
        ignore=shutil.ignore_patterns("build", "*.egg-info", "__pycache__"),
    )
    flags = [
        "--quiet",
        "--no-index",
        "--no-deps",
        "--no-build-isolation",
        "--target",
        folder / "site",
    ]
    subprocess.run([sys.executable, "-m", "pip", "install", *flags, source], check=True)
    return folder / "site"


@pytest.fixture(scope="module")
def variables(shared_cluster, installed, tmp_path_factory):
    source = tmp_path_factory.mktemp("generated") / "ticks"
    run("generate", source, "--files=3", "--row-groups=2", "--rows=2000", "--columns=20")
    shared_cluster.publish("ticks", source)
    return os.environ | {
        "PATH": f"{LACUNA.parent}:{os.environ['PATH']}",
        "PYTHONPATH": str(installed),
        "LACUNA_CONFIG": str(shared_cluster.host.config),
        # Relative, since curl can't open a socket with a long path.
        "SOCKET": shared_cluster.host.socket.name,
    }


def run_examples(page, language, variables, folder):
    text = (ROOT / "docs" / page).read_text()
    script = "".join(re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL))
    program = [sys.executable] if language == "python" else ["bash", "-eo", "pipefail"]
    return subprocess.check_output([*program, "-c", script], env=variables, cwd=folder, text=True)


def test_python(variables, shared_cluster, tmp_path):
    output = run_examples("python.md", "python", variables, tmp_path)
    assert "monday" in shared_cluster.host.run("status").stdout
    assert re.search(r"^gains \[(-?[\d.e-]+(, )?){3}\] \{'ticks': 'ticks@1-", output, re.MULTILINE)


@pytest.mark.parametrize("page", ["shell.md", "splits.md"])
def test_an_analysts_tools(variables, shared_cluster, tmp_path, page):
    before = shared_cluster.host.status()["queries"]["answered"]
    run_examples(page, "python", variables, tmp_path)
    assert shared_cluster.host.status()["queries"]["answered"] > before


@pytest.mark.skipif(not shutil.which("curl"), reason="curl is not installed")
def test_host_api(variables, shared_cluster):
    folder = shared_cluster.host.socket.parent
    assert "[12000]" in run_examples("host-api.md", "sh", variables, folder)


def listed_reasons():
    """From reason_list.h: by the manual's heading, or None, each enumerator's name."""
    groups = {}
    for group in (ROOT / "src/base/reason_list.h").read_text().split("\n\n")[1:]:
        heading = re.match(r'// The manual\'s table "(\w+)"', group)
        reasons = re.findall(r'^LACUNA_REASON\((\w+), "(\w+)"\)$', group, re.MULTILINE)
        groups[heading and heading[1]] = dict(reasons)
    return groups


def product_sources(*folders):
    paths = [path for folder in folders for path in (ROOT / "src" / folder).rglob("*.*")]
    return "".join(path.read_text() for path in paths if "_test" not in path.name)


@pytest.mark.parametrize("heading", ["Stale", "Missing", "Errors"])
def test_the_manuals_tables_of_reasons_are_the_enums(heading):
    page = (ROOT / "docs/refusals.md").read_text()
    section = page.split(f"\n## {heading}\n")[1].split("\n## ")[0]
    cells = re.findall(r"^\| ((?:`\w+`(?:, )?)+) \|", section, re.MULTILINE)
    assert set(re.findall(r"\w+", " ".join(cells))) == set(listed_reasons()[heading].values())


def test_every_refusal_of_the_host_is_in_the_manuals_tables():
    pattern = r"(?:Code::k(?:Missing|Stale),|OffTheFloor\()\s*Reason::(k\w+)"
    refusals = set(re.findall(pattern, product_sources("host", "query", "fill")))
    assert "kLatestUnconfirmed" in refusals
    assert refusals & set(listed_reasons()[None]) == set()


def test_every_listed_reason_is_used():
    listed = {name for group in listed_reasons().values() for name in group}
    assert listed == set(re.findall(r"\bReason::(k\w+)", product_sources(".")))
