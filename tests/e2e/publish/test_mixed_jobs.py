"""A month of jobs on a partitioned table, against a model of its rows in order.

Any change may be staged across any others. It then does just what it says, or is refused and does
nothing. LACUNA_SEQUENCES sets how many months are run.
"""

import itertools
import os
import random
from collections import namedtuple

import pytest

from support.desk import desk as desk
from support.erasing import assert_done_but_for_staged_files

Row = namedtuple("Row", "strike id px")
STRIKES = (97, 98, 97.5)


class Month:
    def __init__(self, desk, seed):
        self.desk, self.random, self.serials = desk, random.Random(seed), itertools.count()
        self.rows, self.staged, self.history = [], [], []

    def write(self, rows, above=""):
        top = f"./{next(self.serials)}"
        _, ids, prices = zip(*rows, strict=True)
        note = [self.random.choice([None, "odd"])] * len(rows)  # Parquet types then alternate.
        name = f"{top}/{above}strike={rows[0].strike}/{top}.parquet"
        self.desk.write(name, id=ids, px=prices, note=note)
        return top

    def fresh(self, strike):
        return [Row(strike, next(self.serials), next(self.serials)) for _ in range(3)]

    # Each change gives its arguments, a test for the rows of its scope, and the rows that it adds.
    def append(self):
        rows = self.fresh(self.random.choice(STRIKES))
        return self.write(rows), lambda row: False, rows

    def upsert(self):
        old = self.random.choice(self.rows)
        new = Row(self.random.choice([old.strike, old.strike, 97.5]), old.id, next(self.serials))
        folder = self.write([new], self.random.choice(["", "mon/"]))
        return f"{folder} --by-values --upsert-by strike,id", lambda row: row[:2] == new[:2], [new]

    def delete(self):
        old = self.random.choice(self.rows)
        keys = self.desk.write(f"{next(self.serials)}/strike={old.strike}/k.parquet", id=[old.id])
        return f"--delete-keys {keys} --mark", lambda row: row[:2] == old[:2], []

    def replace_folder(self):
        rows = self.fresh(strike := self.random.choice(STRIKES))
        flags = f"--replace strike={strike}/ --append"
        return f"{self.write(rows)} {flags}", lambda row: row.strike == strike, rows

    def replace_all(self):
        rows = self.fresh(97)
        return f"{self.write(rows)} --replace-all", lambda row: True, rows

    def apply(self, command, scope, added, seen):
        """`seen` are the table's rows when the change was made."""
        done = self.desk.run(command, check=False)
        print(command, done.stderr)
        then, now = set(filter(scope, seen)), set(filter(scope, self.rows))
        if done.returncode == 0:
            assert now == then if added else now <= then, "it undid a commit that it had not seen"
            corrections = {row[:2]: row for row in added}
            stay = [corrections.pop(row[:2], None) if scope(row) else row for row in self.rows]
            self.rows = [row for row in stay if row] + list(corrections.values())
        elif seen is self.rows:
            assert "mon/" in done.stderr, (
                "only a correction outside its folder stops a fresh change"
            )
        else:
            assert done.returncode == 1

    def change(self):
        kinds = {self.append: 4, self.replace_folder: 2, self.replace_all: 0.7}
        kinds |= {self.upsert: 4, self.delete: 2} if self.rows else {}
        arguments, scope, added = self.random.choices(list(kinds), list(kinds.values()))[0]()
        if not self.history or self.random.random() < 0.6:
            self.apply(f"publish @ {arguments}", scope, added, self.rows)
            return
        self.desk.publish(f"{arguments} --stage {(staged := f'./{next(self.serials)}.list')}")
        self.staged.append((f"commit {staged}", scope, added, self.rows))

    def commit(self):
        self.apply(*self.staged.pop(self.random.randrange(len(self.staged))))

    def upkeep(self):
        command = self.random.choice(["compact @", "compact @", "erase @"])
        assert_done_but_for_staged_files(self.desk.run(command, check=False))

    def rollback(self):
        token, rows = self.random.choice(self.history)
        self.desk.run(f"rollback @ {token}")
        self.rows = list(rows)

    def step(self):
        steps = {self.change: 8, self.commit: len(self.staged)}
        steps |= {self.upkeep: 2, self.rollback: 0.5} if self.history else {}
        self.random.choices(list(steps), list(steps.values()))[0]()
        assert self.desk.rows("SELECT strike, id, px FROM @") == self.rows
        self.history.append((self.desk.token(), self.rows))


@pytest.mark.parametrize("seed", range(int(os.environ.get("LACUNA_SEQUENCES", "3"))))
def test_a_command_that_succeeds_leaves_just_the_rows_that_were_meant(desk, seed):
    month = Month(desk, seed)
    for _ in range(40):
        month.step()
