"""The source's folders depend on each other one way only."""

import graphlib
import re
from collections import defaultdict

import pytest

from harness.program import ROOT

SOURCE = ROOT / "src"
PARENTS = sorted({path.parent.parent for path in SOURCE.rglob("*.h")} - {ROOT})


@pytest.mark.parametrize("parent", PARENTS, ids=lambda path: str(path.relative_to(ROOT)))
def test_folders_side_by_side_do_not_include_each_other_in_a_circle(parent):
    uses = defaultdict(set)
    for path in parent.glob("*/**/*.*"):
        if "_test" in path.name:
            continue
        user = path.relative_to(parent).parts[0]
        for name in re.findall(r'^#include "(.+)"', path.read_text(), re.MULTILINE):
            header = SOURCE / name
            if header.exists() and header.parent != parent and header.is_relative_to(parent):
                uses[user].add(header.relative_to(parent).parts[0])
    assert uses
    graphlib.TopologicalSorter({user: used - {user} for user, used in uses.items()}).prepare()
