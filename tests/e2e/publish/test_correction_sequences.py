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
        self.corrections = frozenset()  # each a file, and one that replaced some of its rows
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
        return any(new in self.files or self.is_corrected(new) for new in later)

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
        # Serial numbers must rise with the order, so files are not staged.
        rows = [(key, next(self.serials)) for key in keys]
        self.run("publish", self.table, path := self.write(rows), *flags)
        cut = (name for name, old in self.files.items() if any(key in keys for key, _ in old))
        self.corrections |= {(name, path.name) for name in cut}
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
        seen = set(self.rows())

        def refusal():
            return any(key in keys for key, _ in set(self.rows()) - seen) and "table_changed"

        self.change([choice, *self.means()], lambda: self.take_out(keys), refusal)

    def remove(self):
        name = self.random.choice(list(self.files))
        self.end_file(
            name, [f"--remove={name}"], lambda: self.files.pop(name), lambda: name in self.files
        )

    def replace(self):
        name, seen = self.random.choice(list(self.files.items()))
        rows = [(next(self.serials), serial) for _, serial in seen]
        path = self.write(rows)

        def apply():
            places = self.files.items()
            self.files = dict((path.name, rows) if n == name else (n, old) for n, old in places)

        self.end_file(
            name, [path, f"--replace={name}"], apply, lambda: self.files.get(name) == seen
        )

    def compact(self):
        flags = [[], ["--max-row-groups=12"], ["--sort-by=serial"]]
        self.run("compact", self.table, *self.random.choice(flags))

    def erase(self):
        self.run("erase", self.table)

    def rollback(self):
        token, files, self.corrections = self.random.choice(self.history)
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
        self.history.append((answer["versions"][self.table], dict(self.files), self.corrections))


@pytest.mark.parametrize("seed", range(int(os.environ.get("LACUNA_SEQUENCES", "3"))))
def test_no_deleted_row_returns_and_no_other_is_lost(shared_cluster, tmp_path, seed):
    books = Books(shared_cluster, tmp_path, seed)
    try:
        for _ in range(STEPS):
            books.step()
    finally:
        print("\n".join(books.log))
