"""Every ordinary job on a table of days, judged by a plain list of rows.

The list knows nothing of files, names or records: a job says which rows it means, and the table must
then have just those, in that order. No ordinary job may be refused. Any may be killed at any request
or lose its reply, and be run again. Any may be staged, or be overtaken by another publisher.
"""

import itertools
import random
import shutil
from collections import namedtuple
from datetime import datetime, timedelta

import pyarrow.parquet as pq

from support.erasing import assert_done_but_for_staged_files
from support.publishing import lose_token
from support.step_relay import held_at_step

Row = namedtuple("Row", "day id price")
GROWING = "open.parquet"


class Jobs:
    def __init__(self, desk, seed):
        self.desk, self.draw = desk, random.Random(seed)
        self.by_values, self.partitioned = seed % 2 == 0, seed % 4 < 2
        self.serials = itertools.count(1)
        self.rows, self.open_rows, self.log = [], [], []
        self.first_files = {}  # by day
        self.lake = desk.folder / "lake"
        self.rows += self.write_day("lake", next(self.serials))
        self.run("publish @ ./lake" + " --by-values" * self.by_values)

    def run(self, command):
        self.log.append(command)
        self.desk.run(command)

    def folder_of(self, day):
        return f"day={day}/" if self.partitioned else f"d{day}/"

    def write(self, name, rows):
        self.log.append(f"  {name}: {rows}")
        days, ids, prices = zip(*rows, strict=True)
        times = [datetime(2027, 1, 5) + timedelta(day) for day in days]
        columns = {"id": ids, "ts": times, "price": prices}
        self.desk.write(name, **columns, **({} if self.partitioned else {"day": days}))
        return rows

    def new_rows(self, day):
        return [Row(day, next(self.serials), 0) for _ in range(self.draw.randint(1, 4))]

    def write_day(self, top, day, rows=None):
        """In one file or two, under names that the day may or may not have had."""
        rows = rows or self.new_rows(day) + self.new_rows(day)
        shutil.rmtree(self.desk.folder / top / self.folder_of(day), ignore_errors=True)
        cut = self.draw.randint(1, len(rows))
        names = sorted(self.draw.sample("abcd", 2))
        if top != "bad":
            self.first_files[day] = f"{self.folder_of(day)}{names[0]}.parquet"
        for name, some in zip(names, (rows[:cut], rows[cut:]), strict=True):
            if some:
                self.write(f"{top}/{self.folder_of(day)}{name}.parquet", some)
        return rows

    def publish(self, arguments):
        command, way = f"publish @ {arguments}", self.draw.random()
        cluster, words = self.desk.cluster, self.desk.words(command)
        if way < 0.1:
            self.log.append(f"(loses its token) {command}")
            lose_token(cluster, *words)
        elif way < 0.3:
            # Its receipt is settled only after the token is printed, and a job then does not retry.
            only = self.draw.choice([None, "commit"])
            step = self.draw.randrange(2 if only else 24)
            self.log.append(f"(is killed at step {step} of {only}) {command}")
            with held_at_step(cluster, step, *words, only=only) as process:
                process.kill()
            if process.output:
                return
        elif way < 0.45:
            self.log.append(f"(is overtaken) {command}")
            with held_at_step(cluster, 0, *words, only="commit") as process:
                self.meanwhile(process.held)
            assert process.returncode == 0, process.errors
            return
        elif way < 0.6:
            self.run(f"{command} --stage ./list")
            self.meanwhile()
            command = "commit ./list"
        self.run(command)

    def meanwhile(self, is_in_time=True):
        if not is_in_time:  # The command had nothing to commit.
            return
        if self.draw.random() < 0.5:
            self.run("compact @")
        if self.draw.random() < 0.5 and not self.open_rows:
            day = next(self.serials)
            self.rows += self.write_day("other", day)
            self.run(f"publish @ ./other/{self.folder_of(day)} --base ./other")

    def days(self):
        return list(dict.fromkeys(row.day for row in self.rows))

    def rows_of(self, day):
        return [row for row in self.rows if row.day == day]

    def later_rows(self):
        """A day's first row is never deleted alone, so that the day has a place."""
        return [row for day in self.days() for row in self.rows_of(day)[1:]]

    def put_in_place(self, day, rows):
        first = self.rows.index(self.rows_of(day)[0])
        self.rows = self.rows[:first] + rows + [row for row in self.rows[first:] if row.day != day]

    def scope_of(self, day):
        if self.by_values and not self.partitioned:
            return f"--replace-where day={day}"
        return f"--replace {self.folder_of(day)}"

    def lake_job(self, flags=""):
        """Its growing file goes last, after any other new files."""
        self.publish(f"./lake {flags}" + f" --growing {GROWING}" * self.has_growing_file())

    def has_growing_file(self):
        return not self.by_values and not self.partitioned

    def add_day(self):
        rows = self.write_day("lake", next(self.serials))
        self.lake_job()
        self.rows += rows

    def run_idle(self):
        self.lake_job()

    def grow(self):
        if self.has_growing_file():
            day = self.open_rows[0].day if self.open_rows else next(self.serials)
            rows = self.write(f"lake/{GROWING}", self.open_rows + self.new_rows(day))
            self.lake_job()
            self.open_rows = rows

    def close(self):
        if rows := self.open_rows:
            (folder := self.lake / self.folder_of(rows[0].day)).mkdir()
            (self.lake / GROWING).rename(folder / "closed.parquet")
            self.first_files[rows[0].day] = f"{folder.name}/closed.parquet"
            self.lake_job()
            self.rows, self.open_rows = self.rows + rows, []

    def roll_window(self):
        if len(self.days()) > 2:
            old, rows = self.days()[0], self.write_day("lake", next(self.serials))
            if self.by_values and not self.partitioned:
                self.lake_job(f"--append --delete-where day={old}")
            else:
                self.lake_job(f"--append --remove {self.folder_of(old)}")
            self.rows = [row for row in self.rows if row.day != old] + rows

    def restate(self):
        day, price = self.draw.choice(self.days()), next(self.serials)
        old = self.rows_of(day)
        rows = [row._replace(price=price) for row in self.draw.sample(old, (len(old) + 1) // 2)]
        rows = self.write_day("lake", day, rows + self.new_rows(day))
        paths = self.draw.choice(["./lake", f"./lake/{self.folder_of(day)} --base ./lake"])
        self.publish(f"{paths} {self.scope_of(day)}")
        self.put_in_place(day, rows)

    def rewrite(self):
        day, top = self.draw.choice(self.days()), f"out{next(self.serials)}"
        rows = [row._replace(price=row.price + next(self.serials)) for row in self.rows_of(day)]
        rows = self.write_day(top, day, rows[::-1])
        self.publish(f"./{top} {self.scope_of(day)} --based-on {self.desk.token()}")
        self.put_in_place(day, rows)

    def add_late_day(self):
        first = self.rows_of(self.draw.choice(self.days()))[0]
        name = self.first_files[first.day]
        day = next(self.serials)
        rows = self.write_day("lake", day)
        self.publish(f"./lake/{self.folder_of(day)} --base ./lake --before {name}")
        self.rows[self.rows.index(first) : self.rows.index(first)] = rows

    def upsert(self):
        """Of scattered rows, or of all the rows of a day and perhaps of the next."""
        if not self.by_values:
            return
        price, first = next(self.serials), self.draw.randrange(len(self.days()))
        old = self.draw.sample(self.rows, min(len(self.rows), 3))
        if self.draw.random() < 0.4:
            days = self.days()[first : first + self.draw.randint(1, 2)]
            old = [row for row in self.rows if row.day in days]
            self.draw.shuffle(old)
        fixed = {row: row._replace(price=price) for row in old}
        late = self.new_rows(self.draw.choice(self.days()))[: self.draw.randint(0, 1)]
        rows = [*fixed.values(), *late]
        for day in {row.day for row in rows} if self.partitioned else ():
            self.write(f"fixes/day={day}/{price}.parquet", [row for row in rows if row.day == day])
        if not self.partitioned:
            self.write(f"fixes/{price}.parquet", rows)
        self.publish(f"./fixes --upsert-by id --append {self.draw.choice(['--mark', '--no-mark'])}")
        self.rows = [fixed.get(row, row) for row in self.rows] + late

    def delete(self):
        if old := self.later_rows():
            row = self.draw.choice(old)
            self.publish(f"--delete-where id={row.id} {self.draw.choice(['--mark', '--no-mark'])}")
            self.rows.remove(row)

    def undo(self):
        """A restatement is rolled back, and its files are thrown away."""
        token, day, top = self.desk.token(), self.draw.choice(self.days()), "bad"
        self.write_day(top, day)
        self.run(f"publish @ ./{top}/{self.folder_of(day)} --base ./{top} {self.scope_of(day)}")
        self.run(f"rollback @ {token}")

    def tidy(self):
        command = self.draw.choice(["compact @", "compact @ --max-row-groups 4", None])
        if command:
            self.run(command)
        else:
            self.log.append("erase @")
            assert_done_but_for_staged_files(self.desk.run("erase @", check=False))

    def export(self):
        self.run(f"export @ ./{(top := f'export{next(self.serials)}')}")
        exported = pq.read_table(self.desk.folder / top, columns=["id"])["id"].to_pylist()
        assert sorted(exported) == sorted(row.id for row in self.rows + self.open_rows)
        self.run(f"publish {self.desk.table}_copy ./{top} --replace-all")
        assert self.desk.rows("SELECT day, id, price FROM @_copy") == self.rows + self.open_rows

    def step(self):
        steps = {self.add_day: 3, self.run_idle: 1, self.grow: 2, self.close: 1, self.restate: 3}
        steps |= {self.roll_window: 1, self.rewrite: 1, self.add_late_day: 1, self.upsert: 4}
        steps |= {self.delete: 1, self.undo: 1, self.tidy: 2, self.export: 0.5}
        self.draw.choices(list(steps), list(steps.values()))[0]()
        assert self.desk.rows("SELECT day, id, price FROM @") == self.rows + self.open_rows
