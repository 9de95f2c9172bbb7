"""Random corrections, upkeep and late commits, against a model of each file's rows, in order.

LACUNA_SEQUENCES sets how many are run.
"""

import itertools
import os
import random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

STEPS = 40


class Books:
    """A row is its key and a serial number. A re-sort by that number keeps the table's order."""

    def __init__(self, cluster, folder, seed):
        self.cluster, self.folder, self.random = cluster, folder, random.Random(seed)
        self.table = f"books{seed}"
        self.serials = itertools.count()
        self.files = {}  # by the name that each was published under
        self.history = []
        self.staged = []  # for each list, what to do about committing it
        self.log = []

    def run(self, *arguments, **options):
        self.log.append(" ".join(map(str, arguments)).replace(f"{self.folder}/", ""))
        return self.cluster.run(*arguments, **options)

    def rows(self):
        return [row for rows in self.files.values() for row in rows]

    def path(self, suffix):
        return self.folder / f"{next(self.serials)}{suffix}"

    def write(self, rows):
        keys, serials = zip(*rows, strict=True)
        path = self.path(".parquet")
        pq.write_table(pa.table({"key": keys, "serial": serials}), path, row_group_size=4)
        return path

    def new_keys(self, most):
        return [next(self.serials) for _ in range(self.random.randint(1, most))]

    def old_keys(self):
        keys = [key for key, _ in self.rows()]
        if self.random.random() < 0.7:
            return self.random.sample(keys, min(len(keys), self.random.randint(1, 3)))
        first = self.random.randrange(len(keys))
        return keys[first : first + self.random.randint(2, 9)]

    def take_out(self, keys):
        left = {n: [row for row in rows if row[0] not in keys] for n, rows in self.files.items()}
        self.files = {name: rows for name, rows in left.items() if rows}

    def change(self, arguments, apply, applies=lambda: True):
        """Publishes now, or stages for some later step."""
        if self.random.random() < 0.65:
            self.run("publish", self.table, *arguments)
            apply()
            return
        self.run("publish", self.table, *arguments, "--stage", staged := self.path(".list"))
        self.staged.append((staged, apply, applies))

    def commit(self):
        staged, apply, applies = self.staged.pop(self.random.randrange(len(self.staged)))
        if applies():
            self.run("commit", staged)
            apply()
        else:
            assert "file_replaced" in self.run("commit", staged, check=False).stderr

    def means(self):
        return self.random.choices([[], ["--mark"], ["--no-mark"]], [4, 5, 1])[0]

    def add(self, keys, *flags):
        # Serial numbers must rise with the order, so files are not staged.
        rows = [(key, next(self.serials)) for key in keys]
        self.run("publish", self.table, path := self.write(rows), *flags)
        self.take_out(keys)
        self.files[path.name] = rows

    def append(self):
        self.add(self.new_keys(24))

    def upsert(self):
        self.add(self.old_keys() + self.new_keys(3)[1:], "--upsert-by=key", *self.means())

    def delete(self):
        keys = self.old_keys()
        (listed := self.path(".csv")).write_text("\n".join(map(str, ["key", *keys])))
        choice = self.random.choice([f"--delete-where=key IN {keys}", f"--delete-keys={listed}"])
        self.change([choice, *self.means()], lambda: self.take_out(keys))

    def remove(self):
        name = self.random.choice(list(self.files))
        flags = [f"--remove={name}", "--split-compacted"]
        self.change(flags, lambda: self.files.pop(name), lambda: name in self.files)

    def replace(self):
        name, seen = self.random.choice(list(self.files.items()))
        rows = [(next(self.serials), serial) for _, serial in seen]
        path = self.write(rows)

        def apply():
            places = self.files.items()
            self.files = dict((path.name, rows) if n == name else (n, old) for n, old in places)

        flags = [path, f"--replace={name}", "--split-compacted"]
        self.change(flags, apply, lambda: self.files.get(name) == seen)

    def compact(self):
        flags = [[], ["--max-row-groups=12"], ["--sort-by=serial"]]
        self.run("compact", self.table, *self.random.choice(flags))

    def erase(self):
        self.run("erase", self.table)

    def rollback(self):
        token, files = self.random.choice(self.history)
        self.run("rollback", self.table, token)
        self.files, self.staged = dict(files), []

    def export(self):
        self.run("export", self.table, out := self.path(""))
        assert [tuple(row.values()) for row in pq.read_table(out).to_pylist()] == self.rows()

    def step(self):
        steps = {self.append: 4, self.commit: 2 * len(self.staged)}
        if self.files:
            steps |= {self.upsert: 4, self.delete: 5, self.remove: 0.7, self.replace: 3}
            steps |= {self.compact: 3, self.erase: 1, self.rollback: 1, self.export: 1}
        self.random.choices(list(steps), list(steps.values()))[0]()
        answer = self.cluster.host.query(f"SELECT _file, key, serial FROM {self.table}")
        assert answer["rows"] == [[n, *row] for n, rows in self.files.items() for row in rows]
        assert self.cluster.host.rows(f"SELECT count(*) FROM {self.table}") == [[len(self.rows())]]
        self.history.append((answer["versions"][self.table], dict(self.files)))


@pytest.mark.parametrize("seed", range(int(os.environ.get("LACUNA_SEQUENCES", "3"))))
def test_no_deleted_row_returns_and_no_other_is_lost(shared_cluster, tmp_path, seed):
    books = Books(shared_cluster, tmp_path, seed)
    try:
        for _ in range(STEPS):
            books.step()
    finally:
        print("\n".join(books.log))
