"""The publisher's commands against one origin: many tiny files, a tenth as many, and one huge."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from bench.figures import percentile, print_table
from bench.ticks import generate
from harness.cluster import Cluster
from harness.program import Argument, command_line

APPENDS = 9


def measure(cluster: Cluster, *arguments: Argument) -> tuple[float, float]:
    """The command's seconds, and its peak memory in MB."""
    line = command_line(*arguments, config=cluster.publisher_config)
    start = time.perf_counter()
    _, status, usage = os.wait4(subprocess.Popen(line, stdout=subprocess.DEVNULL).pid, 0)
    assert status == 0, line
    return time.perf_counter() - start, usage.ru_maxrss / 1000


def life_of_table(folder: Path, files: int, row_groups: int, rows: int) -> dict[str, object]:
    paths = generate(folder / "lake", files=files, row_groups=row_groups, rows=rows)
    later = generate(folder / "later", files=APPENDS, first_file=files, row_groups=16, rows=4)
    with Cluster(folder / "cluster", hosts=0) as cluster:
        import_s, import_mb = measure(cluster, "publish", "ticks", folder / "lake")
        appends = [measure(cluster, "publish", "ticks", path)[0] for path in later]
        compact_s, _ = measure(cluster, "compact", "ticks")
        (table,) = json.loads(cluster.run("tables", "--json").stdout)
    assert table["rows"] == files * row_groups * rows + APPENDS * 16 * 4
    return {
        "files": files,
        "MB": sum(path.stat().st_size for path in paths) / 1e6,
        "import s": import_s,
        "import peak MB": import_mb,
        "append s, median": percentile(appends, 50),
        "compact s": compact_s,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=37_500, help="of 120 columns")
    parser.add_argument("--row-groups", type=int, default=1, help="in each tiny file")
    parser.add_argument("--huge-row-groups", type=int, default=20, help="of about 75 MB")
    options = parser.parse_args()
    results = []
    for shape in (
        (options.files // 10, options.row_groups, 4),
        (options.files, options.row_groups, 4),
        (1, max(1, options.huge_row_groups // 10), 131_072),
        (1, options.huge_row_groups, 131_072),
    ):
        with tempfile.TemporaryDirectory() as folder:
            results.append(life_of_table(Path(folder), *shape))
    print_table(results)


if __name__ == "__main__":
    main()
