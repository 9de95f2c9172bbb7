"""Forged records of the history checker's wide table, which it must reject."""

import pytest

from support.forged_records import story as story
from support.forged_records import token
from torture.check.depth import expected
from torture.depth import DEPTH

BATCHES = {1: ((0, 0),), 2: ((0, 0), (1, 0))}
TOP = "SELECT id, blend(a, b) FROM book WHERE batch >= 0 ORDER BY a DESC, id LIMIT 3"
UNDEFINED = {"error": "not_found", "reason": "no_such_table"}


class Depth:
    """depth@1 at 1 s, with `--no-spread`, and depth@2 at 20 s. Edition 0 is defined at 2 s."""

    def __init__(self, story):
        self.add, self.fault, self.broken_rules = story.add, story.fault, story.broken_rules
        for time, number, flag in ((1, 1, "--no-spread"), (20, 2, None)):
            edit = {"token": token(number, DEPTH), "batches": BATCHES[number], "flag": flag}
            self.add("depth_edit", time, step="append", **edit)
        self.define(2, 0)

    def define(self, sent, edition):
        call = {"host": "host-0", "sent": sent, "edition": edition, "reply": {"definitions": []}}
        return self.add("depth_define", sent + 0.1, **call)

    def ask(self, sent, number, edition, repeats=None, held_only=False):
        """`repeats` is the edition whose hash it asks for."""
        name, again = token(number, DEPTH), repeats is not None
        rows = expected(BATCHES[number], edition, TOP)
        reply = {"versions": {DEPTH: name}, "definitions": f"hash{edition}", "rows": rows}
        query = {"host": "host-0", "sent": sent, "tables": [DEPTH], "sql": TOP, "reply": reply}
        query |= {"at": name if again else None, "definitions": f"hash{repeats}" if again else None}
        reuse = {"answer": False, "row_groups": 0}
        return self.add("depth_query", sent + 0.1, **query, held_only=held_only, reuse=reuse)

    def spread_in_vain(self, marks, reply=None):
        self.add("depth_refused", 31, began=30, number=0, seen=["host-1"], reply=reply)
        self.add("depth_leftovers", 800, sent=800, host="host-1", marks=marks)


@pytest.fixture
def depth(story):
    return Depth(story)


def test_edits_repeats_and_losses_with_a_cause_pass(depth):
    depth.ask(10, 1, 0)
    depth.define(21, 1)
    depth.ask(22, 2, 1)
    depth.ask(23, 1, 0, repeats=0, held_only=True)
    depth.define(24, 2)["reply"] = {"broken": "reset"}
    depth.ask(25, 2, 2)
    depth.fault("empty_disk", 40, 41)
    depth.ask(50, 2, 2)["reply"] = UNDEFINED
    depth.add("depth_schema", 21, properties={"spread": "off"})
    depth.spread_in_vain(marks=[])
    assert depth.broken_rules() == []


def an_answer_that_is_reused_across_an_edit(depth):
    depth.ask(21, 2, 0)
    depth.define(22, 1)
    depth.ask(23, 2, 0)


def top_rows_from_before_an_append(depth):
    depth.ask(21, 2, 0)["reply"]["rows"] = expected(BATCHES[1], 0, TOP)


def a_repeat_with_the_present_definitions(depth):
    depth.ask(21, 2, 0)
    depth.define(22, 1)
    depth.ask(23, 2, 1, repeats=0)


def one_hash_for_two_texts(depth):
    depth.ask(21, 2, 0)
    depth.define(22, 1)
    depth.ask(23, 2, 1)["reply"]["definitions"] = "hash0"


def an_answer_that_names_no_hash(depth):
    del depth.ask(21, 2, 0)["reply"]["definitions"]


def definitions_that_a_crash_lost(depth):
    depth.fault("kill", 21, 22)
    depth.ask(23, 2, 0)["reply"] = UNDEFINED


def a_view_of_an_old_head(depth):
    depth.ask(21, 1, 0)


def a_proven_filter_that_needs_its_column(depth):
    depth.ask(21, 2, 0)
    depth.fault("kill", 22, 23)
    refusal = {"refused": "missing", "reason": "fetch_limit"}
    depth.ask(30, 2, 0, repeats=0, held_only=True)["reply"] = refusal


def a_table_that_spreads_again_by_itself(depth):
    depth.add("depth_schema", 21, properties={})


def a_refused_file_that_stays_on_a_host(depth):
    depth.spread_in_vain(marks=[0])


def a_renamed_column_that_goes_in(depth):
    depth.spread_in_vain(marks=[], reply={"token": token(3, DEPTH)})


@pytest.mark.parametrize(
    ("forge", "rule"),
    [
        (an_answer_that_is_reused_across_an_edit, "definitions: an answer equals"),
        (top_rows_from_before_an_append, "definitions: an answer equals"),
        (a_repeat_with_the_present_definitions, "definitions: an answer equals"),
        (one_hash_for_two_texts, "definitions: an answer names a hash"),
        (an_answer_that_names_no_hash, "definitions: an answer names a hash"),
        (definitions_that_a_crash_lost, "1: what is not answered"),
        (a_view_of_an_old_head, "6: a latest query sees"),
        (a_proven_filter_that_needs_its_column, "8: an answer whose filter"),
        (a_table_that_spreads_again_by_itself, "publishing: a table remembers"),
        (a_refused_file_that_stays_on_a_host, "following: a host that keeps running"),
        (a_renamed_column_that_goes_in, "publishing: a file that seems"),
    ],
)
def test_a_forged_history_breaks_exactly_its_rule(depth, forge, rule):
    forge(depth)
    (broken,) = depth.broken_rules()
    assert broken.startswith(rule)
