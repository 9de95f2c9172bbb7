"""Days that are corrected in every way, rewritten and loaded again, beside a model of their rows.

Each command is meant to leave every id once, and in order. The model does not say which of them
are refused, only that a refusal changes nothing, and that its first advice then gives those rows.
"""

import itertools
import random
import re
from datetime import datetime, timedelta

import pyarrow.parquet as pq

DAYS, HOURS, ROWS = 3, 2, 4


def day_of(id):
    return id // (HOURS * ROWS)


class CorrectedDays:
    def __init__(self, desk, seed, rewrites_merged):
        self.rewrites_merged = rewrites_merged
        self.desk, self.random = desk, random.Random(seed)
        self.serials = itertools.count(1)
        self.prices = dict.fromkeys(range(DAYS * HOURS * ROWS), 0)
        self.files = {}  # The ids in each published file, as the table tells them.
        self.keeps_order = True
        self.history, self.log = [], []
        for day in range(DAYS):
            self.write_day("lake", day, 0)
        self.run("publish @ ./lake")

    def run(self, command, **options):
        self.log.append(command)
        return self.desk.run(command, **options)

    def write(self, name, prices):
        self.log.append(f"  {name}: {list(prices)}")
        times = [datetime(2026, 1, 5) + timedelta(hours=3 * id) for id in prices]
        self.desk.write(name, id=list(prices), ts=times, px=list(prices.values()))
        return prices

    def write_day(self, folder, day, px):
        prices = {}
        for hour in range(day * HOURS, (day + 1) * HOURS):
            ids = range(hour * ROWS, (hour + 1) * ROWS)
            prices |= self.write(f"{folder}/d{day}/{hour}.parquet", dict.fromkeys(ids, px))
        return prices

    def correction(self, ids, name=None):
        """The path to give, which is a file or its folder, and the new prices."""
        serial = next(self.serials)
        path = f"in{serial}/{name or f'fix{serial}.parquet'}"
        given = self.random.choice([f"./{path} --base ./in{serial}", f"./in{serial}"])
        return given, self.write(path, dict.fromkeys(ids, serial))

    def attempt(self, arguments, prices):
        """Returns the refusal, if there is one."""
        done = self.run(f"publish @ {arguments} --split-compacted", check=False)
        if done.returncode == 0:
            self.prices = self.prices | prices
            return None
        assert "rows_in_doubt" in done.stderr, done.stderr
        self.log.append("  refused")
        self.check()
        return done.stderr

    def upsert(self):
        first = self.random.randrange(0, len(self.prices), ROWS)
        scattered = self.random.sample(list(self.prices), self.random.randint(1, 3))
        given, prices = self.correction(
            self.random.choice([scattered, scattered, range(first, first + ROWS)[::-1]])
        )
        self.run(f"publish @ {given} --upsert-by id {self.random.choice(['--mark', '--no-mark'])}")
        self.prices = self.prices | prices

    def replace_end(self):
        """A file in the place of deleted rows follows the one that it cuts."""
        name = self.random.choice(sorted(self.files))
        ids = self.files[name]
        is_end_of_hour = ids == list(range(ids[0], ids[-1] + 1)) and ids[-1] % ROWS == ROWS - 1
        is_merged = name not in self.desk.run("files @ --names").stdout.split()
        self.keeps_order &= is_end_of_hour and not is_merged
        given, prices = self.correction(ids[-1:])
        command = f"publish @ {given} --delete-where id={ids[-1]}"
        if (done := self.run(command, check=False)).returncode == 0:
            self.prices = self.prices | prices
        else:
            assert "place_in_doubt" in done.stderr, done.stderr

    def replace(self):
        name = self.random.choice(sorted(self.files))
        given, prices = self.correction(self.files[name], self.random.choice([None, name]))
        basis = self.random.choice(["", f"--based-on {self.desk.token()}"])
        refusal = self.attempt(f"{given} --replace {name} {basis}", prices)
        assert not (basis and refusal), refusal

    def rewrite_exported(self):
        self.run(f"export @ ./{(out := f'out{next(self.serials)}')}")
        name = self.random.choice(sorted(self.files))
        found = sorted((self.desk.folder / out).rglob("*.parquet"))
        own = [p for p in found if re.fullmatch(rf"(\d+-)?{name.split('/')[-1]}", p.name)]
        if ids := own and pq.read_table(own[0])["id"].to_pylist():
            given, prices = self.correction(ids)
            basis = self.random.choice(["", f"--based-on {self.desk.token()}"])
            self.attempt(f"{given} --replace {name} {basis}", prices)

    def rewrite_merged(self):
        """By the merged file's own name. `_file` tells its rows only while there is no other."""
        stored = self.desk.run("files @ --names").stdout.split()
        merged = [name for name in stored if name not in self.files]
        ids = [id for name in self.files.keys() - stored for id in self.files[name]]
        if len(merged) == 1 and ids:
            given, prices = self.correction(sorted(ids))
            refusal = self.attempt(
                f"{given} --replace {merged[0]} --based-on {self.desk.token()}", prices
            )
            assert not refusal, refusal

    def reload(self):
        day, serial = self.random.randrange(DAYS), next(self.serials)
        prices = self.write_day(f"in{serial}", day, serial)
        command, removed = f"./in{serial} --replace d{day}/", set()
        while refusal := self.attempt(" --remove ".join([command, *sorted(removed)]), prices):
            named = set(re.findall(r"--remove[ =]([^ `]+)", refusal))
            assert named - removed, refusal
            removed |= named
        # The advice says that those files' rows of other days go too.
        lost = {id for name in removed for id in self.files.get(name, ()) if day_of(id) != day}
        if lost:
            self.prices = {id: px for id, px in self.prices.items() if id not in lost}
            self.check()
            self.history.pop()
            self.go_back(self.history[-1])

    def compact(self):
        self.run(f"compact @ {self.random.choice(['', '', '--max-row-groups 4', '--sort-by ts'])}")

    def go_back(self, state):
        token, self.prices, self.keeps_order = state
        self.run(f"rollback @ {token}")

    def rollback(self):
        self.go_back(self.random.choice(self.history))

    def check(self):
        rows = self.desk.rows("SELECT id, px, _file FROM @")
        found = [row[:2] for row in rows]
        assert (found if self.keeps_order else sorted(found)) == list(self.prices.items()), rows
        self.files = {}
        for id, _, name in rows:
            self.files.setdefault(name, []).append(id)
        self.history.append((self.desk.token(), self.prices, self.keeps_order))

    def step(self):
        steps = {self.upsert: 4, self.replace: 5, self.reload: 4, self.rewrite_exported: 2}
        steps |= {self.replace_end: 1.5, self.compact: 1.5, self.rollback: 0.5}
        if self.rewrites_merged:
            steps |= {self.rewrite_merged: 3 * self.keeps_order}
        self.random.choices(list(steps), list(steps.values()))[0]()
        self.check()
