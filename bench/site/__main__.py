"""Plays scenes at a site of real hosts behind one uplink. Needs root.

"copies" is all that crossed the uplink, over the distinct bytes that were new to the site. Headers
alone make it about 1.04. Every answer is compared with plain DuckDB's, and a refusal is an infinite
wait. The defaults need about 12 GB.
"""

import argparse
import dataclasses
import itertools
import random
import tempfile
from pathlib import Path

from bench.figures import print_table
from bench.herd.workloads import LARGE_COLUMNS
from bench.site import scenes
from bench.site.joins import joins
from bench.site.stage import Setting, open_stage
from bench.ticks import generate
from harness.program import LACUNA

FAR = {"history": scenes.history, "joins": joins, "sweep": scenes.sweep, "herd": scenes.herd}
NEAR = {"wave": scenes.wave, "vanishing": scenes.vanishing, "latecomers": scenes.latecomers}
SCENES = FAR | NEAR


def parse_arguments(arguments: list[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m bench.site", description=__doc__)
    add = parser.add_argument
    add("--scenes", nargs="+", choices=SCENES, default=list(SCENES))
    add("--programs", nargs="+", type=Path, default=[LACUNA], help="to play in turn")
    add("--hosts", type=int, default=8)
    add("--origins", type=int, default=3)
    add("--hours", type=int, default=96, help="of 10 MB each, and at least 24")
    add("--link", type=float, default=1000, help="each host's, in Mbit/s")
    add("--far-ms", type=int, default=80, help="the round trip from a far office")
    add("--uplink", type=float, default=1000, help="the office's, in Mbit/s")
    add("--thin-uplink", type=float, default=200, help="that of workers 1 ms away, in Mbit/s")
    add("--no-peers", action="store_true")
    add("--seeds", nargs="+", type=int, default=[1])
    add("--folder", type=Path, help="for the data, instead of the temporary folder")
    return parser.parse_args(arguments)


def main() -> None:
    options = parse_arguments()
    rows = []
    with tempfile.TemporaryDirectory(prefix="site-", dir=options.folder) as folder:
        large = f"--large-columns=ts,{','.join(LARGE_COLUMNS)}"
        sizes = {"files": options.hours, "row_groups": 4, "rows": 32_768, "columns": 33}
        files = generate(Path(folder, "lake"), large, **sizes, seed=options.seeds[0])
        for name, seed, program in itertools.product(
            options.scenes, options.seeds, options.programs
        ):
            network = options.link, options.uplink, options.far_ms
            setting = Setting(
                program, options.hosts, options.origins, *network, peers=not options.no_peers
            )
            if name in NEAR:
                setting = dataclasses.replace(
                    setting, uplink_mbit_s=options.thin_uplink, round_trip_ms=1, workers=True
                )
            with open_stage(setting, files, Path(folder)) as stage:
                figures = SCENES[name](stage, random.Random(seed))
            rows.append({"scene": name, "program": options.programs.index(program)} | figures)
    keys = dict.fromkeys((key for row in rows for key in row), "")
    print_table([keys | row for row in rows])


if __name__ == "__main__":
    main()
