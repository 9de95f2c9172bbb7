"""Random sequences of commands in which equal bytes keep coming back, against a model of the rows.

LACUNA_SEQUENCES sets how many are run.
"""

import os
import random
import shutil

import pytest

from support.publishing import listing, write
from support.sequences.lake_job import LakeJob

HOURS = range(4)
STEPS = 30


def rows_of(hour):
    return [hour * 10 + i for i in (2, 0, 3, 1)]


class Walk:
    """Hours come by name, under either of two names. None may ever be there twice."""

    def __init__(self, cluster, folder, seed):
        self.cluster, self.folder, self.random = cluster, folder, random.Random(seed)
        self.table = f"walk{seed}"
        self.log = []
        self.begin()

    def begin(self):
        self.files = {}  # the rows under each name that was published
        self.synced = False
        self.history = []
        self.change(*self.hours_as_files(self.some(HOURS)))

    def run(self, command, *arguments):
        self.log.append(" ".join(map(str, (command, *arguments))).replace(f"{self.folder}/", ""))
        return self.cluster.run(command, self.table, *arguments).stdout.strip()

    def change(self, *arguments):
        if self.random.random() < 0.7:
            self.run("publish", *arguments)
        else:
            self.run("publish", *arguments, "--stage", self.folder / "list")
            self.cluster.run("commit", self.folder / "list")

    def some(self, items):
        items = sorted(items)
        return self.random.sample(items, self.random.randint(1, len(items)))

    def file(self, name, rows):
        return write(self.folder / name, id=list(rows), v=[f"v{row}" for row in rows])

    def hours_as_files(self, hours, folder=""):
        self.files = {f"h{h}.parquet": rows_of(h) for h in hours}
        return [self.file(folder + name, rows) for name, rows in self.files.items()]

    def rows(self):
        return sorted(row for rows in self.files.values() for row in rows)

    def publish(self):
        """An hour that the table lacks goes in or is refused, and one that it has never goes in."""
        hour = self.random.choice(HOURS)
        name = f"{self.random.choice('hk')}{hour}.parquet"
        path, is_held = self.file(name, rows_of(hour)), hour in {row // 10 for row in self.rows()}
        try:
            self.change(path)
        except RuntimeError as error:
            assert "rows_in_doubt" in str(error) or "name_in_use" in str(error)
            if is_held or name in self.files:
                return
            self.change(path, "--allow-duplicates")
        if not is_held and name not in self.files:
            self.files[name] = rows_of(hour)

    def remove(self):
        """A re-sort may have moved rows between names, and these are meant as they are stored."""
        gone = self.some(self.files)[:2]
        self.change(*(f"--remove={name}" for name in gone), "--allow-duplicates")
        self.files = {name: rows for name, rows in self.files.items() if name not in gone}

    def replace_all(self):
        self.change(*self.hours_as_files(self.some(HOURS)), "--replace-all")
        self.synced = False

    def resort(self):
        rows, prefix = self.rows(), self.random.choice("hsx")
        self.files = {}
        for row in rows:
            number = row % 2 if prefix == "x" else row // 10
            self.files.setdefault(f"{prefix}{number}.parquet", []).append(row)
        paths = [self.file(f"out/{name}", rows) for name, rows in self.files.items()]
        self.change(*paths, "--replace-all", "--based-on", self.history[-1][0])
        self.synced = False

    def compact(self):
        self.run("compact", *self.random.choice([[], ["--sort-by=id"], ["--sort-by=id DESC"]]))

    def set_order(self):
        self.run("publish", self.random.choice(["--sort-by=id", "--sort-by=id DESC", "--no-sort"]))

    def delete(self):
        if self.synced:
            return
        low = self.random.choice(self.rows())
        high = low + self.random.choice([0, 1, 12])
        self.change(f"--delete-where=id BETWEEN {low} AND {high}")
        left = {n: [r for r in rows if not low <= r <= high] for n, rows in self.files.items()}
        self.files = {name: rows for name, rows in left.items() if rows}

    def rollback(self):
        token, files, self.synced = self.random.choice(self.history)
        self.run("rollback", token)
        self.files = dict(files)

    def drop(self):
        self.run("drop")
        self.begin()

    def rename(self):
        name = listing(self.cluster, "schema", self.table)["columns"][1]["name"]
        self.change(f"--rename-column={name}=v{len(self.log)}")

    def sync(self):
        shutil.rmtree(self.folder / "source", ignore_errors=True)
        self.hours_as_files(self.some(HOURS), "source/")
        self.run("sync", self.folder / "source", "--take-over")
        self.synced = True

    def step(self):
        steps = {self.publish: 5, self.replace_all: 0.5, self.drop: 0.3, self.sync: 0.7}
        steps |= {self.rollback: 1, self.rename: 0.5, self.set_order: 0.7}
        if self.files:
            steps |= {self.resort: 6, self.remove: 2, self.compact: 3, self.delete: 1}
        self.random.choices(list(steps), list(steps.values()))[0]()

    def check(self):
        answer = self.cluster.host.query(f"FROM {self.table} ORDER BY id")
        assert answer["rows"] == [[row, f"v{row}"] for row in self.rows()]
        self.history.append((answer["versions"][self.table], dict(self.files), self.synced))


@pytest.mark.parametrize("seed", range(int(os.environ.get("LACUNA_SEQUENCES", "3"))))
def test_no_row_is_lost_or_doubled(shared_cluster, tmp_path, seed):
    walk = Walk(shared_cluster, tmp_path, seed)
    try:
        walk.check()
        for _ in range(STEPS):
            walk.step()
            walk.check()
    finally:
        print("\n".join(walk.log))


@pytest.mark.parametrize("seed", range(int(os.environ.get("LACUNA_SEQUENCES", "3"))))
def test_every_command_on_a_partitioned_folder_has_its_one_outcome(shared_cluster, tmp_path, seed):
    job = LakeJob(shared_cluster, tmp_path, seed)
    try:
        job.grow()
        job.check()
        for _ in range(STEPS):
            job.step()
    finally:
        print("\n".join(job.log))
