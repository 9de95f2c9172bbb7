"""The publisher's part: the feeds, the herds' tables, a correction and a compaction."""

import logging
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lacuna
from bench.fleet.machine import Machine, sleep_until
from bench.fleet.peak.script import Scene, Script
from bench.fleet.publisher import Publisher
from bench.fleet.script import TICKS
from bench.live.feeds import OPEN_US, make_batch, totals_of
from harness.program import run
from harness.tokens import number_of


def _config(machine: Machine) -> Path:
    return machine.bundle(machine.fleet[machine.address][0]) / "config.toml"


def stock(machine: Machine, script: Script) -> None:
    """Makes the live table, with no rows, and stages the herds' files."""
    with lacuna.writer(script.live_table, channel="c0", config=_config(machine)) as writer:
        writer.write(make_batch(0, 0, 0, 0, OPEN_US))
    hours = range(script.herd.count)
    for scene in script.scenes:
        if scene.herd_at is not None:
            publisher = Publisher(machine, script.herd_table(scene), 0)
            # A host would not fetch chunks again that an earlier herd's table had too.
            seed = f"--seed={random.getrandbits(31)}"
            publisher.make(hours, [*script.herd.shape(TICKS, lean=True), seed])
            publisher.upload(hours)


def _feed(machine: Machine, script: Script, start: float, channel: int) -> None:
    """A feed that was held up writes all that is due, and its waits count from when it was."""
    first = start + random.Random(channel).random() * script.feeds.over_s
    with lacuna.writer(script.live_table, channel=f"c{channel}", config=_config(machine)) as writer:
        unconfirmed = []
        for number in range(script.seconds):
            batch = make_batch(int(start), channel, number, script.feeds.rows, OPEN_US)
            sleep_until(due := first + number)
            writer.write(batch, number)
            unconfirmed.append({"batch": number, "due": due, "totals": totals_of(batch)})
            if time.time() < due + 1 or number == script.seconds - 1:
                version = number_of(str(writer.flush()))
                for write in unconfirmed:
                    machine.record("writes", channel=channel, version=version, **write)
                unconfirmed.clear()


def _correct(machine: Machine, script: Script, at: float, batch: int) -> None:
    sleep_until(at)
    condition = f"--delete-where=channel = 0 AND batch = {batch}"
    token = run("publish", script.live_table, condition, "--mark", config=_config(machine)).stdout
    machine.record("corrections", sent=at, channel=0, batch=batch, version=number_of(token))


def publish(machine: Machine, script: Script, start: float) -> None:
    def commit_herd(scene: Scene) -> None:
        hours = range(script.herd.count)
        publisher = Publisher(machine, script.herd_table(scene), start + scene.start_s)
        publisher.commit(hours, [publisher.uploaded(hours)])

    logging.getLogger("lacuna").setLevel(logging.ERROR)  # Each feed would warn of a lost origin.
    with ThreadPoolExecutor(script.feeds.channels + 3 * len(script.scenes)) as pool:
        channels = range(script.feeds.channels)
        jobs = [pool.submit(_feed, machine, script, start, channel) for channel in channels]
        for scene in script.scenes:
            at = start + scene.start_s
            if scene.herd_at is not None:
                jobs.append(pool.submit(commit_herd, scene))
            if scene.mend:
                hours = range(*scene.mend)
                jobs.append(pool.submit(Publisher(machine, TICKS, at).compact, hours))
                jobs.append(pool.submit(_correct, machine, script, at, scene.start_s // 2))
        for job in jobs:
            job.result()
