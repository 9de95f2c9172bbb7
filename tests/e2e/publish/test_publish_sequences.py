"""Random sequences of commands in which equal bytes keep coming back, against a model of the rows.

LACUNA_SEQUENCES sets how many are run.
"""

import os
import random
import shutil
from dataclasses import dataclass, replace

import pytest

from support.publishing import listing, names, write
from support.sequences.lake_job import LakeJob

HOURS = range(4)
STEPS = 30


def rows_of(hour):
    return [hour * 10 + i for i in (2, 0, 3, 1)]


@dataclass(frozen=True)
class File:
    rows: tuple
    # A re-sort does not say which output has which hour's rows, so each stands for all its hours.
    hours: frozenset
    resorted: bool = False


class Walk:
    def __init__(self, cluster, folder, seed):
        self.cluster, self.folder, self.random = cluster, folder, random.Random(seed)
        self.table = f"walk{seed}"
        self.log = []
        self.begin()

    def begin(self):
        self.files = {}  # by the name that each was published under
        self.synced = False
        self.emptied = frozenset()  # the hours of files that lost their last rows to a deletion
        self.deleted = frozenset()  # those of them that no re-sort had mixed with others
        self.thinned = frozenset()  # the hours that a deletion has ever taken a row from
        self.unsure = frozenset()  # those that a re-sort has ever had, with rows since taken out
        self.resorted = frozenset()
        self.inputs = frozenset()  # the name and rows of each file that a re-sort has replaced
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
        self.files = {f"h{h}.parquet": File(tuple(rows_of(h)), frozenset([h])) for h in hours}
        return [self.file(folder + name, file.rows) for name, file in self.files.items()]

    def arrive(self, name, hour):
        self.files = {n: replace(f, hours=f.hours - {hour}) for n, f in self.files.items()}
        self.files[name] = File(tuple(rows_of(hour)), frozenset([hour]))
        self.emptied -= {hour}
        self.deleted -= {hour}
        self.unsure -= {hour}

    def lose_rows_of(self, files):
        self.unsure = self.unsure.union(*(file.hours for file in files if file.resorted))

    def rows(self):
        return sorted(row for file in self.files.values() for row in file.rows)

    def publish(self):
        hours = self.some(HOURS)
        named = {h: f"{self.random.choice('hk')}{h}.parquet" for h in hours}
        held = {row // 10 for row in self.rows()}
        try:
            self.change(*(self.file(name, rows_of(h)) for h, name in named.items()))
        except RuntimeError as error:
            taken = [(h, self.files[name]) for h, name in named.items() if name in self.files]
            if "name_in_use" in str(error):
                assert any(f.rows != tuple(rows_of(h)) for h, f in taken)
            elif "the table had another file named" in str(error):
                assert "rows_in_doubt" in str(error) and any(
                    f"named '{name}'" in str(error) and rows != tuple(rows_of(hour))
                    for hour, name in named.items()
                    for former, rows in self.inputs
                    if former == name
                )
            else:
                assert "rows_in_doubt" in str(error) and self.unsure & set(hours)
            return
        found = {row // 10 for (row,) in self.cluster.host.rows(f"SELECT id FROM {self.table}")}
        for hour in set(hours) - held:
            assert not (hour in found and hour in self.deleted), f"hour {hour} came back"
            if hour in found or hour not in self.emptied:
                self.arrive(named[hour], hour)
        for hour in set(hours) - self.thinned:
            assert set(rows_of(hour)) <= set(self.rows()), f"hour {hour} is not whole"

    def remove(self):
        gone = self.some(self.files)[:2]
        self.change(*(f"--remove={name}" for name in gone))
        self.lose_rows_of(self.files[name] for name in gone)
        self.files = {name: file for name, file in self.files.items() if name not in gone}

    def replace_all(self):
        self.change(*self.hours_as_files(self.some(HOURS)), "--replace-all")
        self.synced, self.emptied, self.deleted = False, frozenset(), frozenset()
        self.thinned = self.unsure = self.resorted = self.inputs = frozenset()

    def resort(self):
        how = self.random.choice(["published names", "published names", "files", "all"])
        inputs = self.some(self.files) if how == "published names" else list(self.files)
        if how == "all":
            flags = ["--replace-all"]
        else:
            gone = names(self.cluster, self.table) if how == "files" else inputs
            flags = [*(f"--remove={name}" for name in gone)]
        taken = [self.files.pop(name) for name in inputs]
        self.inputs |= {(name, file.rows) for name, file in zip(inputs, taken, strict=True)}
        hours = frozenset().union(*(file.hours for file in taken))
        self.resorted |= hours
        self.unsure |= hours if hours & (self.thinned | self.unsure) else set()
        rows = [row for file in taken for row in file.rows]
        prefix = self.random.choice("hs")
        order = self.random.choice(["as published", "as published", "ascending", "across hours"])
        outputs = {}
        for row in sorted(
            rows, key=lambda r: r if order != "as published" else rows_of(r // 10).index(r)
        ):
            name = f"x{row % 2}" if order == "across hours" else f"{prefix}{row // 10}"
            while f"{name}.parquet" in self.files:
                name += "x"
            outputs.setdefault(f"{name}.parquet", []).append(row)
        paths = [self.file(f"out/{name}", rows) for name, rows in outputs.items()]
        self.change(*paths, *flags, "--based-on", self.history[-1][0])
        self.files |= {name: File(tuple(rows), hours, True) for name, rows in outputs.items()}
        for name, rows in outputs.items():
            if rows == rows_of(rows[0] // 10) and name == f"h{rows[0] // 10}.parquet":
                hour = rows[0] // 10
                self.files |= {
                    n: replace(f, hours=f.hours - {hour})
                    for n, f in self.files.items()
                    if n != name
                }
        self.synced &= how != "all"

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
        self.thinned |= {row // 10 for row in self.rows() if low <= row <= high}
        self.lose_rows_of(f for f in self.files.values() if any(low <= r <= high for r in f.rows))
        left = {n: tuple(r for r in f.rows if not low <= r <= high) for n, f in self.files.items()}
        self.emptied = self.emptied.union(*(self.files[n].hours for n in left if not left[n]))
        own = (self.files[n] for n in left if not left[n] and not self.files[n].resorted)
        self.deleted = self.deleted.union(*(file.hours for file in own))
        self.files = {n: replace(self.files[n], rows=rows) for n, rows in left.items() if rows}

    def rollback(self):
        token, files, self.synced, hours = self.random.choice(self.history)
        self.emptied, self.deleted, self.thinned, self.unsure, self.resorted, self.inputs = hours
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
        held = {row // 10 for row in self.rows()}
        self.emptied, self.deleted = self.emptied - held, self.deleted - held
        self.unsure -= held

    def step(self):
        steps = {self.publish: 5, self.replace_all: 0.5, self.drop: 0.3, self.sync: 0.7}
        steps |= {self.rollback: 1, self.rename: 0.5, self.set_order: 0.7}
        if self.files:
            steps |= {self.resort: 6, self.remove: 2, self.compact: 3, self.delete: 1}
        self.random.choices(list(steps), list(steps.values()))[0]()

    def check(self):
        answer = self.cluster.host.query(f"FROM {self.table} ORDER BY id")
        assert answer["rows"] == [[row, f"v{row}"] for row in self.rows()]
        self.history.append(
            (
                answer["versions"][self.table],
                dict(self.files),
                self.synced,
                (self.emptied, self.deleted, self.thinned, self.unsure, self.resorted, self.inputs),
            )
        )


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
