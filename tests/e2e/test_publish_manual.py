import os
import re
import subprocess
import sys
from pathlib import Path

from publishing import listing

from harness.program import LACUNA, ROOT


def test_the_examples_in_the_manual_run(cluster, tmp_path):
    manual = (ROOT / "docs/publishing.md").read_text()
    script = "".join(re.findall(r"```sh\n(.*?)```", manual, re.DOTALL))
    path = os.pathsep.join([str(LACUNA.parent), str(Path(sys.executable).parent), os.defpath])
    environment = os.environ | {"PATH": path, "LACUNA_CONFIG": str(cluster.publisher_config)}
    subprocess.run(
        ["sh", "-ex"], input=script, text=True, cwd=tmp_path, env=environment, check=True
    )

    versions = listing(cluster, "log", "ticks")[::-1]
    assert [(version["operation"], version["rows"] // 8000) for version in versions] == [
        ("append", 6),
        ("append", 7),
        ("drop-column", 7),
        ("replace", 7),
        ("replace", 7),
        ("append", 11),
        ("compact", 11),
        ("rollback to 2", 7),
    ]
    assert cluster.host.rows("SELECT count(DISTINCT seq) FROM ticks", at="ticks@7") == [[88000]]
