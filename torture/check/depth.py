"""The wide table: views and macros, top rows, what it remembers, and spreads that failed."""

import functools
from collections import defaultdict
from typing import Any

import duckdb
import pyarrow

from harness.tokens import number_of
from torture.check.freshness import LOSES_FLOOR
from torture.check.history import History, is_answer
from torture.check.holding import Losses
from torture.check.progress import ENDS_PROCESS, Causes
from torture.check.verdict import Verdict
from torture.depth import DEPTH, EDITIONS, FLAGS, columns_of, definitions
from torture.records import Record

ERASED_WITHIN_S = 25  # A killed publisher's spread lasts for 15.
Batches = tuple[tuple[int, int], ...]  # Each with its revision.


@functools.cache
def _batch(batch: int, revision: int) -> pyarrow.Table:
    return pyarrow.table(columns_of(batch, revision))


@functools.lru_cache(64)
def _engine(batches: Batches, edition: int) -> duckdb.DuckDBPyConnection:
    connection = duckdb.connect(config={"threads": 1})
    connection.register(DEPTH, pyarrow.concat_tables(_batch(*each) for each in batches))
    return connection.execute(definitions(edition))


@functools.cache
def expected(batches: Batches, edition: int, sql: str) -> list[list[Any]]:
    return list(map(list, _engine(batches, edition).execute(sql).fetchall()))


class Desk:
    """One host's definitions. A call without a reply may have taken effect."""

    def __init__(self, history: History, host: str) -> None:
        self._history, self._host = history, host
        self._defines = [call for call in history["depth_define"] if call["host"] == host]
        self.losses = Losses(history, host)
        self.answers: dict[tuple[str, str, str], Record] = {}  # By text, token and hash.
        self.named: dict[str, float] = {}  # When it last began an answer that named each hash.

    def may_have_lost(self, start: float, end: float) -> bool:
        return bool(self._history.faults(self._host, start, end, LOSES_FLOOR))

    def editions(self, query: Record) -> set[int | None]:
        """Those that may be in force. None is no definitions at all."""
        possible: set[int | None] = set()
        for call in reversed([each for each in self._defines if each["sent"] < query["sent"]]):
            possible.add(call["edition"])
            done = "definitions" in call["reply"]
            if done and not self.may_have_lost(call["sent"], query["time"]):
                return possible
        return possible | {None}

    def may_lack_definitions(self, query: Record) -> bool:
        if query["definitions"]:
            return self.may_have_lost(self.named.get(query["definitions"], 0), query["time"])
        return None in self.editions(query)


def _batches(history: History, token: str) -> Batches | None:
    """A version that no edit confirms is a killed compaction's, which changes no row."""
    edit = [e for e in history["depth_edit"] if number_of(e["token"]) <= number_of(token)][-1]
    if number_of(edit["token"]) == number_of(token) and edit["token"] != token:
        return None
    return tuple(map(tuple, edit["batches"]))


def _check_answer(
    history: History, verdict: Verdict, desk: Desk, texts: dict[str, set[int]], answer: Record
) -> None:
    """`texts` has the editions that each hash may stand for, on any host."""
    reply, sql = answer["reply"], answer["sql"]
    token, named = reply["versions"][DEPTH], reply.get("definitions")
    batches = _batches(history, token)
    rule = "1: an answer names a published version, and the one asked for"
    if not verdict.require(rule, batches and answer["at"] in (None, token), answer, token):
        return
    if not answer["at"]:
        sent = answer["sent"] - history.skew_s
        least = max(number_of(e["token"]) for e in history["depth_edit"] if e["time"] < sent)
        rule = "6: a latest query sees every publish confirmed before it was sent"
        verdict.require(rule, number_of(token) >= least, answer, f"@{least} was confirmed")
    possible = texts[answer["definitions"]] if answer["definitions"] else desk.editions(answer)
    wanted = {each: expected(batches, each, sql) for each in possible if each is not None}
    fitting = {each for each, rows in wanted.items() if rows == reply["rows"]}
    rule = "definitions: an answer equals plain DuckDB's with those in force, or those asked for"
    if verdict.require(rule, fitting, answer, f"got {reply['rows']}, not one of {wanted}"):
        alike = named and answer["definitions"] in (None, named) and texts[named] & fitting
        rule = "definitions: an answer names a hash, which stands for one text on every host"
        if verdict.require(rule, alike, answer, f"{named} for one of the editions {fitting}"):
            texts[named] &= fitting
            desk.named[named] = answer["sent"]
            desk.answers[sql, token, named] = answer


def _check_held(verdict: Verdict, desk: Desk, query: Record) -> None:
    earlier = desk.answers.get((query["sql"], query["at"], query["definitions"]))
    if earlier and not (desk.losses.tight or desk.losses.possible(earlier["sent"], query["time"])):
        rule = "8: an answer whose filter the bounds prove comes again from held chunks"
        verdict.require(rule, query["reply"].get("reason") != "fetch_limit", query, query["reply"])


def _check_queries(history: History, verdict: Verdict) -> None:
    causes = Causes(history)
    desks = {host: Desk(history, host) for host in history.nodes("host")}
    texts: dict[str, set[int]] = defaultdict(lambda: set(range(EDITIONS)))
    for query in history["depth_query"]:
        desk = desks[query["host"]]
        if query["held_only"]:
            _check_held(verdict, desk, query)
        if is_answer(query):
            _check_answer(history, verdict, desk, texts, query)
            reuse, counts = query["reuse"], verdict.tallies["answers through a view"]
            counts["in all"] += 1
            counts["reused whole"] += reuse["answer"]
            partly = not reuse["answer"] and reuse["row_groups"] > 0
            counts["top rows with reused partials"] += partly and "LIMIT" in query["sql"]
        if query["reply"].get("error") in ("invalid", "not_found") and desk.may_lack_definitions(
            query
        ):
            verdict.tallies["causes of refusals and long waits"]["definitions lost"] += 1
        else:
            causes.judge(verdict, query)


def _check_properties(history: History, verdict: Verdict) -> None:
    for schema in history["depth_schema"]:
        flags = (e["flag"] for e in history["depth_edit"] if e["time"] <= schema["time"])
        wanted = dict(FLAGS[flag] for flag in flags if flag)
        same = all(schema["properties"].get(key) == wanted.get(key) for key, _ in FLAGS.values())
        rule = "publishing: a table remembers `--no-spread` and `--keep-encoding`"
        verdict.require(rule, same, schema, f"{schema['properties']}, not {wanted}")


def _check_spreads(history: History, verdict: Verdict) -> None:
    for spread in history["depth_refused"]:
        verdict.tallies["following"]["refused files seen on a host"] += len(spread["seen"])
        rule = "publishing: a file that seems to rename a column is refused"
        verdict.require(rule, not spread["reply"], spread, spread["reply"])
        for look in history["depth_leftovers"]:
            restarted = history.faults(look["host"], spread["began"], look["time"], ENDS_PROCESS)
            if not restarted and spread["time"] + ERASED_WITHIN_S < look["sent"]:
                rule = "following: a host that keeps running erases the files of a failed publish"
                verdict.require(rule, spread["number"] not in look["marks"], look, spread)


def check(history: History, verdict: Verdict) -> None:
    _check_queries(history, verdict)
    _check_properties(history, verdict)
    _check_spreads(history, verdict)
    later = sum(bool(each["reply"].get("chunks_to_fetch_later")) for each in history["status"])
    verdict.tallies["following"]["statuses with chunks to fetch later"] = later
    for edit in history["depth_edit"]:
        verdict.tallies["commits to the wide table"][edit["step"]] += 1
