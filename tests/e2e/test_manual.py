"""The README, the operators' pages, and the links of every page."""

import re

import pytest
from manual import examples, run_script

from harness.program import LACUNA, ROOT, run

PAGES = sorted(
    path.relative_to(ROOT)
    for pattern in ("*.md", "docs/**/*.md", "journal/**/*.md", "bench/**/*.md", "python/*.md")
    for path in ROOT.glob(pattern)
)


def prose(path):
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.S | re.M)


def anchors(path):
    headings = re.findall(r"^#+ (.*)", prose(path), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("page", PAGES, ids=str)
def test_every_relative_link_resolves(page):
    page = ROOT / page
    broken = []
    for link in re.findall(r"\]\(([^)\s:]+)\)", re.sub(r"`[^`\n]*`", "", prose(page))):
        name, _, anchor = link.partition("#")
        target = page.parent / name if name else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            broken.append(link)
    assert not broken


def test_the_readmes_first_steps(tmp_path):
    section = (ROOT / "README.md").read_text().split("## Try it")[1]
    script = re.search(r"```sh\n(.*?)```", section, re.S)[1].replace("/tmp/", f"{tmp_path}/")
    (tmp_path / "build").mkdir()
    (tmp_path / "build/bin").symlink_to(LACUNA.parent)
    output = run_script(script, tmp_path)
    assert "high" in output and "ticks@1-" in output and "Held" in output


def test_running_a_cluster(tmp_path):
    output = run_script(examples("docs/cluster.md", "sh"), tmp_path)
    assert "9 bundles" in output and "desk-2 host read=" in output
    assert len(re.findall(r"^127\.0\.0\.1:\d+ +ok", output, re.M)) == 3


def test_the_example_config_runs_a_host(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    host = cluster.host
    host.stop()
    host.argv.append(f"--origins={cluster.origin.address}")
    host.config.write_text(examples("docs/configuration.md", "toml"))
    host.start()
    assert host.status()["disk_budget"] == 500 * 10**9
    assert (tmp_path / "lacuna/mirror").is_dir()


@pytest.mark.parametrize("command", ["host", "origin", "publish", "query"])
def test_every_setting_is_in_the_manual(command):
    settings = run(command, "--help").stdout.split("Settings (")[1].split("Examples:")[0]
    keys = [flag.replace("-", "_") for flag in re.findall(r"^ {,10}--([\w-]+)", settings, re.M)]
    manual = "".join(page.read_text() for page in ROOT.glob("docs/*.md"))
    assert keys and [key for key in keys if f"`{key}`" not in manual] == []
