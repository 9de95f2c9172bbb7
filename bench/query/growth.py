"""How the publisher's commands and the version tree grow with the table."""

import subprocess
from functools import partial

from bench.query.rig import Options, open_rig
from bench.query.tables import ROW_GROUPS, TINY_ROWS
from bench.query.timing import Figures, seconds_of
from harness.program import LACUNA

USUAL_FILES = 48
TREE_FILES = 375_000  # 6 million row groups


def publisher(options: Options) -> Figures:
    with open_rig(options, "growth", keep=False) as rig:
        seconds: dict[str, list[float]] = {"publish": [], "compact": []}
        for files in (USUAL_FILES, USUAL_FILES * 10):
            table, sources = f"t{files}", rig.tables.tiny_files(0, files)
            seconds["publish"].append(seconds_of(partial(rig.tables.publish, table, sources)))
            compact = partial(rig.cluster.run, "compact", table, f"--jobs={options.jobs}")
            seconds["compact"].append(seconds_of(compact))
            assert rig.tables.file_count(table) < files
            counted = rig.host.rows(f"SELECT count(DISTINCT seq) FROM {table}")
            assert counted == [[files * ROW_GROUPS * TINY_ROWS]]
        for name, (usual, tenfold) in seconds.items():
            found = f"{usual:.2f} s, {tenfold:.2f} s"
            yield f"{name}, {USUAL_FILES} and {USUAL_FILES * 10} files", found, tenfold < 12 * usual


def tree(_: Options) -> Figures:
    program = LACUNA.with_name("bench_version_tree")
    for line in subprocess.check_output([program, str(TREE_FILES)], text=True).splitlines():
        name, found = line.strip().split(": ", 1)
        yield f"Tree: {name}", found, None
