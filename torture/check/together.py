"""Promise 9: a query sees all of a commit across tables or none of it, and a host never goes back
to before a commit of which it has shown a part."""

from collections import defaultdict

from harness.tokens import number_of
from torture.check.freshness import latest_answers
from torture.check.history import HighWater, History, latest_tables
from torture.check.verdict import Verdict
from torture.records import Record

Commit = dict[str, int]  # The version that it made of each table.


def _joint_commits(history: History, verdict: Verdict) -> list[Commit]:
    made: dict[str, Commit] = defaultdict(dict)
    for entry in history["version"]:
        if "tables" in history.intents.get(entry["commit_id"], ()):
            made[entry["commit_id"]][entry["table"]] = entry["number"]
    for commit_id, commit in made.items():
        intent = history.intents[commit_id]
        rule = "9: a commit across tables is in the log of each or of none"
        verdict.require(rule, sorted(commit) == sorted(intent["tables"]), intent, commit)
    return list(made.values())


def _latest_numbers(answer: Record) -> dict[str, int]:
    versions = answer["reply"]["versions"] or {}
    return {t: number_of(versions[t]) for t in latest_tables(answer) if t in versions}


def _check_whole(verdict: Verdict, commits: list[Commit], answer: Record) -> None:
    read = _latest_numbers(answer)
    if len(read) > 1:
        torn = [c for c in commits if len({read[t] >= c[t] for t in c if t in read}) > 1]
        rule = "9: an answer has all of a commit or none of it"
        verdict.require(rule, not torn, answer, f"read {read}, which splits {torn}")


def _check_no_way_back(
    verdict: Verdict, commits: list[Commit], table: str, answers: dict[str, list[Record]]
) -> None:
    """`answers` are those of one host and one life of its disk, by table."""
    for other in answers.keys() - {table}:
        # For each version of the other table, the newest of this one that was committed with it.
        implied = HighWater((c[other], c[table]) for c in commits if other in c and table in c)
        least = HighWater(
            (each["reply"]["releases"][other], implied.before(_latest_numbers(each)[other] + 1))
            for each in answers[other]
        )
        for answer in answers[table]:
            bound = least.before(answer["reply"]["releases"][table])
            rule = "9: having shown part of a commit, a host gives no table from before it"
            verdict.require(
                rule, _latest_numbers(answer)[table] >= bound, answer, f"it had implied @{bound}"
            )


def check(history: History, verdict: Verdict) -> None:
    commits = _joint_commits(history, verdict)
    for answer in history.answers:
        _check_whole(verdict, commits, answer)
    lives: dict[tuple[str, int], dict[str, list[Record]]] = defaultdict(dict)
    for (host, life, table), answers in latest_answers(history).items():
        lives[host, life][table] = answers
    for by_table in lives.values():
        for table in by_table:
            _check_no_way_back(verdict, commits, table, by_table)
