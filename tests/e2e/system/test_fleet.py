"""A short day of bench/fleet, with an address of this machine's loopback for each machine."""

import functools
import json
import subprocess
import time

from bench.fleet.check import History, read_records
from bench.fleet.script import read_script
from harness.program import ROOT
from support.fleet_steps import Machines, start

SHAPES = ("totals", "symbol", "top", "join")
SCRIPT = """
steady = 12
warm_hosts = 1
warm = 2
fill_hours = 1
history = { count = 12, row_groups = 2, rows = 4000 }
publish = { count = 4, row_groups = 2, rows = 500 }
scene = [
  { name = "fill", kind = "fill", seconds = 4 },
  { name = "to-peers-on", kind = "restart", seconds = 2, settings = { peers = true } },
  { name = "cold", kind = "publish", seconds = 5, herd_at = 2, compact_at = 2, resort_at = 2 },
  { name = "spread", kind = "publish", seconds = 4, commit_at = 1, spread = true },
  { name = "audit", kind = "audit", seconds = 4 },
]
"""


def play_day(folder):
    script = folder / "day.toml"
    script.write_text(SCRIPT)
    machines = Machines(folder, 7)
    catalog, publisher, packed, lone, *origins = everyone = machines.addresses
    step = functools.partial(machines.step, "bench.fleet")
    roles = ["--catalog", catalog, "--origin", *origins, "--publisher", publisher]
    hosts = ["--host", packed, "--hosts=2", "--lone-host", lone]
    machines.prepare(*roles, *hosts)
    try:
        step([catalog, *origins], "start")
        step([packed, lone], "start", 'disk_budget="6M"', "threads=1")
        step([publisher], "history", script)
        step([publisher], "stock", script)
        step(everyone, f"--at={time.time() + 2}", "day", script)
        step([packed, lone], "verify")
    finally:
        step(everyone, "stop")
    return folder / "out"


def check_promises(records):
    reporting = start("bench.fleet", "report", records, stdout=subprocess.PIPE, text=True)
    printed = reporting.communicate()[0]
    assert reporting.returncode == 0, printed
    history = History([records])
    assert {answer["shape"] for answer in history.answers} == set(SHAPES)
    assert sum(answer["kind"] == "herd" for answer in history.answers) == 6
    assert {commit["command"] for commit in history.commits} == {"commit", "compact", "publish"}
    assert len(history.verifications) == 3


def violations_after(records, tmp_path, replies=None, **more):
    """With `replies` for the real ones, and more records of the kinds named."""
    for kind in ("files", "commits", "replies", "queries", *more):
        written = replies if kind == "replies" and replies else read_records([records], kind)
        lines = (json.dumps(record) + "\n" for record in [*written, *more.get(kind, [])])
        (tmp_path / f"{kind}.jsonl").write_text("".join(lines))
    return "\n".join(History([tmp_path]).violations())


def last_answer(replies, shape):
    return [r for r in replies if r["shape"] == shape and r.get("rows") and r["rows"][0][1]][-1]


def forge_a_wrong_answer(records, replies, tmp_path, shape):
    last_answer(replies, shape)["rows"][-1][-1] += 1
    assert violations_after(records, tmp_path, replies).startswith("wrong rows")


def forge_an_old_version_and_half_a_commit(records, replies, tmp_path):
    joint = [c["together"] for c in read_records([records], "commits") if c["command"] == "commit"]
    first, last = ({token.split("@")[0]: token for token in joint[place]} for place in (0, -1))
    versions = {"ticks": last["ticks"], "quotes": first["quotes"]}
    now = {"sent": time.time(), "time": time.time(), "releases": {"ticks": 0, "quotes": 0}}
    last_answer(replies, "join").update(now, versions=versions)
    found = violations_after(records, tmp_path, replies)
    assert "was confirmed before this was sent" in found
    assert "only a part of the commit" in found
    assert "went back" in found


def forge_a_refusal_that_only_its_own_machines_fault_excuses(records, replies, tmp_path):
    reply = last_answer(replies, "totals")
    del reply["rows"], reply["versions"]
    reply |= {"refused": "stale", "time": reply["sent"] + 5}
    fault = {"time": 0, "from": reply["sent"] + 1, "until": reply["sent"] + 2, "slack": 0}

    def with_fault(kind, machine):
        faults = [fault | {"kind": kind, "machines": [machine]}]
        return violations_after(records, tmp_path, replies, faults=faults)

    assert with_fault("partition", reply["machine"]) == ""
    assert "a healthy host did not answer" in with_fault("partition", "another")
    assert "a healthy host did not answer" in with_fault("loss", reply["machine"])


def forge_an_answer_from_behind_a_partition(records, replies, tmp_path):
    sent, machine = replies[-1]["sent"], replies[-1]["machine"]
    fault = {"time": 0, "kind": "partition", "machines": [machine], "slack": 0}
    faults = [fault | {"from": sent - 1, "until": sent + 10}]
    assert "did not refuse as stale" in violations_after(records, tmp_path, faults=faults)


def forge_a_crash_a_lost_reply_and_damage(records, replies, tmp_path):
    where = {"time": 0, "machine": "m", "host": "host-9"}
    found = violations_after(
        records,
        tmp_path,
        crashes=[where | {"node": "host-9"}],
        queries=[where | {"sent": 0}],
        verifications=[where | {"reply": {"damaged_chunks": 1}}],
    )
    assert "ended by itself" in found
    assert "never replied" in found
    assert "did not read back" in found


FORGERIES = [
    *(functools.partial(forge_a_wrong_answer, shape=shape) for shape in SHAPES),
    forge_an_old_version_and_half_a_commit,
    forge_a_refusal_that_only_its_own_machines_fault_excuses,
    forge_an_answer_from_behind_a_partition,
    forge_a_crash_a_lost_reply_and_damage,
]


def test_a_day_keeps_every_promise_and_the_checker_catches_each_forgery(tmp_path, tmp_path_factory):
    """One test, since each process of a parallel run would play the day again for a fixture."""
    records = play_day(tmp_path)
    check_promises(records)
    for forge in FORGERIES:
        forge(records, read_records([records], "replies"), tmp_path_factory.mktemp("forged"))


def test_the_full_days_script_reads():
    script = read_script(ROOT / "bench/fleet/day.toml")
    hours = [*script.old_hours, *(hour for scene in script.scenes for hour in scene.hours)]
    assert hours == list(range(len(hours)))
