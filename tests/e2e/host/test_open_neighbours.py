"""Where neighbours still slow a host down. The herd's simulator keeps its own time."""

import json
import subprocess

import pytest

from harness.program import LACUNA

SITE = "--hosts 16 --far-hosts 12 --labelled 1 --uplink 10000 --origins 3 --files 1"


def median_wait_s(flags):
    command = [LACUNA.with_name("herd_sim"), *f"{SITE} {flags}".split()]
    outcome = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    return outcome["far p50"] * outcome["floor s"]


@pytest.mark.release_only
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a neighbour is tried before it is judged"
)
@pytest.mark.parametrize(
    "case",
    ["--row-groups 1 --capped 0.3", "--row-groups 4 --capped 0.3", "--row-groups 1 --slow 0.3"],
)
def test_faulty_neighbours_do_not_slow_a_small_fill(case):
    assert median_wait_s(case) <= 1.1 * median_wait_s(f"{case} --peers 0") + 0.05
