"""A live table beside its model. Each step acts on both, and the two must then agree.

Rows are (x, source). No x comes twice, so a row that is lost, doubled or moved shows.
"""

import contextlib
import itertools
import socket
from subprocess import CompletedProcess

import pyarrow as pa
import pytest

import lacuna
from harness.program import command_line
from harness.proxy import Proxy
from support.erasing import assert_done_but_for_staged_files
from support.feeding import offsets
from support.publishing import write
from support.step_relay import held_at_step

TABLE = "t"
BAD = {"x": ["text"], "source": ["bad"]}


class Link(Proxy):
    def cut(self):
        """Ends its connections, with whatever request or reply is on its way."""
        for connection in self._sockets[1:]:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def batch_of(rows):
    xs, sources = zip(*rows, strict=True)
    return pa.record_batch({"x": xs, "source": sources})


def stream_of(*batches):
    sink = pa.BufferOutputStream()
    for batch in batches:
        with pa.ipc.new_stream(sink, batch.schema) as stream:
            stream.write(batch)
    return sink.getvalue().to_pybytes()


class LiveTable:
    """A writer has the channel `py`, and `lacuna feed` the channel `fed`. Offsets count rows."""

    def __init__(self, cluster, folder, link, draw):
        self.cluster, self.folder, self.link, self.draw = cluster, folder, link, draw
        self.rows, self.offsets, self.versions = [], {"py": 0, "fed": 0}, {}
        self.serial = itertools.count(2_000_000)
        self.writer = self.open()
        self.write()
        host = lacuna.connect(cluster.host.config)
        self.updates = host.subscribe(f"FROM {TABLE}", new_rows=True, timeout=0)
        self.seen = list(self.rows)
        self.check()

    def check(self):
        answer = self.cluster.host.query(f"FROM {TABLE}")
        assert list(map(tuple, answer["rows"])) == self.rows
        stored = offsets(self.cluster, TABLE)
        assert {name: stored.get(name) or 0 for name in self.offsets} == self.offsets
        self.versions[answer["versions"][TABLE]] = list(self.rows), dict(self.offsets)
        if self.draw.random() < 0.5 and self.seen != self.rows:
            update = next(self.updates)
            came, went = (
                [tuple(row.values()) for row in part.to_arrow().to_pylist()] if part else []
                for part in (update, update.removed)
            )
            new = [row for row in self.rows if row not in self.seen]
            assert sorted(went) == sorted(set(self.seen) - set(self.rows))
            assert came == new if self.seen + new == self.rows else sorted(came) == sorted(new)
            self.seen = list(self.rows)

    def open(self):
        flags = ["--calls", "--channel=py", f"--origins={self.link.address}"]
        config = self.cluster.publisher_config
        return lacuna.Writer(command_line("feed", TABLE, *flags, config=config))

    @staticmethod
    def source(channel, first, end):
        return [(n + 1_000_000 * (channel == "fed"), channel) for n in range(first, end)]

    def reach(self, channel, offset):
        self.rows += self.source(channel, self.offsets[channel], offset)
        self.offsets[channel] = max(offset, self.offsets[channel])

    def ends_after(self, first):
        sizes = [self.draw.randint(1, 4) for _ in range(self.draw.randint(1, 3))]
        return list(itertools.accumulate(sizes, initial=first))

    def send(self):
        ends = self.ends_after(self.offsets["py"])
        for first, end in itertools.pairwise(ends):
            self.writer.write(batch_of(self.source("py", first, end)), end)
        return ends

    def go_on_at_one_of(self, ends):
        old, self.writer = self.writer, self.open()
        old.abort()
        assert self.writer.offset in ends
        self.reach("py", self.writer.offset)

    def new_file(self):
        row = next(self.serial), "file"
        return write(self.folder / f"{row[0]}/{row[0]}.parquet", pa.table(batch_of([row]))), row

    def write(self):
        end = self.send()[-1]
        self.writer.flush()
        self.reach("py", end)

    def write_through_cuts(self):
        end = self.send()[-1]
        for _ in range(3):
            with contextlib.suppress(lacuna.Cancelled):
                self.writer.flush(self.draw.uniform(0, 0.05))
            self.link.cut()
        self.writer.flush()
        self.reach("py", end)

    def crash(self):
        ends = self.send()
        self.writer.abort()
        self.go_on_at_one_of(ends)

    def take_over(self):
        self.go_on_at_one_of(self.send())

    def bad_batch(self):
        first = self.send()[-1]
        with pytest.raises(lacuna.BadBatch):
            self.writer.write(BAD, first + 1)
        if self.draw.random() < 0.5:
            self.writer.write(batch_of(self.source("py", first, first + 1)), first + 1)
            self.writer.flush()
            self.reach("py", first + 1)
            return
        with pytest.raises(lacuna.Error, match="was refused"):
            self.writer.write(batch_of(self.source("py", first + 1, first + 2)), first + 2)
        self.go_on_at_one_of([first])

    def replay(self):
        """From any earlier row, in other batches. It may end in a bad batch, or a cut one."""
        ends = self.ends_after(max(0, self.offsets["fed"] - self.draw.randint(0, 4)))
        batches = [batch_of(self.source("fed", *span)) for span in itertools.pairwise(ends)]
        later = batch_of(self.source("fed", ends[-1], ends[-1] + 9))
        bad = pa.record_batch({name: values * 9 for name, values in BAD.items()})
        tail = self.draw.choice([b"", b"", stream_of(bad, later), stream_of(later)[:-20]])
        command = ("feed", TABLE, "--channel=fed", f"--from-offset={ends[0]}")
        done = self.cluster.run(*command, input=stream_of(*batches) + tail, text=False, check=False)
        assert done.returncode == bool(tail), done.stderr
        self.reach("fed", ends[-1])

    def command(self):
        """Half of the time, a writer commits between the command's reading and its commit."""
        (path, new), token = self.new_file(), self.draw.choice(list(self.versions)[-4:])
        old = self.draw.choice(self.rows or [new])
        kind, *arguments = self.draw.choice(
            [
                ("append", "publish", TABLE, path),
                ("delete", "publish", TABLE, f"--delete-where=x = {old[0]}"),
                ("replace", "publish", TABLE, path, "--replace-all"),
                ("rollback", "rollback", TABLE, token),
                ("upkeep", "compact", TABLE),
                ("upkeep", "erase", TABLE),
            ]
        )
        if self.draw.random() < 0.5:
            done = self.cluster.run(*arguments, check=False)
        else:
            with held_at_step(self.cluster, 0, *arguments, only="commit", check=False) as process:
                if process.held:
                    self.write()
            if process.held and kind in ("replace", "rollback"):
                assert process.returncode != 0, "it took out a commit that it had not seen"
                return
            done = CompletedProcess(arguments, process.returncode, process.output, process.errors)
        if arguments[0] == "erase":  # A refused publish leaves its upload with the origin.
            assert_done_but_for_staged_files(done)
        else:
            assert done.returncode == 0, done.stderr
        if kind == "rollback":
            self.go_back(token)
        else:
            rest = [row for row in self.rows if row != old]
            after = {"append": [*self.rows, new], "delete": rest, "replace": [new]}
            self.rows = after.get(kind, self.rows)

    def go_back(self, token):
        rows, reached = self.versions[token]
        if reached["py"] != self.offsets["py"]:
            with pytest.raises(lacuna.ShutOut):
                self.write()
        self.rows, self.offsets = list(rows), dict(reached)
        self.go_on_at_one_of([reached["py"]])

    def sync(self):
        if self.rows:
            done = self.cluster.run("sync", TABLE, self.new_file()[0].parent, check=False)
            assert done.returncode == 1 and "--take-over" in done.stderr

    def step(self):
        weights = {
            self.write: 2,
            self.write_through_cuts: 3,
            self.crash: 1,
            self.take_over: 1,
            self.bad_batch: 2,
            self.replay: 4,
            self.command: 6,
            self.sync: 1,
        }
        (act,) = self.draw.choices(list(weights), list(weights.values()))
        print(act.__name__)
        act()
        self.check()
