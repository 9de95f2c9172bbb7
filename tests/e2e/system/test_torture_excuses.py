"""The history checker excuses a refusal only as far as a fault explains it."""

import pytest

from support.forged_records import story as story
from support.forged_records import token

UNEXPLAINED = "progress: a query is answered, unless the records show why not"


@pytest.mark.parametrize(("struck", "broken"), [("a.parquet", []), ("b.parquet", [UNEXPLAINED])])
def test_only_an_object_that_was_struck_may_be_called_bad(story, struck, broken):
    story.add("bucket_fault", 40, fault="missing_objects", began=30, objects=[struck])
    story.refusal(31, "missing", "bad_object")["reply"]["message"] = (
        "s3://lake/a.parquet is missing"
    )
    assert story.broken_rules() == broken


def test_an_outage_excuses_no_query_of_chunks_that_are_held(story):
    story.add("bucket_fault", 40, fault="bucket_down", began=30, objects=None)
    story.refusal(31, "missing", "bucket_unreachable", at=token(2))
    assert story.broken_rules() == []
    story.answer(25, 2)
    assert story.broken_rules() == ["8: held chunks need no bucket"]


def test_a_cut_excuses_no_late_refusal_of_a_named_version(story):
    story.fault("cut", 30, 50)
    story.refusal(31, "missing", "origins_unreachable", at=token(2))
    assert story.broken_rules() == []
    story.refusal(31, "missing", "origins_unreachable", took=10, at=token(2))
    (rule,) = story.broken_rules()
    assert "within 5 seconds" in rule
