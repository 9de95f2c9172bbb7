"""The publishers' part of a day: the two tables' history, and then each scene's commits."""

import time
from concurrent.futures import ThreadPoolExecutor

from bench.fleet.machine import Machine
from bench.fleet.publisher import Publisher
from bench.fleet.script import QUOTES, TICKS, Scene, Script

# The quotes are sorted as they are published, so that a symbol prunes their row groups.
FLAGS = {TICKS: [], QUOTES: ["--sort-by=symbol,ts", "--row-group-rows=16384"]}
SPREAD_COLUMNS = 64


def load_history(machine: Machine, script: Script, batch: int) -> None:
    """Each publisher commits its share of both tables, while the others do."""
    publishers, old = machine.addresses("publisher"), script.old_hours
    place = publishers.index(machine.address)
    hours = old[len(old) * place // len(publishers) : len(old) * (place + 1) // len(publishers)]
    lists = [
        staged
        for table, flags in FLAGS.items()
        for staged in Publisher(machine, table, 0).stage(
            hours, script.history.shape(table), batch, *flags
        )
    ]
    if lists:
        Publisher(machine, TICKS, 0).commit_together(hours, lists)


def scenes_of(machine: Machine, script: Script) -> list[Scene]:
    """The publishers take turns."""
    publishers = machine.addresses("publisher")
    publishes = [scene for scene in script.scenes if scene.hours]
    return publishes[publishers.index(machine.address) :: len(publishers)]


def stock(machine: Machine, script: Script) -> None:
    """Does all that can be done before the day. A spread's upload is part of its scene."""
    ticks, quotes = Publisher(machine, TICKS, 0), Publisher(machine, QUOTES, 0)
    for scene in scenes_of(machine, script):
        quotes.make(scene.hours, script.publish.shape(QUOTES))
        quotes.upload(scene.hours, *FLAGS[QUOTES])
        shape = script.publish.shape(TICKS, lean=not scene.spread)
        if scene.spread:
            shape.append(f"--columns={SPREAD_COLUMNS}")
        ticks.make(scene.hours, shape)
        if not scene.spread:
            ticks.upload(scene.hours)
        if scene.resort_at is not None:
            ticks.stage_sorted(scene.resorted, shape)


def publish(machine: Machine, scene: Scene, start: float) -> None:
    def ticks_at(offset_s: float) -> Publisher:
        return Publisher(machine, TICKS, start + offset_s)

    if scene.spread:
        ticks_at(0).upload(scene.hours, "--spread")
        machine.record("uploads", load=scene.name, seconds=time.time() - start)
    lists = [Publisher(machine, table, 0).uploaded(scene.hours) for table in FLAGS]
    ticks_at(scene.commit_at).commit_together(scene.hours, lists)
    with ThreadPoolExecutor() as pool:
        rewrites = []
        if scene.compact_at is not None:
            rewrites.append(pool.submit(ticks_at(scene.compact_at).compact, scene.compacted))
        if scene.resort_at is not None:
            rewrites.append(pool.submit(ticks_at(scene.resort_at).resort, scene.resorted))
        for rewrite in rewrites:
            rewrite.result()
