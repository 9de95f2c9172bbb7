"""The README, the guides, and the links of every page."""

import re

import pyarrow.parquet as pq
import pytest

from harness.program import LACUNA, ROOT, run
from support.manual import examples, run_script
from support.publishing import listing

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


def links(page):
    """The file and the anchor of each relative link."""
    for link in re.findall(r"\]\(([^)\s:]+)\)", re.sub(r"`[^`\n]*`", "", prose(page))):
        name, _, anchor = link.partition("#")
        yield (page.parent / name if name else page), anchor


def test_every_relative_link_resolves():
    broken = [
        (str(page), str(target), anchor)
        for page in PAGES
        for target, anchor in links(ROOT / page)
        if not target.exists() or (anchor and anchor not in anchors(target))
    ]
    assert not broken


def test_the_readmes_first_steps(tmp_path):
    section = (ROOT / "README.md").read_text().split("## Try it")[1]
    script = re.search(r"```sh\n(.*?)```", section, re.S)[1].replace("/tmp/", f"{tmp_path}/")
    (tmp_path / "build").mkdir()
    (tmp_path / "build/bin").symlink_to(LACUNA.parent)
    output = run_script(script, tmp_path)
    assert "high" in output and "ticks@1-" in output and "Held" in output


def test_every_page_is_linked_from_another():
    linked = {target.resolve() for page in PAGES for target, _ in links(ROOT / page)}
    manual = [page for page in PAGES if page.parts[0] == "docs"]
    assert [page for page in manual if ROOT / page not in linked] == []


def test_the_analysts_guide(cluster, tmp_path):
    run("generate", tmp_path / "ticks", "--files=6")
    cluster.publish("ticks", tmp_path / "ticks")
    script = examples("docs/analyst-guide.md", "sh") + examples("docs/following.md", "sh")
    output = run_script(script, tmp_path, LACUNA_CONFIG=str(cluster.host.config))
    assert "48000" in output and "Pinned as 'monday'" in output
    assert pq.read_table(tmp_path / "aapl.parquet").num_rows > 0


def test_the_publishers_guide(cluster, tmp_path):
    script = examples("docs/publisher-guide.md", "sh")
    run_script(script, tmp_path, LACUNA_CONFIG=str(cluster.publisher_config))
    operations = [version["operation"] for version in listing(cluster, "log", "trades")[::-1]]
    assert (
        ", ".join(operations) == "append, append, replace, delete, rollback to 3, append, compact"
    )
    counts = "SELECT (SELECT count(*) FROM trades), (SELECT count(*) FROM quotes)"
    assert cluster.host.rows(counts, at="eod-0105") == [[64000, 8000]]


def test_the_operators_guide(tmp_path):
    output = run_script(examples("docs/operator-guide.md", "sh"), tmp_path)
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
