"""A plugin of pytest that starts the long tests first, and records how long each test takes."""

from pathlib import Path

import pytest

from harness.program import ROOT

LONG_TESTS = ROOT / "tests/long-tests.txt"


def pytest_addoption(parser):
    parser.addoption("--times", type=Path, help="write each test's times to this file")


def pytest_configure(config):
    if (path := config.getoption("times")) and not hasattr(config, "workerinput"):
        config.pluginmanager.register(TimeRecorder(path))


class TimeRecorder:
    """Writes a line as each test ends: its start, its seconds with and without fixtures, its id."""

    def __init__(self, path):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("")
        self._path = path
        self._starts, self._calls = {}, {}

    def pytest_runtest_logreport(self, report):
        test = report.nodeid
        start = self._starts.setdefault(test, report.start)
        if report.when == "call":
            self._calls[test] = report.duration
        if report.when == "teardown":
            whole, call = report.stop - start, self._calls.get(test, 0)
            with self._path.open("a") as file:
                file.write(f"{start:.1f}\t{whole:.2f}\t{call:.2f}\t{test}\n")


def long_ones_first(tests, seconds_of, processes):
    """`--dist worksteal` deals the list out in equal runs, one to each process, and an idle process
    takes from the end of another's run. So each run starts with its share of the long tests.

    A process keeps its next test too, so a short one follows each long one. The short tests keep
    their order, and with it their files' shared clusters.
    """
    long = sorted(filter(seconds_of, tests), key=seconds_of, reverse=True)
    short = [test for test in reversed(tests) if not seconds_of(test)]
    ordered = []
    for index in range(processes):
        size = (len(tests) - len(ordered)) // (processes - index)
        share = long[index::processes]
        others = [short.pop() for _ in range(min(size - len(share), len(short)))]
        for test in share:
            ordered += [test, *others[:1]]
            del others[:1]
        ordered += others
    return ordered + short[::-1]


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if not hasattr(config, "workerinput") or config.workerinput["workercount"] == 1:
        return
    lines = [line.split() for line in LONG_TESTS.read_text().splitlines() if line[:1] != "#"]
    seconds = {name: int(number) for number, name in lines}
    items[:] = long_ones_first(
        items,
        lambda item: seconds.get(item.nodeid.partition("[")[0], 0),
        config.workerinput["workercount"],
    )
