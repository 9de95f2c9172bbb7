"""The generated tables. Each is built when it is first needed, and found again on a later run."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime, timedelta
from pathlib import Path

from bench.ticks import generate
from harness.cluster import Cluster

START = datetime(2026, 1, 5)
ROW_GROUPS = 16  # in a file, which covers an hour
TINY_ROWS = 4
REAL_ROWS = 65_536
QUERY_FILES = 19  # 304 row groups
SIGNALS = ("signal_16", "signal_17", "signal_18", "signal_19")
REAL_COLUMNS = ("ts", "symbol", "price", "size", *SIGNALS)
MIXED_FILES = 1000
FIRST_REAL_FILE = MIXED_FILES - QUERY_FILES
BATCH_FILES = 1250


def hour(number: float) -> datetime:
    """When file `number` begins."""
    return START + timedelta(hours=number)


def hours(first: float, count: float) -> str:
    return f"ts >= '{hour(first)}' AND ts < '{hour(first + count)}'"


@dataclass
class Tables:
    cluster: Cluster
    folder: Path
    scratch: Path
    seed: int
    jobs: int

    def file_count(self, table: str) -> int:
        listing = json.loads(self.cluster.run("tables", "--json").stdout)
        return next((int(each["files"]) for each in listing if each["table"] == table), 0)

    def write(self, folder: Path, first: int, count: int, *flags: str, rows: int) -> list[Path]:
        shape = {"first_file": first, "files": count, "row_groups": ROW_GROUPS, "rows": rows}
        return generate(folder, "--overwrite", *flags, seed=self.seed, threads=self.jobs, **shape)

    def tiny_files(self, first: int, count: int) -> list[Path]:
        """Writes these files of the tiny tables again, in a folder of their own."""
        folder = self.scratch / f"tiny-{first}-{count}"
        return self.write(folder, first, count, "--compression=snappy", rows=TINY_ROWS)

    def publish(self, table: str, files: list[Path]) -> None:
        self.cluster.run("publish", table, files[0].parent, f"--jobs={self.jobs}", timeout=3600)

    def tiny(self, table: str, files: int) -> int:
        """Grows a table of tiny row groups to at least `files`, and returns how many it has.

        It goes in batches, so that the sources never take much disk.
        """

        def publish_and_delete(batch: list[Path]) -> None:
            self.publish(table, batch)
            shutil.rmtree(batch[0].parent)

        with ThreadPoolExecutor(1) as publisher:
            published = publisher.submit(lambda: None)
            for first in range(self.file_count(table), files, BATCH_FILES):
                batch = self.tiny_files(first, min(BATCH_FILES, files - first))
                published.result()
                published = publisher.submit(publish_and_delete, batch)
            published.result()
        return self.file_count(table)

    def mixed(self) -> list[Path]:
        """Publishes `mixed`, whose last hours have real chunks. Returns a complete local copy."""
        folder = self.folder / "local" / "mixed"
        if not self.file_count("mixed"):
            self.write(folder, 0, FIRST_REAL_FILE, rows=TINY_ROWS)
            large = f"--large-columns={','.join(REAL_COLUMNS)}"
            files = self.write(folder, FIRST_REAL_FILE, QUERY_FILES, large, rows=REAL_ROWS)
            self.publish("mixed", files)
        return sorted(folder.glob("*.parquet"))
