"""The table of many feeds: each file goes in once, as a version of its own, and is then seen."""

import itertools
from collections import defaultdict

from harness.tokens import number_of
from torture.check.freshness import LOSES_FLOOR
from torture.check.history import HighWater, History, is_answer
from torture.check.progress import Causes
from torture.check.verdict import Verdict
from torture.feeds import FEED, ROWS, values_of
from torture.records import Record

WINDOW_S = 10


class Totals:
    """What each version must hold. Only the order of commits is taken from the product.

    A file whose publisher was killed is in some version up to the one that its retry was shown.
    """

    def __init__(self, log: Record, appends: list[Record]) -> None:
        self.tokens = {number_of(token): token for token, _, _ in log["log"]}
        self.appended = {number_of(token) for token, made, _ in log["log"] if made == "append"}
        known = {number_of(a["token"]): a["batch"] for a in appends if a["outcome"] != "unchanged"}
        self._retried = [
            (number_of(append["token"]), sum(values_of(append["batch"])))
            for append in appends
            if append["outcome"] == "unchanged"
        ]
        numbers = range(len(self.tokens) + 1)
        self._files = list(itertools.accumulate(int(n in self.appended) for n in numbers))
        self._known_files = list(itertools.accumulate(int(n in known) for n in numbers))
        sums = (sum(values_of(known[n])) if n in known else 0 for n in numbers)
        self._known_sum = list(itertools.accumulate(sums))

    def allow(self, number: int, rows: int, total: int) -> bool:
        sure = [value for shown, value in self._retried if shown <= number]
        open_ones = sorted(value for shown, value in self._retried if shown > number)
        more = self._files[number] - self._known_files[number] - len(sure)
        rest = total - self._known_sum[number] - sum(sure)
        fits = more >= 0 and sum(open_ones[:more]) <= rest <= sum(open_ones[::-1][:more])
        return fits and rows == ROWS * self._files[number]


def _check_appends(verdict: Verdict, log: Record, appends: list[Record], totals: Totals) -> None:
    taken: set[int] = set()
    confirmed = HighWater((each["time"], number_of(each["token"])) for each in appends)
    for append in appends:
        number = number_of(append["token"])
        rule = "6: a confirmed append is in the table's history"
        verdict.require(rule, totals.tokens.get(number) == append["token"], append)
        if append["outcome"] != "unchanged":
            is_own = number in totals.appended and number not in taken
            rule = "appending: each gets a version of its own, after those confirmed before it"
            verdict.require(rule, is_own and number > confirmed.before(append["sent"]), append)
            taken.add(number)
    rule = "appending: each file goes in once, however it is retried"
    counts = len(totals.appended), len(appends)
    verdict.require(rule, counts[0] == counts[1], log, "{} versions of {} files".format(*counts))


def _check_queries(history: History, verdict: Verdict, totals: Totals) -> None:
    causes = Causes(history)
    confirmed = HighWater((a["time"], number_of(a["token"])) for a in history["feed_append"])
    last: dict[str, tuple[float, int]] = defaultdict(lambda: (0, 0))
    for query in history["feed_query"]:
        causes.judge(verdict, query)
        if query["audit"]:
            verdict.require("6: every appended row can be read at the end", is_answer(query), query)
        if not is_answer(query):
            continue
        token, host = query["reply"]["versions"][FEED], query["host"]
        number, ((rows, total),) = number_of(token), query["reply"]["rows"]
        is_right = totals.tokens.get(number) == token and totals.allow(number, rows, total)
        rule = "1: an answer has just the rows appended up to its version"
        verdict.require(rule, is_right, query, query["reply"])
        least = confirmed.before(query["sent"] - history.skew_s)
        rule = "6: a latest query sees every publish confirmed before it was sent"
        verdict.require(rule, number >= least, query, f"@{least} was confirmed")
        since, floor = last[host]
        if not history.faults(host, since, query["time"], LOSES_FLOOR):
            verdict.require("3: a feed's latest version never goes back", number >= floor, query)
        last[host] = query["sent"], number


def check(history: History, verdict: Verdict) -> None:
    appends = history["feed_append"]
    for log in history["feed_log"]:
        totals = Totals(log, appends)
        _check_appends(verdict, log, appends, totals)
        _check_queries(history, verdict, totals)
        counts = verdict.tallies["feeds"]
        counts["appends"] = len(appends)
        counts["appends a second"] = round(
            len(appends) / (appends[-1]["time"] - appends[0]["sent"])
        )
        windows = itertools.groupby(append["time"] // WINDOW_S for append in appends)
        counts["appends a second at best"] = max(len(list(each)) for _, each in windows) // WINDOW_S
        counts["retried after landing"] = sum(a["outcome"] != "committed" for a in appends)
        counts["compactions"] = sum(made == "compact" for _, made, _ in log["log"])
        counts["expired versions"] = sum(expired for _, _, expired in log["log"])
