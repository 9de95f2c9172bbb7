"""A short run of the history checker that loses whole sites, and forged records of such runs."""

import subprocess
import sys

import pytest

from harness.program import ROOT
from support.forged_records import CORRECTED, SEED
from support.forged_records import story as story
from torture.layout import domains_of
from torture.rig import may_isolate

SITE = ("catalog-0", "origin-0", "origin-1", "origin-2")


@pytest.mark.release_only
@pytest.mark.parametrize(("label", "fault"), [("site", "domain_lossy"), ("rack", "domain_empty")])
def test_a_short_run_that_loses_a_domain_keeps_every_promise(tmp_path, label, fault):
    if fault == "domain_lossy" and not may_isolate():
        pytest.skip("can't make network namespaces here")
    flags = [f"--seed={SEED}", "--seconds=8", "--hosts=3", "--think=0.2", "--domains=3,2,1"]
    flags += [f"--label={label}", f"--faults={fault}", f"--dir={tmp_path}"]
    command = [sys.executable, "-m", "torture", *flags]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert f"faults of domains: {fault}" in done.stdout


@pytest.fixture
def sites(story):
    """The site d0 is cut off from 16 s to 24 s, during which trades@2 is confirmed."""
    run = story.records[0]
    run |= {"domains": domains_of([3, 1, 1], list(run["machines"])), "timed": True}
    story.fault("domain_cut", 16, 24, *SITE)
    story.answer(17, 1, pulse=True)
    return story


def copies(story, *origins):
    holders = {"blob": origins}
    story.add("copies", 21, id=f"commit {CORRECTED}", copies={"blob": 3}, holders=holders)


def test_survivors_that_go_on_pass(sites):
    copies(sites, "origin-0", "origin-1", "origin-3")
    assert sites.broken_rules() == []


def test_a_refusal_is_excused_only_by_a_further_fault(sites):
    sites.refusal(18)
    assert sites.broken_rules() == [
        "progress: a query is answered, unless the records show why not"
    ]
    sites.fault("kill", 17, 19, "origin-3")
    assert sites.broken_rules() == []


def test_copies_in_one_domain_are_rejected(sites):
    copies(sites, "origin-0", "origin-1", "origin-2")
    (rule,) = sites.broken_rules()
    assert "in two domains" in rule


def test_a_long_pause_and_a_stop_of_commits_are_rejected(sites):
    sites.fault("domain_kill", 40, 55, *SITE)
    sites.answer(41, 2, took=3.5, pulse=True)
    assert sorted(sites.broken_rules()) == [
        "progress: commits go on without a domain",
        "progress: without a domain, commits pause for at most 10 s",
        "progress: without a domain, latest answers pause for at most 3 s",
    ]


def test_a_lost_disk_excuses_only_the_lack_of_a_copy_in_its_own_domain(sites):
    copies(sites, "origin-0", "origin-1")
    sites.fault("empty_disk", 20, 21, "origin-2")
    (rule,) = sites.broken_rules()
    assert "in two domains" in rule
    sites.fault("empty_disk", 20, 21, "origin-3")
    assert sites.broken_rules() == []
