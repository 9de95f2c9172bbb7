"""Random corrections, upkeep and late commits, against a model of the rows in order.

LACUNA_SEQUENCES sets how many are run.
"""

import itertools
import os
import random
from collections import namedtuple

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.desk import desk as desk
from support.erasing import assert_done_but_for_staged_files
from support.sequences.corrected_days import CorrectedDays

STEPS = 40
# A row stands in the file `home`, and is stored in `file`.
Row = namedtuple("Row", "file key serial place home")


class Books:
    """A correction has the `place` of its old row, so a re-sort by that keeps the table's order."""

    def __init__(self, cluster, folder, seed):
        self.cluster, self.folder, self.random = cluster, folder, random.Random(seed)
        self.table = f"books{seed}"
        self.serials = itertools.count()
        self.rows = []
        self.corrections = frozenset()  # each a file, and one that replaced some of its rows
        self.history = []
        self.staged = []  # for each list, what to do about committing it
        self.log = []

    def run(self, *arguments, **options):
        self.log.append(" ".join(map(str, arguments)).replace(f"{self.folder}/", ""))
        return self.cluster.run(*arguments, **options)

    def rows_of(self, name):
        return [row for row in self.rows if row.file == name]

    def path(self, suffix):
        return self.folder / f"{next(self.serials)}{suffix}"

    def write(self, rows):
        columns = {name: [getattr(row, name) for row in rows] for name in Row._fields[1:4]}
        pq.write_table(pa.table(columns), path := self.folder / rows[0].file, row_group_size=4)
        return path

    def new_keys(self, most):
        return [next(self.serials) for _ in range(self.random.randint(1, most))]

    def old_keys(self):
        keys = [row.key for row in self.rows]
        if self.random.random() < 0.7:
            return self.random.sample(keys, min(len(keys), self.random.randint(1, 3)))
        first = self.random.randrange(len(keys))
        return keys[first : first + self.random.randint(2, 9)]

    def take_out(self, keys):
        self.rows = [row for row in self.rows if row.key not in keys]

    def change(self, arguments, apply, refusal):
        """Publishes now, or stages for some later step. `refusal` gives its reason then, if any."""
        if self.random.random() < 0.65:
            self.attempt(["publish", self.table, *arguments], apply, refusal)
            return
        self.run("publish", self.table, *arguments, "--stage", staged := self.path(".list"))
        self.staged.append((["commit", staged], apply, refusal))

    def commit(self):
        self.attempt(*self.staged.pop(self.random.randrange(len(self.staged))))

    def attempt(self, command, apply, refusal):
        if reason := refusal():
            assert reason in self.run(*command, check=False).stderr
        else:
            self.run(*command)
            apply()

    def is_corrected(self, name):
        later = (new for old, new in self.corrections if old == name)
        return any(self.rows_of(new) or self.is_corrected(new) for new in later)

    def end_file(self, name, arguments, apply, is_as_seen):
        """Its corrections stay only if that is allowed, and then stand by themselves."""
        allowed = ["--allow-duplicates"] * (len(self.log) % 2)

        def release():
            apply()
            self.corrections -= {pair for pair in self.corrections if allowed and pair[0] == name}

        def refusal():
            if not is_as_seen():
                return "file_replaced"
            return not allowed and self.is_corrected(name) and "rows_in_doubt"

        self.change([*arguments, "--split-compacted", *allowed], release, refusal)

    def means(self):
        return self.random.choices([[], ["--mark"], ["--no-mark"]], [4, 5, 1])[0]

    def add(self, keys, *flags):
        # Places must rise with the order, so files are not staged.
        name, old, new = self.path(".parquet").name, {row.key: row for row in self.rows}, {}
        for key in self.random.sample(keys, len(keys)):
            serial = next(self.serials)
            row = old.get(key, Row(name, key, serial, serial, name))
            new[key] = row._replace(file=name, serial=serial)
        self.run("publish", self.table, self.write(list(new.values())), *flags)
        self.corrections |= {(old[key].file, name) for key in keys if key in old}
        self.rows = [new.pop(row.key, row) for row in self.rows] + list(new.values())

    def append(self):
        self.add(self.new_keys(24))

    def upsert(self):
        self.add(self.old_keys() + self.new_keys(3)[1:], "--upsert-by=key", *self.means())

    def delete(self):
        keys = self.old_keys()
        (listed := self.path(".csv")).write_text("\n".join(map(str, ["key", *keys])))
        choice = self.random.choice([f"--delete-where=key IN {keys}", f"--delete-keys={listed}"])
        seen = set(self.rows)

        def refusal():
            return any(row.key in keys for row in set(self.rows) - seen) and "table_changed"

        self.change([choice, *self.means()], lambda: self.take_out(keys), refusal)

    def remove(self):
        name = self.random.choice(self.rows).file

        def apply():
            self.take_out({row.key for row in self.rows_of(name)})

        self.end_file(name, [f"--remove={name}"], apply, lambda: self.rows_of(name))

    def replace(self):
        name, heir = self.random.choice(self.rows).file, self.path(".parquet").name
        seen = self.rows_of(name)
        new = {row: row._replace(file=heir, serial=next(self.serials)) for row in seen}
        if any(row.home == name != row.file for row in self.rows):
            self.replace_corrected(name, list(new.values()))
            return
        new = {
            old: row._replace(home=heir) if row.home == name else row for old, row in new.items()
        }

        def apply():
            self.rows = [new.get(row, row) for row in self.rows]

        arguments = [self.write(list(new.values())), f"--replace={name}"]
        self.end_file(name, arguments, apply, lambda: self.rows_of(name) == seen)

    def replace_corrected(self, name, new):
        """Corrections that stay leave the order of `place`, so it is undone once it is checked."""
        command = ["publish", self.table, self.write(new), f"--replace={name}", "--split-compacted"]
        if self.is_corrected(name):
            assert "rows_in_doubt" in self.run(*command, check=False).stderr
        self.run(*command, "--allow-duplicates")
        found = self.cluster.host.rows(f"SELECT _file, key, serial FROM {self.table}")
        staying = [row for row in self.rows if row.file != name]
        found.sort(key=lambda row: row[0] == new[0].file)
        assert found == [list(row[:3]) for row in staying + new]
        self.run("rollback", self.table, self.history[-1][0])
        self.staged = []

    def compact(self):
        flags = [[], ["--max-row-groups=12"], ["--sort-by=place"], ["--sort-by=place // 50"]]
        sizes = [[], ["--max-size=4K"]]
        self.run("compact", self.table, *self.random.choice(flags), *self.random.choice(sizes))

    def erase(self):
        assert_done_but_for_staged_files(self.run("erase", self.table, check=False))

    def rollback(self):
        token, self.rows, self.corrections = self.random.choice(self.history)
        self.run("rollback", self.table, token)
        self.staged = []

    def export(self):
        self.run("export", self.table, out := self.path(""))
        exported = [tuple(row.values()) for row in pq.read_table(out).to_pylist()]
        assert exported == [row[1:4] for row in self.rows]

    def step(self):
        steps = {self.append: 4, self.commit: 2 * len(self.staged)}
        if self.rows:
            steps |= {self.upsert: 4, self.delete: 5, self.remove: 0.7, self.replace: 3}
            steps |= {self.compact: 3, self.erase: 1, self.rollback: 1, self.export: 1}
        self.random.choices(list(steps), list(steps.values()))[0]()
        answer = self.cluster.host.query(f"SELECT _file, key, serial, place FROM {self.table}")
        assert answer["rows"] == [list(row[:4]) for row in self.rows]
        assert self.cluster.host.rows(f"SELECT count(*) FROM {self.table}") == [[len(self.rows)]]
        self.history.append((answer["versions"][self.table], self.rows, self.corrections))


@pytest.mark.parametrize("seed", range(int(os.environ.get("LACUNA_SEQUENCES", "3"))))
def test_no_deleted_row_returns_and_no_other_is_lost(shared_cluster, tmp_path, seed):
    books = Books(shared_cluster, tmp_path, seed)
    try:
        for _ in range(STEPS):
            books.step()
    finally:
        print("\n".join(books.log))


@pytest.mark.parametrize("seed", range(int(os.environ.get("LACUNA_SEQUENCES", "3"))))
@pytest.mark.parametrize("rewrites_merged", [False, True])
def test_days_keep_each_row_once_and_in_order_through_every_kind_of_correction(
    desk, seed, rewrites_merged
):
    days = CorrectedDays(desk, seed, rewrites_merged)
    try:
        days.check()
        for _ in range(STEPS):
            days.step()
    finally:
        print("\n".join(days.log))
