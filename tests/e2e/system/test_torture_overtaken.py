"""The history checker excuses `overtaken` only where newer versions did overtake the query."""

import pytest

from support.forged_records import story as story
from support.forged_records import token
from torture import queries


def test_two_newer_versions_of_its_own_table_excuse_a_slow_query(story):
    story.commit_together(22)
    story.answer(10, 1)
    story.answer(20.5, 2)
    story.counts(22.5, 23, trades=3)
    story.refusal(15, reason="overtaken", took=11)
    assert story.broken_rules() == []


def a_named_version(story):
    story.answer(19.1, 1)
    story.answer(19.2, 2)
    story.refusal(19, reason="overtaken", took=5, at=token(1))


def versions_of_another_table(story):
    story.answer(19.1, 1)
    story.answer(19.2, 2)
    story.refusal(19, reason="overtaken", took=5, query=queries.count("quotes"))


def no_new_version(story):
    for sent in (25, 31):
        story.answer(sent, 2)
        story.counts(sent + 1, sent + 1, quotes=1)
    story.refusal(30, reason="overtaken", took=5)


def two_quick_runs(story):
    story.commit_together(22)
    story.answer(10, 1)
    story.answer(21.5, 2)
    story.counts(22.5, 23, trades=3)
    story.refusal(19, reason="overtaken", took=6)


@pytest.mark.parametrize(
    "forge", [two_quick_runs, a_named_version, versions_of_another_table, no_new_version]
)
def test_other_answers_do_not(story, forge):
    forge(story)
    assert "progress: a query is answered, unless the records show why not" in story.broken_rules()
