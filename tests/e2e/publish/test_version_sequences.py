"""Random sequences of every command that changes or names a version, on several tables.

LACUNA_SEQUENCES and LACUNA_TIER_SEQUENCES set how many are run on one origin and on five, and
LACUNA_STEPS their length. LACUNA_REPLAY gives one to run in their place, as a failure prints it.
"""

import os

import pytest

from support.sequences.disasters import TIER_SIZE
from support.sequences.runner import draw_steps, parse, play, report, shorten

STEPS = int(os.environ.get("LACUNA_STEPS", "30"))
SHORTEN_S = 120
REPLAY = os.environ.get("LACUNA_REPLAY")
RUNS = [
    *((1, seed) for seed in range(int(os.environ.get("LACUNA_SEQUENCES", "3")))),
    *((TIER_SIZE, seed) for seed in range(int(os.environ.get("LACUNA_TIER_SEQUENCES", "1")))),
]


@pytest.mark.release_only  # A command that is held must outlast others.
@pytest.mark.parametrize(("origins", "seed"), [(0, "replay")] if REPLAY else RUNS)
def test_every_name_gives_the_rows_that_it_should(tmp_path, origins, seed):
    if REPLAY:
        run = play(tmp_path, *parse(REPLAY))
    else:
        run = play(tmp_path, origins, draw_steps(seed, origins), STEPS)
    if run.findings:
        rule = run.findings[0].rule
        run = run if REPLAY else shorten(tmp_path / "shorter", run, rule, SHORTEN_S)
        pytest.fail(f"Seed {seed}\n{report(run, rule)}", pytrace=False)


HISTORIES = {
    "grown": "publish a add 2 0; together ab add 0 1; publish a add 1 0; expire a 1",
    "rewritten": "publish a add 1 0; publish a add 0 1; compact a 0; publish a add 2 0; publish a delete 2 0; expire a 2",
    "restored": "publish a add 1 1; backup 0; publish a add 0 0; restore 0; publish a add 2 0",
}


@pytest.mark.release_only
@pytest.mark.parametrize("restores", [0, 1], ids=["mended", "restored"])
@pytest.mark.parametrize("history", HISTORIES)
def test_no_lost_page_gives_other_rows(tmp_path, history, restores):
    origins, steps = parse(f"1; {HISTORIES[history]}; lose_each_page a {restores}")
    run = play(tmp_path, origins, steps)
    assert not run.findings, report(run, run.findings[0].rule)
    assert run.steps == steps
