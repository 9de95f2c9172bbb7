"""Measures a live table against its goals, and checks every answer.

Each scene has a cluster of its own. The first five give the time from a write to a subscriber's
answer on each host: at a steady rate, with a sixfold burst, when etcd's leader or its whole site
is killed, and with 16 feeds that run `lacuna publish`. `idle` meters a follower that is asked
nothing, and `idle_late` one at the day's end. `day` queries a whole day's commits, and the others
race slow queries with a dashboard.
"""

import argparse
import dataclasses
import os
import random
import tempfile
from pathlib import Path

from bench.live import day, following, overtaking
from bench.live.feeds import Load
from bench.live.stage import Stage
from harness.program import LACUNA

SCENES = [
    "steady",
    "burst",
    "leader",
    "site",
    "publish",
    "idle",
    "idle_late",
    *overtaking.KINDS,
    "day",
]
VICTIMS = {"leader": following.leader, "site": following.leaders_site}
PUBLISHERS = 16
# What 6.5 hours of 100 commits a second are merged into.
DAYS_FILES = 2300
DAYS_ROW_GROUPS = 20  # in each


def play(scene: str, folder: Path, load: Load, hosts: int) -> dict[str, float]:
    if scene == "day":
        return day.run(folder, load.seed)
    if scene.startswith("idle"):
        with Stage(folder, load, 1) as stage:
            if scene == "idle_late":
                stage.add_morning(DAYS_FILES, DAYS_ROW_GROUPS)
            return following.meter_idle_follower(stage)
    if scene in overtaking.KINDS:
        with Stage(folder, load, 1, old_rows=overtaking.OLD_ROWS) as stage:
            return overtaking.race_dashboard(stage, scene)
    if scene == "burst":
        load = dataclasses.replace(load, burst=range(load.seconds // 3, 2 * load.seconds // 3))
    if scene == "publish":
        rows = load.rows * load.channels // PUBLISHERS
        load = dataclasses.replace(load, channels=PUBLISHERS, rows=rows, by_publish=True)
    with Stage(folder, load, hosts, sites=scene == "site") as stage:
        return following.time_writes(stage, VICTIMS.get(scene))


def main() -> None:
    parser = argparse.ArgumentParser("bench.live", description=__doc__)
    parser.add_argument("--scenes", nargs="+", choices=SCENES, default=SCENES)
    parser.add_argument("--channels", type=int, default=100)
    parser.add_argument("--rows", type=int, default=5000, help="in each batch")
    parser.add_argument("--hosts", type=int, default=16)
    parser.add_argument("--seconds", type=int, default=60, help="of each scene")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    options = parser.parse_args()
    os.environ["LACUNA_BIN"] = str(LACUNA)
    load = Load(options.channels, options.rows, options.seconds, options.seed)
    for scene in options.scenes:
        with tempfile.TemporaryDirectory() as folder:
            figures = play(scene, Path(folder), load, options.hosts)
        print(scene, *(f"{name}={value:.3g}" for name, value in figures.items()), flush=True)


if __name__ == "__main__":
    main()
