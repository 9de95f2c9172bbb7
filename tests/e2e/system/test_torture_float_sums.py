"""The history checker wants exact sums of floats, and equal ones from hosts of an old release."""

import math
from fractions import Fraction

import pyarrow.parquet as pq
import pytest

from support.forged_records import CORRECTED, token
from support.forged_records import story as story

INEXACT = "7: a sum of floats is the exact one rounded once, and a mean divides that"
UNEQUAL = "reuse: a version's sums of floats have the same bits on every run"


def answer(story, sent, host="host-0", wrong_column=None):
    source, rows = pq.read_table(story.sources.path(CORRECTED)).to_pylist(), []
    for key in sorted({row["symbol"] < "S006" for row in source}):
        group = [row for row in source if (row["symbol"] < "S006") == key]
        total = sum(Fraction(row["v0"] / 3.0) for row in group)
        mean = float(sum(Fraction(row["v1"] / 7.0) for row in group)) / len(group)
        rows.append([key, float(total), mean])
    if wrong_column:
        rows[0][wrong_column] = math.nextafter(rows[0][wrong_column], 0)
    query = {"host": host, "sent": sent, "at": token(2), "newest": 0, "reuse": {"answer": False}}
    story.add("float_sums", sent + 0.1, **query, reply={"rows": rows})


def upgrade(story, host, began):
    times = {"began": began, "applied": began, "stopped": began + 1, "lifting": began + 2}
    story.add("fault", began + 2, fault="upgrade", targets=[host], **times)


@pytest.mark.parametrize("column", [1, 2])
def test_a_wrong_last_bit_is_rejected_even_if_all_hosts_agree(story, column):
    answer(story, 25, "host-0", column)
    answer(story, 26, "host-1", column)
    assert story.broken_rules() == [INEXACT]
    answer(story, 27)
    assert sorted(story.broken_rules()) == [INEXACT, UNEQUAL]


@pytest.mark.parametrize(
    ("host", "column", "broken"), [("host-1", 2, [UNEQUAL]), ("host-0", 1, [INEXACT, UNEQUAL])]
)
def test_only_old_hosts_may_round_and_they_must_agree(story, host, column, broken):
    answer(story, 25, "host-0", wrong_column=1)
    upgrade(story, "host-0", 30)
    answer(story, 35, "host-0")
    answer(story, 36, "host-1", wrong_column=1)
    upgrade(story, "host-1", 40)
    assert story.broken_rules() == []
    answer(story, 37, host, column)
    assert sorted(story.broken_rules()) == broken
