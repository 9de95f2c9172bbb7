"""A small market's day of bench/fleet, at two sites."""

import json
import shutil
import subprocess
import time

import pytest

from bench.fleet.check import read_records
from support.fleet_steps import Machines, start

pytestmark = pytest.mark.release_only


def report(folder):
    arguments = [folder / "round", "--market", folder / "market"]
    reporting = start("bench.fleet.market_report", *arguments, stdout=subprocess.PIPE, text=True)
    return reporting.communicate()[0], reporting.returncode


def test_a_round_is_played_and_a_wrong_answer_is_caught(tmp_path):
    machines = Machines(tmp_path, 5)
    catalog, publisher, origin, *hosts = machines.addresses
    sources, market = tmp_path / "sources", tmp_path / "market"
    making = [sources, "--market", market, "--rows=512"]
    assert start("bench.fleet.market_files", *making, env=machines.environment).wait() == 0
    (market / "sites.json").write_text(json.dumps(dict(zip(hosts, ("near", "far"), strict=True))))
    machines.prepare(
        "--catalog", catalog, "--origin", origin, "--publisher", publisher, "--host", *hosts
    )

    def step(*arguments):
        shared = [f"--market={market}", f"--sources={sources}", "--budget=8M", "--everyday=5"]
        machines.step("bench.fleet.market", machines.addresses, *arguments, *shared)

    try:
        step("begin")
        step("save")
        step("restore")
        step("day", f"--at={time.time() + 1}", "--gap=0.5")
        step("renew")
        step("cold", f"--at={time.time() + 2}")
        step("verify")
    finally:
        step("wipe")
    for records in (tmp_path / "out").glob("*/*/*.jsonl"):
        copy = tmp_path / "round" / records.parent.name / records.parent.parent.name
        copy.mkdir(parents=True, exist_ok=True)
        shutil.copy(records, copy)

    printed, status = report(tmp_path)
    assert status == 0, printed
    assert printed.count("| near ") == printed.count("| far ") == 2
    replies = read_records([tmp_path / "round"], "replies")
    herds = [reply for reply in replies if reply["kind"] == "herd"]
    assert sorted(reply["load"] for reply in herds) == ["cold", "cold", "day", "day"]

    herds[-1]["rows"][0][-1] += 1
    (tmp_path / "round/cold/replies.jsonl").write_text(json.dumps(herds[-1]))
    printed, status = report(tmp_path)
    assert status == 1
    assert "wrong rows" in printed
