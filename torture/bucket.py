"""Gives the origins a bucket, and makes that fail. See docs/history-checker.md."""

import contextlib
import os
import random
import threading
import time
from collections.abc import Iterator

from pyarrow import fs

from harness.bucket_gate_process import BucketGateProcess
from harness.minio import BUCKET, Minio
from torture.records import Recorder
from torture.rig import Rig
from torture.sources import SCALE

# Nearly every file soon leaves the origins, and its object soon follows its expiry.
SETTINGS = {"data_budget": 1_000_000 * SCALE, "bucket_after": "0", "bucket_grace": "2s"}
ARCHIVED = {f"{digit}.parquet" for digit in "0123"}
OF_THE_GATE = {
    "bucket_down": ("down", True),
    "bucket_hung": ("hung", True),
    "bucket_slow": ("delay_s", 0.3),
    "bucket_throttling": ("throttled", 0.3),
    "bucket_forgetting": ("forgets", True),
    "bucket_garbling": ("garbles", True),
    "archived_objects": ("archived", ARCHIVED),
    "late_deletions": ("delays_deletions", True),
}
KINDS = [*OF_THE_GATE, "changed_objects", "missing_objects"]
OBJECTS_AT_ONCE = 5


class Bucket:
    """Make it once the rig has started. It restarts the origins, which is how a tier takes one."""

    def __init__(self, rig: Rig, seed: int, kinds: list[str]) -> None:
        self._server = rig.enter_context(Minio(rig.folder / "minio"))
        machine = rig.network.machines[rig.names["origin"][0]] if rig.network else None
        self._gate = BucketGateProcess(self._server.address, machine)
        rig.callback(self._gate.close)
        self._recorder = Recorder(rig.records, "bucket")
        self._draw = random.Random(f"{seed} bucket")
        self._kinds = [kind for kind in KINDS if not kinds or kind in kinds]
        self._striking = threading.Lock()
        self._struck: set[str] = set()
        environment = self._server.environment(self._gate.address)
        os.environ.clear()
        os.environ.update(environment)
        for name in rig.names["origin"]:
            rig.nodes[name].stop()
            rig.nodes[name].configure(bucket=f"s3://{BUCKET}/tier", **SETTINGS)
        rig.start_nodes(rig.names["origin"])

    def has(self, url: str) -> bool:
        """An object that a fault has taken away counts."""
        path = url.removeprefix("s3://")
        with self._striking:
            return path in self._struck or self._server.files.get_file_info(path).is_file

    def lane(self, stop: threading.Event) -> None:
        turns: list[str] = []
        while self._kinds and not stop.wait(self._draw.uniform(3, 8)):
            self._gate.deliver_deletions()
            turns = turns or self._draw.sample(self._kinds, len(self._kinds))
            kind, began = turns.pop(), time.time()
            with self._fault(kind) as objects:
                stop.wait(self._draw.uniform(0.5, 6))
            self._recorder.write("bucket_fault", fault=kind, began=began, objects=objects)
        self._gate.deliver_deletions()

    @contextlib.contextmanager
    def _fault(self, kind: str) -> Iterator[list[str] | None]:
        """Gives the ends of the struck objects' names, unless it strikes all."""
        if kind in OF_THE_GATE:
            self._gate.set(*OF_THE_GATE[kind])
            yield sorted(ARCHIVED) if kind == "archived_objects" else None
            self._gate.heal()
            return
        # Deletions wait, so that putting an object back can't hide one that was wrong.
        self._gate.set("delays_deletions", True)
        saved = self._some_objects()
        with self._striking:
            self._struck = set(saved)
        for path, data in saved.items():
            if kind == "missing_objects":
                self._server.delete(path)
            else:
                self._server.put(path, data[::-1])
        yield sorted(saved)
        for path, data in saved.items():
            self._server.put(path, data)
        self._struck = set()
        self._gate.heal()

    def _some_objects(self) -> dict[str, bytes]:
        files = self._server.files
        listing = files.get_file_info(fs.FileSelector(BUCKET, recursive=True))
        paths = [each.path for each in listing if each.is_file and each.extension == "parquet"]
        objects = {}
        for path in self._draw.sample(paths, min(len(paths), OBJECTS_AT_ONCE)):
            with contextlib.suppress(OSError), files.open_input_file(path) as file:
                objects[path] = file.read()
        return objects
