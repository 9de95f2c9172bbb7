"""Forged records of the history checker's feeds and channels, which it must reject."""

import pytest

from support.forged_records import story as story
from support.forged_records import token
from torture import channels, feeds

REFUSED = {"refused": "missing", "reason": "origins_unreachable"}
OVERTAKEN = {"refused": "stale", "reason": "overtaken"}


class Feeds:
    """Batches 0 and 1 are versions 1 and 2 of both tables, confirmed at 2 and 20 s."""

    def __init__(self, story):
        self.add, self.broken_rules = story.add, story.broken_rules
        self.appends, self.flushes = [], []
        for batch, time in enumerate((2, 20)):
            self.appends.append(self.append(time, batch, batch + 1))
            self.flushes.append(self.flush(time, (batch + 1) * channels.ROWS, batch + 1))
        log = [[token(number, feeds.FEED), "append", False] for number in (1, 2)]
        self.log = self.add("feed_log", 800, log=log)["log"]
        self.books = self.add("channel_books", 800, offsets={"a": 2 * channels.ROWS})["offsets"]

    def append(self, time, batch, number, outcome="committed"):
        facts = {"batch": batch, "token": token(number, feeds.FEED), "outcome": outcome}
        return self.add("feed_append", time, sent=time - 1, **facts)

    def flush(self, time, offset, number):
        self.add("channel_write", time - 1, channel="a", offset=offset)
        facts = {"offset": offset, "token": token(number, channels.LIVE), "rivalled": False}
        return self.add("channel_flush", time, channel="a", sent=time - 0.5, **facts)

    def open(self, time, batches):
        self.add("channel_open", time, channel="a", sent=time - 0.1, offset=batches * channels.ROWS)

    def _ask(self, kind, table, sent, number, rows, audit):
        reply = {"versions": {table: token(number, table)}, "rows": rows}
        query = {"host": "host-0", "sent": sent, "tables": [table], "at": None, "audit": audit}
        return self.add(kind, sent + 0.1, **query, reply=reply)

    def ask_feed(self, sent, number, batches, audit=False):
        values = [value for batch in batches for value in feeds.values_of(batch)]
        return self._ask(
            "feed_query", feeds.FEED, sent, number, [[len(values), sum(values)]], audit
        )

    def ask_live(self, sent, number, rows, misplaced=0, audit=False):
        totals = ["a", len(rows), sum(channels.value_of("a", n) for n in rows), misplaced]
        return self._ask("channel_query", channels.LIVE, sent, number, [totals], audit)


@pytest.fixture
def fed(story):
    return Feeds(story)


def test_commits_that_are_seen_early_or_retried_pass(fed):
    fed.appends[1]["outcome"] = "unchanged"
    for sent, number in ((10, 1), (19.2, 1), (19.6, 2), (801, 2)):
        fed.ask_feed(sent, number, range(number), audit=sent > 800)
        fed.ask_live(sent, number, range(number * channels.ROWS), audit=sent > 800)
        fed.open(sent, number)
    fed.add("channel_error", 30, reason="writer_died", message="")
    assert fed.broken_rules() == []


def going_back(fed):
    fed.ask_feed(19.2, 2, [0, 1])
    fed.ask_feed(19.6, 1, [0])


def an_offset_without_its_rows(fed):
    fed.books["a"] = 9
    fed.ask_live(801, 2, range(6), audit=True)


FORGERIES = [
    ("a confirmed append is in", lambda f: f.appends[1].update(token=token(2, "feed")[:-1] + "f")),
    ("a version of its own", lambda f: f.appends[1].update(token=token(1, "feed"))),
    ("each file goes in once", lambda f: f.log.append([token(3, "feed"), "append", False])),
    ("just the rows appended", lambda f: f.ask_feed(30, 2, [0, 0])),
    ("just the rows appended", lambda f: f.ask_feed(30, 2, [0])),
    ("sees every publish confirmed", lambda f: f.ask_feed(30, 1, [0])),
    ("never goes back", going_back),
    ("every appended row", lambda f: f.ask_feed(801, 2, [], audit=True).update(reply=REFUSED)),
    ("a new writer is told", lambda f: f.open(30, 1)),
    ("a new writer is told", lambda f: f.open(10, 2)),
    ("a flush has committed all", lambda f: f.flushes[1].update(offset=3)),
    ("shuts out the first", lambda f: f.flushes[1].update(rivalled=True)),
    ("no fault shuts", lambda f: f.add("channel_error", 30, reason="shut_out", message="")),
    ("each once and in order", lambda f: f.ask_live(30, 2, [0, 1, 2, 0, 1, 2])),
    ("each once and in order", lambda f: f.ask_live(30, 2, range(6), misplaced=2)),
    ("each once and in order", lambda f: f.ask_live(19.5, 1, range(4))),
    ("sees every batch flushed", lambda f: f.ask_live(30, 1, range(3))),
    ("a flush's token", lambda f: f.ask_live(19.5, 2, range(3))),
    ("committed with their rows", an_offset_without_its_rows),
    ("overtake no query", lambda f: f.ask_live(30, 2, []).update(reply=OVERTAKEN)),
    ("every fed row", lambda f: f.ask_live(801, 2, [], audit=True).update(reply=REFUSED)),
]


@pytest.mark.parametrize(("rule", "forge"), FORGERIES)
def test_a_forgery_breaks_its_rule(fed, rule, forge):
    forge(fed)
    assert any(rule in broken for broken in fed.broken_rules()), fed.broken_rules()
