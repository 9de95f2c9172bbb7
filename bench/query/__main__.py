"""Measures one host beside its rivals, and prints the table of docs/performance.md.

Times are medians, with the worst run in brackets. A wrong answer stops the run. All sections
together need 30 GB of disk, nginx, and /dev/fuse for rclone.
"""

import argparse
import os
import secrets
import tempfile
from collections.abc import Callable
from pathlib import Path

from bench.query import cold, growth, life, results, spill, warm, wide
from bench.query.rig import Options
from bench.query.timing import Figures

SECTIONS: dict[str, Callable[[Options], Figures]] = {
    "warm": warm.large,
    "small": warm.small,
    "crowd": warm.crowd,
    "cold": cold.cold,
    "results": results.results,
    "spill": spill.spill,
    "first": wide.first_query,
    "append": wide.append,
    "pruning": wide.pruning,
    "memory": wide.memory,
    "upkeep": wide.upkeep,
    "publisher": growth.publisher,
    "tree": growth.tree,
    "compaction": life.compaction,
    "week": life.week,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench.query", description=__doc__)
    parser.add_argument("sections", nargs="*", choices=list(SECTIONS), help="default: all")
    parser.add_argument("--folder", type=Path, help="keep the tables here, and use them again")
    parser.add_argument("--threads", type=int, default=8, help="of the host and of each rival")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="to build tables with")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--wide-files", type=int, default=37_500, help="of the full-shape table")
    parser.add_argument("--plot", type=Path, help="where `week` draws its picture")
    parser.add_argument("--no-peers", dest="peers", action="store_false", help="for the host")
    return parser.parse_args()


def seed_of(folder: Path) -> int:
    """A new folder gets a new seed."""
    path = folder / "seed"
    if not path.exists():
        folder.mkdir(parents=True, exist_ok=True)
        path.write_text(f"{secrets.randbelow(10**9)}\n")
    return int(path.read_text())


def main() -> None:
    settings = vars(parse_arguments())
    sections = settings.pop("sections") or SECTIONS
    with tempfile.TemporaryDirectory(prefix="lacuna-bench-") as temporary:
        folder = (settings.pop("folder") or Path(temporary)).resolve()
        options = Options(folder, seed_of(folder), **settings)
        print(f"seed {options.seed}, {options.threads} threads, load {os.getloadavg()[0]:.0f}\n")
        print("| Measure | Found | Target |\n|---|---|---|")
        for section in sections:
            for measure, found, met in SECTIONS[section](options):
                verdict = {True: "met", False: "MISSED", None: ""}[met]
                print(f"| {measure} | {found} | {verdict} |", flush=True)


if __name__ == "__main__":
    main()
