"""Small herds on fast links. One takes a fraction of a second, so many run on the same nodes."""

import itertools
import random
from collections import defaultdict
from pathlib import Path

from bench.herd.run import Run, Traffic, wait_figures
from bench.herd.system import System
from bench.herd.workloads import Ask, Plan, Shape
from bench.ticks import Question, generate, numeric_columns

ROUNDS = 3
# 19 MB in 240 chunks.
ROW_GROUPS = 40
ROWS = 11_000
COLUMNS_ASKED = 5
COLUMNS = 32
# All ask the same; each asks for some of the same columns; the first to ask is then paused.
CASES = ("same", "overlap", "paused")
PAUSE_AFTER_S = 0.03

Herds = list[tuple[str, Plan]]


def plan_small(shape: Shape, folder: Path, seed: int) -> Herds:
    draw = random.Random(seed)
    sizes = [size for size in (2, 4, 8, 16) if size <= shape.hosts]
    cases = list(itertools.product(range(ROUNDS), sizes, CASES))
    files = generate(
        folder / "small",
        files=len(cases),
        row_groups=ROW_GROUPS,
        rows=ROWS,
        columns=COLUMNS,
        seed=seed,
    )
    sizes_bytes = numeric_columns(files[0])
    large = sorted(sizes_bytes, key=lambda name: -sizes_bytes[name])[: COLUMNS_ASKED + 2]
    herds = []
    for (_, size, case), file in zip(cases, files, strict=True):
        hosts = draw.sample(range(shape.hosts), size)
        questions = [
            Question((file,), tuple(draw.sample(large, COLUMNS_ASKED))) for _ in range(size)
        ]
        if case != "overlap":
            questions = questions[:1] * size
        plan = Plan([file], [Ask(h, 0, q) for h, q in zip(hosts, questions, strict=True)])
        if case == "paused":
            plan.asks[0] = Ask(hosts[0], -PAUSE_AFTER_S, questions[0])
            plan.paused_hosts = hosts[:1]
        herds.append((f"{size} {case}", plan))
    return herds


def measure_small(system: System, herds: Herds) -> dict[str, dict[str, object]]:
    """The figures of each size and case. `system` was made with the first herd's plan."""
    traffic = Traffic(system)
    system.start()
    traffic.begin()
    waits: dict[str, list[float]] = defaultdict(list)
    for case, plan in herds:
        if system.can_run(plan):
            if plan is not system.plan:
                system.move_on_to(plan)
            waits[case] += Run(system).ask_all(resume=True).values()
            system.check()
    return {case: wait_figures(each) for case, each in waits.items()}
