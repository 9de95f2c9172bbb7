"""The history checker notices a subscription that loses, repeats or misreports rows."""

from collections import defaultdict

import pytest

from torture.channels import value_of
from torture.check import subscriptions
from torture.check.verdict import Verdict


def broken_rules(places=(2, 3), count=4, correction=False):
    calls = [
        ("subscriber_count", None, {"rows": [["a", 2]]}),
        ("subscriber_step", None, {"correction": correction}),
        ("subscriber_rows", None, {"rows": [["a", n, value_of("a", n)] for n in places]}),
        ("subscriber_count", "live@9", {"rows": [["a", count]]}),
    ]
    history, verdict = defaultdict(list), Verdict()
    for time, (kind, at, reply) in enumerate(calls):
        call = {"kind": kind, "time": time, "subscriber": 0, "at": at, "reply": reply}
        history[kind].append(call)
    subscriptions.check(history, verdict)
    return list(verdict.violations)


@pytest.mark.parametrize(
    ("forgery", "words"),
    [
        ({"places": (3,)}, "no gap"),
        ({"places": (1, 2, 3)}, "no repeat"),
        ({"count": 5}, "just the rows so far"),
        ({"correction": True}, "no correction"),
    ],
)
def test_a_forged_subscription_breaks_its_rule(forgery, words):
    assert broken_rules() == []
    (rule,) = broken_rules(**forgery)
    assert words in rule
