"""A table whose every confirmed version has a known answer, for the tests of the origin tier."""

import itertools
import threading

import numpy as np

from support.publishing import write

SQL = "SELECT count(*), sum(x)::BIGINT FROM ticks"
GROUP_ROWS = 1 << 20  # pyarrow's


class Ticks:
    def __init__(self, cluster, folder):
        self.cluster = cluster
        self.folder = folder
        self.answers = {}  # by token, in order of confirmation
        self._numbers = itertools.count()
        self._sums = {}

    def new_file(self, rows=2000):
        """About 8 bytes a row, which are stored as one blob."""
        number = next(self._numbers)
        x = np.random.default_rng(number).integers(0, 1 << 40, rows)
        if rows > 20_000:  # Values that rise from the first rows to the last get no filter file.
            x.partition(GROUP_ROWS if rows > GROUP_ROWS else rows // 2)
        path = write(self.folder / f"{number}.parquet", x=x)
        self._sums[path] = np.array([rows, x.sum()])
        return path

    def publish(self, *paths, replace=False, flags=()):
        """For one publisher at a time."""
        flags = ["--keep-encoding", *flags, *["--replace-all"] * replace]
        token = self.cluster.publish("ticks", *paths, *flags)
        self.record(token, paths, replace)
        return token

    def record(self, token, paths, replace=False):
        before = 0 if replace or not self.answers else np.array(self.answers[self.head])
        self.answers[token] = (before + sum(self._sums[path] for path in paths)).tolist()

    def append(self, files=1, rows=2000, **options):
        return self.publish(*(self.new_file(rows) for _ in range(files)), **options)

    @property
    def head(self):
        return list(self.answers)[-1]

    def assert_latest(self):
        reply = self.cluster.host.query(SQL)
        assert reply.get("versions") == {"ticks": self.head}, reply
        assert reply["rows"] == [self.answers[self.head]]

    def assert_reads_whole(self, *tokens):
        """On a host with an empty disk. With no tokens, every version."""
        host = self.cluster.host
        host.destroy()
        host.start()
        for token in tokens or self.answers:
            assert host.rows(SQL, at=token) == [self.answers[token]]
        self.assert_latest()


class Repeating:
    """Calls `work` over and over in a thread, for the length of a `with` block."""

    def __init__(self, work):
        self.rounds = 0
        self._work = work
        self._failure = None
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._run)

    def _run(self):
        try:
            while not self._stop.is_set():
                self._work()
                self.rounds += 1
        except BaseException as failure:
            self._failure = failure

    def wait_for(self, more_rounds):
        target = self.rounds + more_rounds
        while self.rounds < target and self._thread.is_alive():
            self._stop.wait(0.01)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._stop.set()
        self._thread.join()
        if self._failure:
            raise self._failure
