"""What a failed test's nodes logged, and how they ended."""

import re
import shutil

from harness.cluster import Cluster
from harness.node import nodes_below
from harness.program import ROOT

KEPT = ROOT / "build/failed-tests"
LINES_SHOWN = 25
LOGS_SHOWN = 12


def tail(log):
    return "\n".join(log.read_text(errors="replace").splitlines()[-LINES_SHOWN:])


def keep_logs(item):
    """Copies them below KEPT, and gives their ends as sections of the test's report."""
    fixtures = getattr(item, "funcargs", None) or {}
    folders = [value.directory for value in fixtures.values() if isinstance(value, Cluster)]
    folders += [fixtures["tmp_path"]] if "tmp_path" in fixtures else []
    kept = KEPT / re.sub(r"[^\w.-]+", "_", item.nodeid.removeprefix("tests/e2e/"))[:200]
    logs = {
        log: folder for folder in folders for log in sorted(folder.rglob("*log")) if log.is_file()
    }
    copies = []
    for log, folder in logs.items():
        copies.append(kept / log.relative_to(folder))
        copies[-1].parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(log, copies[-1])
    sections = [(f"End of {copy}", tail(copy)) for copy in copies[:LOGS_SHOWN]]
    endings = [line for node in nodes_below(folders) for line in node.endings()]
    return [*sections, ("How nodes ended", "\n".join(endings) or "None has ended.")]
