"""Promises 1 and 7: every answer names its version, and equals plain DuckDB's on its sources."""

import multiprocessing
import os
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import duckdb

from torture.check.history import History
from torture.check.verdict import Verdict
from torture.records import Record
from torture.sources import Source, SourceFolder

Files = tuple[tuple[Source, ...], ...]  # Of each table that a query reads.
QUERIES_PER_PROCESS = 2000


def _expected(folder: SourceFolder, work: tuple[Files, list[str]]) -> list[list[list[Any]]]:
    files, statements = work
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.execute("SET enable_progress_bar = false")
        for sources in files:
            paths = [str(folder.path(source)) for source in sources]
            connection.execute(f"CREATE TABLE {sources[0].table} AS FROM read_parquet({paths})")
        return [list(map(list, connection.execute(sql).fetchall())) for sql in statements]


def _names_its_versions(history: History, answer: Record) -> bool:
    versions = answer["reply"]["versions"] or {}
    at = answer["at"]
    return (
        sorted(versions) == sorted(answer["tables"])
        and all(token.startswith(f"{table}@") for table, token in versions.items())
        and all(history.contents(token) for token in versions.values())
        and (not at or any(at in (token, token.split("-")[0]) for token in versions.values()))
    )


def _compare(history: History, verdict: Verdict, groups: dict[Files, list[Record]]) -> None:
    work = [(files, sorted({each["sql"] for each in group})) for files, group in groups.items()]
    digests = {n: d for intent in history["intent"] for n, d in intent.get("add", {}).items()}
    processes = min(len(os.sched_getaffinity(0)), 1 + len(history.answers) // QUERIES_PER_PROCESS)
    with (
        tempfile.TemporaryDirectory() as scratch,
        ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool,
    ):
        folder = SourceFolder(Path(scratch), history.run["seed"])
        if list(pool.map(folder.digest, map(Source.parse, digests))) != list(digests.values()):
            raise ValueError("the source files came out differently: use the publishers' pyarrow")
        results = pool.map(partial(_expected, folder), work, chunksize=4)
        for (files, statements), rows in zip(work, results, strict=True):
            expected = dict(zip(statements, rows, strict=True))
            for answer in groups[files]:
                got, wanted = answer["reply"]["rows"], expected[answer["sql"]]
                rule = "1, 7: an answer equals plain DuckDB's on its version's source files"
                verdict.require(rule, got == wanted, answer, f"got {got}, not {wanted}")


def check(history: History, verdict: Verdict) -> None:
    groups: dict[Files, list[Record]] = defaultdict(list)
    by_tokens: dict[tuple[str, ...], list[Record]] = defaultdict(list)
    for answer in history.answers:
        rule = "1: an answer names a published version, and the one asked for"
        named = _names_its_versions(history, answer)
        if verdict.require(rule, named, answer, answer["reply"]["versions"]):
            by_tokens[tuple(sorted(answer["reply"]["versions"].values()))].append(answer)
    for tokens, answers in by_tokens.items():
        contents = (history.contents(token) or {} for token in tokens)
        groups[tuple(tuple(sorted(each.values())) for each in contents)] += answers
    _compare(history, verdict, groups)
