"""A team keeps a table from a partitioned folder. Every command has one right outcome."""

import random
import shutil
from dataclasses import dataclass, field, replace
from datetime import datetime, timedelta

from support.publishing import refusal, write

DAYS_A_FOLDER = 4  # A compaction merges only files of one folder.


@dataclass(frozen=True)
class Day:
    """One day's file, as the folder has it and the table should."""

    revision: int
    name: str | None  # In the table, unless it has been taken out.
    deleted: frozenset = frozenset()
    returned: int = 0  # The step that last published the same bytes again.


@dataclass(frozen=True)
class State:
    column: str = "dt"
    days: dict = field(default_factory=dict)

    def having(self, number, day):
        return replace(self, days=self.days | {number: day})

    def name_of(self, number):
        return f"{self.column}={number // DAYS_A_FOLDER}/{number}.parquet"

    def ids_of(self, number):
        return [number * 1000 + self.days[number].revision * 10 + row for row in range(3)]

    @property
    def held(self):
        return [number for number, day in self.days.items() if day.name]

    @property
    def rows(self):
        ids = ((number, id) for number in self.held for id in self.ids_of(number))
        return sorted([n // DAYS_A_FOLDER, id] for n, id in ids if id not in self.days[n].deleted)


class LakeJob:
    def __init__(self, cluster, folder, seed):
        self.cluster, self.folder, self.draw = cluster, folder, random.Random(seed)
        self.table, self.lake = f"lake_job{seed}", folder / "lake"
        self.state = State()
        self.history = {}  # The state of each version that has not expired, by its token.
        self.ids, self.log = [], []
        self.serial = self.revisions = 0
        self.has_deleted = False
        self.mixed = set()  # The versions since which rows were deleted, or may have come back.

    def path(self, number):
        return self.lake / self.state.name_of(number)

    def become(self, state):
        self.state = state
        shutil.rmtree(self.lake, ignore_errors=True)
        for number in state.days:
            times = [datetime(2027, 1, 1) + timedelta(number, hours=hour) for hour in (9, 12, 17)]
            write(self.path(number), ts=times, id=state.ids_of(number))

    def run(self, *arguments):
        self.log.append(" ".join(map(str, arguments)).replace(f"{self.folder}/", ""))
        return self.cluster.run(*arguments).stdout.strip()

    def stage(self, name, *arguments):
        self.run("publish", self.table, *arguments, "--stage", self.folder / name)
        return self.folder / name

    def publish(self, *arguments):
        """At once or through a list. One that is named is then retried."""
        command = ["publish", self.table, *arguments]
        if self.draw.random() < 0.3:
            command = ["commit", self.stage("list", *arguments)]
        if self.draw.random() < 0.6:
            self.run(*command)
            return
        command.append(f"--id=step-{len(self.log)}")
        token = self.run(*command)
        if token not in self.history:
            self.ids.append(command[-1])
            assert self.run(*command) == token, "a retry gives the first run's token"

    def named(self, number):
        return self.path(number), "--base", self.lake

    def basis(self):
        return ["--based-on", list(self.history)[-1]] * (self.draw.random() < 0.6)

    def new_day(self):
        self.serial += 1
        self.become(self.state.having(self.serial, Day(0, self.state.name_of(self.serial))))
        return self.serial

    def removal(self, number, flag="remove"):
        return (f"--{flag}={self.state.days[number].name}",)

    def grow(self):
        self.new_day()
        self.publish(self.lake)

    def correct(self, number):
        removal = self.removal(number, self.draw.choice(["remove", "replace"]))
        name = self.state.days[number].name
        revision = self.revisions = self.revisions + 1
        self.become(self.state.having(number, Day(revision, self.state.name_of(number))))
        self.log.append(f"(day {number} changes in the folder)")
        assert "name_in_use" in refusal(self.cluster, "publish", self.table, self.lake)
        # After a rename of the column, the folder's name for the file is no longer the table's.
        if name == self.state.name_of(number):
            files = self.draw.choice([[self.lake], self.named(number)])
        else:
            files, removal = [*self.named(number), "--keep-name"], [f"--replace={name}"]
            self.state = self.state.having(number, Day(revision, name))
        self.publish(*files, *removal, *self.basis())

    def returned(self, number):
        revision = self.state.days[number].revision
        return Day(revision, self.state.name_of(number), returned=len(self.log))

    def take_out(self, number):
        self.state = self.state.having(number, replace(self.state.days[number], name=None))

    def remove(self, number):
        self.publish(*self.removal(number))
        self.take_out(number)

    def roll_window(self, number):
        """The day that leaves is sometimes wanted back."""
        basis = self.basis()
        new = self.named(self.new_day())
        stated = self.draw.choice([[self.lake, "--append"], [*new, "--append"]])
        self.publish(*stated, *self.removal(number), *basis)
        self.take_out(number)
        if self.draw.random() < 0.5:
            self.check()
            command = ("publish", self.table, *self.named(number))
            assert "rows_in_doubt" in refusal(self.cluster, *command)
            self.publish(*self.named(number), "--allow-duplicates")
            whole = self.returned(number)
            self.state = self.state.having(number, whole)

    def delete(self, number):
        day, ids = self.state.days[number], self.state.ids_of(number)
        gone = self.draw.sample(ids, self.draw.choice([1, 1, 3]))
        self.publish(f"--delete-where=id IN ({', '.join(map(str, gone))})")
        self.has_deleted = True
        self.mixed |= set(self.history)
        self.state = self.state.having(number, replace(day, deleted=day.deleted | set(gone)))
        if self.state.days[number].deleted == set(ids):
            self.take_out(number)

    def restore(self, number):
        name = self.state.days[number].name
        self.publish(*self.named(number), f"--replace={name}", "--keep-name")
        self.state = self.state.having(number, replace(self.returned(number), name=name))

    def commit_two_lists(self, number):
        """Only the new day's may double rows."""
        copies = self.folder / "copies"
        shutil.rmtree(copies, ignore_errors=True)
        copy = copies / self.state.name_of(number).replace(".parquet", "-copy.parquet")
        copy.parent.mkdir(parents=True)
        shutil.copy(self.path(number), copy)
        fresh = self.stage("fresh", *self.named(self.new_day()), "--allow-duplicates")
        assert "rows_in_doubt" in refusal(self.cluster, "commit", self.stage("copy", copies), fresh)
        self.run("commit", fresh)

    def reuse_an_id(self, number):
        if self.ids:
            change = self.draw.choice([self.removal(number), ["--sort-by=id"]])
            command = ("publish", self.table, *change, self.draw.choice(self.ids), "--no-spread")
            self.log.append(" ".join(command))
            assert "choose another --id" in refusal(self.cluster, *command)

    def rename(self):
        column = f"day{len(self.log)}"
        self.publish(f"--rename-column={self.state.column}={column}")
        self.become(replace(self.state, column=column))

    def compact(self):
        self.run("compact", self.table)

    def roll_back(self):
        token = self.draw.choice(list(self.history))
        self.run("rollback", self.table, token)
        self.become(self.history[token])
        self.mixed |= set(self.history) if self.has_deleted else set()

    def expire(self):
        self.run("expire", self.table, "--older-than=0", "--keep-last=1")
        self.history = dict(list(self.history.items())[-1:])

    def step(self):
        plain = {self.grow: 5, self.rename: 1, self.compact: 2, self.roll_back: 1, self.expire: 0.5}
        of_a_day = {self.correct: 3, self.remove: 1, self.roll_window: 1.5, self.delete: 2}
        of_a_day |= {self.restore: 1.5, self.commit_two_lists: 1, self.reuse_an_id: 1}
        steps = plain | (of_a_day if self.state.held else {})
        step = self.draw.choices(list(steps), list(steps.values()))[0]
        step(*([self.draw.choice(self.state.held)] if step in of_a_day else []))
        self.check()

    def check(self):
        columns = f"{self.state.column}, id"
        reply = self.cluster.host.query(f"SELECT {columns} FROM {self.table} ORDER BY ALL")
        assert reply["rows"] == self.state.rows, "the table has just the rows that were meant"
        if self.history:
            token, earlier = self.draw.choice(list(self.history.items()))
            try:
                added = self.cluster.host.rows(
                    f"SELECT {columns} FROM rows_since('{self.table}', '{token}')"
                )
                assert all(row in earlier.rows or row in added for row in self.state.rows)
                assert all(row in self.state.rows for row in added)
                changed = {n for n, day in self.state.days.items() if earlier.days.get(n) != day}
                assert token in self.mixed or {id // 1000 for _, id in added} <= changed
            except RuntimeError as error:
                assert "can no longer be told" in str(error) and token in self.mixed, error
        self.history[reply["versions"][self.table]] = self.state
